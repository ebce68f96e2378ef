package command

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// getStaffServerListPath returns "" if the user has no configuration directory. The cluster directory may be read-only.
// Each cluster directory has its own list, because two cluster files may name different proxies.
func getStaffServerListPath(cmd *cobra.Command, description *protocol.Cluster) string {
	parent, err := os.UserConfigDir()
	if err != nil {
		return ""
	}
	clusterDirectory, err := filepath.Abs(GetClusterDirectory(cmd))
	if err != nil {
		return ""
	}
	pathHash := sha256.Sum256([]byte(clusterDirectory))
	return filepath.Join(parent, "fedfence", fmt.Sprintf("servers-%s-%x", description.ID, pathHash[:8]))
}
