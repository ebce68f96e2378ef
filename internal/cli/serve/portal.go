package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/web"
	"github.com/vuong-health-commons/fedfence/internal/web/portal"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// portalBallastBytes are never touched. The portal's live heap is small, so it would otherwise collect garbage every few milliseconds.
const portalBallastBytes = 128 << 20

func NewPortalCommand() *cobra.Command {
	var address, certificatePath, keyPath string
	cmd := &cobra.Command{
		Use:   "portal",
		Short: "Serve the patient portal",
		Long: `Serve the web page on which patients enroll, grant, revoke and read their audit.
The server needs only cluster.json, and keeps the addresses of moved replicas in the user's
cache directory. Browsers keep a patient's key per origin, so give all portal servers
one DNS name and never change it.

Without a certificate it serves plain HTTP, and only on a loopback address: for
this machine, or behind a reverse proxy that terminates TLS.`,
		Example: "  fedfence portal --listen :443 --tls-certificate fullchain.pem --tls-key privkey.pem",
		Args:    command.RequireArguments(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return runPortal(cmd, address, certificatePath, keyPath) },
	}
	cmd.Flags().StringVar(&address, "listen", "127.0.0.1:7480", "`host:port` to bind")
	cmd.Flags().StringVar(&certificatePath, "tls-certificate", "", "PEM `file` with a certificate chain that browsers trust; reread every 10 s")
	cmd.Flags().StringVar(&keyPath, "tls-key", "", "PEM `file` with the certificate's private key")
	cmd.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return cmd
}

func runPortal(cmd *cobra.Command, address, certificatePath, keyPath string) error {
	description, err := command.LoadCluster(cmd)
	if err != nil {
		return err
	}
	var tlsConfig *tls.Config
	if certificatePath != "" {
		if tlsConfig, err = web.LoadServerTLS(certificatePath, keyPath); err != nil {
			return err
		}
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return fmt.Errorf("--listen is %q, expected HOST:PORT: %w", address, err)
	}
	if tlsConfig == nil && !resolved.IP.IsLoopback() {
		return fmt.Errorf("--listen is %q, which is not a loopback address: pass --tls-certificate and --tls-key, because browsers create keys only over HTTPS", address)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return fmt.Errorf("start portal: %w", err)
	}
	slog.Info("portal is listening", "address", listener.Addr().String(), "tls", tlsConfig != nil)
	return servePortal(cmd.Context(), description, prepareServerListPath(description.ID), listener, tlsConfig)
}

// prepareServerListPath returns "" if the user has no cache directory.
func prepareServerListPath(cluster protocol.ClusterID) string {
	directory, err := os.UserCacheDir()
	if directory = filepath.Join(directory, "fedfence-portal"); err == nil {
		err = os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		slog.Warn("a restart will forget the addresses of moved replicas: set XDG_CACHE_HOME to a writable directory", "error", err)
		return ""
	}
	return filepath.Join(directory, cluster.String()+".servers")
}

func servePortal(ctx context.Context, description *protocol.Cluster, serverListPath string, listener net.Listener, tlsConfig *tls.Config) error {
	handler, err := portal.New(description, serverListPath)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	defer handler.Close()
	defer runtime.KeepAlive(make([]byte, portalBallastBytes))
	return web.ServeListener(ctx, listener, handler, tlsConfig)
}
