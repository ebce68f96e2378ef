package command

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"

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

// CopyLocalPortalAddress copies the portal's address, if there is one, from a cluster directory to a backup, or back.
func CopyLocalPortalAddress(sourceDirectory, targetDirectory string) error {
	address, err := ReadLocalPortalAddress(sourceDirectory)
	// The source can also be a cluster.json without its directory.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	return writeLocalPortalAddress(targetDirectory, address)
}

func writeLocalPortalAddress(directory, address string) error {
	return durable.WriteFile(filepath.Join(directory, portalAddressFileName), []byte(address+"\n"), 0o644)
}

// ShareLocalPortalAddress keeps ports from returning the portal's stored address. ListenForLocalPortal reports an invalid one.
func ShareLocalPortalAddress(directory string, ports *freeport.Pool) {
	if address, err := ReadLocalPortalAddress(directory); err == nil {
		_ = ports.ShareAddress(address)
	}
}

// ListenForLocalPortal binds the address in the cluster directory, which it first chooses if there is none.
func ListenForLocalPortal(directory string, ports *freeport.Pool) (net.Listener, error) {
	path := filepath.Join(directory, portalAddressFileName)
	address, err := ReadLocalPortalAddress(directory)
	if errors.Is(err, fs.ErrNotExist) {
		if address, err = ports.ReserveAddress(); err == nil {
			err = writeLocalPortalAddress(directory, address)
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
