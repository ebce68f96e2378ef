package node

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vuong-health-commons/fedfence/internal/base/ioqueue"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// CredentialCheckInterval is the least time between two reads of the credential file.
const CredentialCheckInterval = time.Second

// credentialReadTimeout is the longest time for which a handshake or a heartbeat waits for that read.
const credentialReadTimeout = 500 * time.Millisecond

// credentialFile is a node's credential, which follows its file.
type credentialFile struct {
	path    string
	current atomic.Pointer[tls.Certificate]
	// checkedAt is nil while a task of reads checks the file. That task owns content.
	checkedAt atomic.Pointer[time.Time]
	content   []byte
	reads     ioqueue.Queue
}

func newCredentialFile(path string, credential tls.Certificate) *credentialFile {
	file := &credentialFile{path: path}
	file.current.Store(&credential)
	file.checkedAt.Store(new(time.Now()))
	return file
}

// GetCredential returns the node's credential. A renewed file takes effect within
// CredentialCheckInterval, for new connections. An unusable one is logged and ignored.
func (c *Config) GetCredential() *tls.Certificate {
	file := c.credential
	if checkedAt := file.checkedAt.Load(); checkedAt != nil && time.Since(*checkedAt) >= CredentialCheckInterval && file.checkedAt.CompareAndSwap(checkedAt, nil) {
		file.reads.RunTask(credentialReadTimeout, c.checkCredentialFile)
	}
	return file.current.Load()
}

func (c *Config) checkCredentialFile() {
	file := c.credential
	// A read error gives empty content, and loadRenewedCredential reports it once.
	if content, _ := os.ReadFile(file.path); file.content == nil || !bytes.Equal(content, file.content) {
		file.content = append([]byte{}, content...)
		for _, statement := range protocol.DecodeStatements(content) {
			c.receiveStatement(statement)
		}
		if err := c.loadRenewedCredential(); err != nil {
			c.Logger.Error("keeping the previous credential", "path", file.path, "error", err)
		}
	}
	file.checkedAt.Store(new(time.Now()))
}

func (c *Config) loadRenewedCredential() error {
	renewed, identity, err := pki.LoadCredential(c.credential.path)
	if err != nil || renewed.Leaf.Equal(c.credential.current.Load().Leaf) {
		return err
	}
	if expected := (pki.Identity{Role: c.Role, Name: c.Name}); identity != expected {
		return fmt.Errorf("credential is that of %v, expected %v", identity, expected)
	}
	if c.ReadClock().After(renewed.Leaf.NotAfter) {
		return fmt.Errorf("credential expired at %v", renewed.Leaf.NotAfter)
	}
	if err := pki.VerifyCredential(renewed, c.GetCluster()); err != nil {
		return err
	}
	c.credential.current.Store(&renewed)
	c.Logger.Info("loaded a renewed credential", "expiry", renewed.Leaf.NotAfter)
	return nil
}

func (c *Config) newExpiryGauge() prometheus.Collector {
	return prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "fedfence_credential_expiry_timestamp_seconds", Help: "Unix time at which the node's certificate expires."},
		func() float64 { return float64(c.GetCredential().Leaf.NotAfter.Unix()) })
}
