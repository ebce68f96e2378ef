package web

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/ioqueue"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

const (
	certificateReloadInterval = 10 * time.Second
	// certificateReloadTimeout is the longest time for which handshakes wait for the files.
	certificateReloadTimeout = 100 * time.Millisecond
)

// LoadServerTLS returns a configuration that rereads the certificate and key
// files, so that a renewal needs no restart. While the files are invalid, as
// between the replacement of one and of the other, it keeps the previous pair.
func LoadServerTLS(certificatePath, keyPath string) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("load TLS certificate %s and key %s: %w", certificatePath, keyPath, err)
	}
	var current atomic.Pointer[tls.Certificate]
	current.Store(&certificate)
	reloadCertificate := func() {
		if renewed, err := tls.LoadX509KeyPair(certificatePath, keyPath); err == nil {
			current.Store(&renewed)
		} else {
			slog.Warn("keeping the previous TLS certificate", "path", certificatePath, "error", err)
		}
	}
	var mutex sync.Mutex
	var reloads ioqueue.Queue
	loadTime := time.Now()
	config := &tls.Config{NextProtos: []string{"h2", "http/1.1"}, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(loadTime) >= certificateReloadInterval {
			loadTime = time.Now()
			reloads.RunTask(certificateReloadTimeout, reloadCertificate)
		}
		return current.Load(), nil
	}}
	netconn.AcceptOfferedKeyShare(config)
	return config, nil
}
