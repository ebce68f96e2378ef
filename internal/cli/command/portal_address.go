package command

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
)

// portalAddressFileName is the file in a cluster directory that holds the local
// portal's address. A browser binds keys to the address, so it must not change.
const portalAddressFileName = "portal-address"

func ReadLocalPortalAddress(directory string) (string, error) {
	content, err := os.ReadFile(filepath.Join(directory, portalAddressFileName))
	return strings.TrimSpace(string(content)), err
}

// ListenForLocalPortal binds the address in the cluster directory, which it first chooses if there is none.
func ListenForLocalPortal(directory string, ports *freeport.Pool) (net.Listener, error) {
	path := filepath.Join(directory, portalAddressFileName)
	address, err := ReadLocalPortalAddress(directory)
	if errors.Is(err, fs.ErrNotExist) {
		if address, err = ports.ReserveAddress(); err == nil {
			err = durable.WriteFile(path, []byte(address+"\n"), 0o644)
		}
	}
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("start portal at the address in %s: %w", path, err)
	}
	return listener, nil
}
