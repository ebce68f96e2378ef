// Package objectstoretest supplies object stores for tests.
package objectstoretest

import (
	"context"
	"crypto/sha256"
	"io/fs"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
)

// MemoryStore is an objectstore.Store for which replicas retain no history.
type MemoryStore struct {
	// Objects maps a hash to the content.
	Objects       sync.Map
	IsUnreachable bool
	// ArchivedHash is that of an object that cannot be read.
	ArchivedHash [sha256.Size]byte
}

// GetID implements objectstore.Store.
func (*MemoryStore) GetID() string { return "memory" }

// IsRetainedLocally implements objectstore.Store.
func (*MemoryStore) IsRetainedLocally(int64) bool { return false }

// ReadObject implements objectstore.Store.
func (m *MemoryStore) ReadObject(_ context.Context, hash [sha256.Size]byte) ([]byte, error) {
	if m.IsUnreachable {
		return nil, objectstore.ErrUnreachable
	} else if hash == m.ArchivedHash {
		return nil, objectstore.ErrArchived
	}
	if data, found := m.Objects.Load(hash); found {
		return data.([]byte), nil
	}
	return nil, fs.ErrNotExist
}

// CheckObject implements objectstore.Store.
func (m *MemoryStore) CheckObject(ctx context.Context, hash [sha256.Size]byte, _ time.Duration) (isEncrypted bool, err error) {
	_, err = m.ReadObject(ctx, hash)
	return err == nil, err
}

// WriteObject implements objectstore.Store.
func (m *MemoryStore) WriteObject(_ context.Context, hash [sha256.Size]byte, readContent func() ([]byte, error)) error {
	if m.IsUnreachable {
		return objectstore.ErrUnreachable
	} else if hash == m.ArchivedHash {
		return objectstore.ErrArchived
	}
	data, err := readContent()
	if err == nil {
		m.Objects.Store(hash, data)
	}
	return err
}

// ListObjects implements objectstore.Store.
func (*MemoryStore) ListObjects(context.Context) ([][sha256.Size]byte, error) {
	return nil, fs.ErrPermission
}
