package web

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

const certificateReloadInterval = 10 * time.Second

// LoadServerTLS returns a configuration that rereads the certificate and key
// files, so that a renewal needs no restart. While the files are invalid, as
// between the replacement of one and of the other, it keeps the previous pair.
func LoadServerTLS(certificatePath, keyPath string) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("load TLS certificate %s and key %s: %w", certificatePath, keyPath, err)
	}
	var mutex sync.Mutex
	current, loadTime := &certificate, time.Now()
	config := &tls.Config{NextProtos: []string{"h2", "http/1.1"}, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(loadTime) >= certificateReloadInterval {
			loadTime = time.Now()
			if renewed, err := tls.LoadX509KeyPair(certificatePath, keyPath); err == nil {
				current = &renewed
			} else {
				slog.Warn("keeping the previous TLS certificate", "path", certificatePath, "error", err)
			}
		}
		return current, nil
	}}
	netconn.AcceptOfferedKeyShare(config)
	return config, nil
}
