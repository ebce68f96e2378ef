// Package objectstoretest supplies object stores for tests.
package objectstoretest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
)

// ErrUnreachable is the error of a MemoryStore while IsUnreachable is set.
var ErrUnreachable = errors.New("object store is unreachable")

// MemoryStore is an objectstore.Store for which replicas retain no history.
type MemoryStore struct {
	// Objects maps a hash to the content.
	Objects       sync.Map
	IsUnreachable bool
}

// GetID implements objectstore.Store.
func (*MemoryStore) GetID() string { return "memory" }

// IsRetainedLocally implements objectstore.Store.
func (*MemoryStore) IsRetainedLocally(int64) bool { return false }

// ReadObject implements objectstore.Store.
func (m *MemoryStore) ReadObject(_ context.Context, hash [sha256.Size]byte) ([]byte, error) {
	if m.IsUnreachable {
		return nil, ErrUnreachable
	}
	if data, found := m.Objects.Load(hash); found {
		return data.([]byte), nil
	}
	return nil, fs.ErrNotExist
}

// WriteObject implements objectstore.Store.
func (m *MemoryStore) WriteObject(_ context.Context, data []byte) error {
	if m.IsUnreachable {
		return ErrUnreachable
	}
	m.Objects.Store(sha256.Sum256(data), data)
	return nil
}

// StartSeaweedFS runs an S3 server with one bucket on loopback until the test
// ends, and returns its settings and a client. It skips the test if weed is not in PATH,
// unless FEDFENCE_REQUIRE_DEPENDENCIES is set.
func StartSeaweedFS(t *testing.T) (objectstore.Settings, *minio.Client) {
	testprogram.RequireProgram(t, "weed")
	settings := objectstore.Settings{FormatVersion: objectstore.SettingsFormatVersion, Bucket: "history", AccessKeyID: "test-key", SecretAccessKey: "test-secret"}
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), "weed", "-logtostderr", "server", "-s3", "-dir="+directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
		"-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=32", "-s3.port.iceberg=0",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")
	var ports freeport.Pool
	t.Cleanup(ports.ReleaseAddresses)
	var address string
	var err error
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, suffix := range []string{".grpc", ""} {
			address, err = ports.ReserveAddress()
			require.NoError(t, err)
			_, port, _ := net.SplitHostPort(address)
			command.Args = append(command.Args, fmt.Sprintf("-%s.port%s=%s", service, suffix, port))
		}
	}
	command.Dir, settings.Endpoint = directory, "http://"+address
	command.Env = []string{"HOME=" + filepath.Join(directory, "home"), "AWS_ACCESS_KEY_ID=" + settings.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + settings.SecretAccessKey}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(settings.AccessKeyID, settings.SecretAccessKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		require.NoError(collector, client.MakeBucket(t.Context(), settings.Bucket, minio.MakeBucketOptions{}))
	}, time.Minute, 100*time.Millisecond)
	return settings, client
}
