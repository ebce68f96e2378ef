package objectstore

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/minio/minio-go/v7"
)

// probeName is that of an object that holds only encryptedHeader.
const probeName = "permission-probe"

// hasReadPermission tells the two causes of AccessDenied apart: AWS also gives
// that answer for an absent key, to a caller that may not list the bucket.
func (b *bucket) hasReadPermission(ctx context.Context) bool {
	_, err := b.getBytes(ctx, b.prefix+probeName, MaxObjectBytes)
	if err != nil && b.PutObject(ctx, b.prefix+probeName, []byte(encryptedHeader)) == nil {
		_, err = b.getBytes(ctx, b.prefix+probeName, MaxObjectBytes)
	}
	return err == nil
}

func (b *bucket) newAbsenceError(hash [sha256.Size]byte) error {
	return fmt.Errorf("object %s%x in bucket %s is absent or corrupt: %w", b.prefix, hash, b.Bucket, fs.ErrNotExist)
}

func (b *bucket) readPrefix(ctx context.Context, hash [sha256.Size]byte, maxSizeBytes int64) ([]byte, error) {
	name := b.prefix + hex.EncodeToString(hash[:])
	data, err := b.getBytes(ctx, name, maxSizeBytes)
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil:
		return data, nil
	case code == minio.NoSuchKey, code == minio.InvalidRange, code == minio.AccessDenied && b.hasReadPermission(ctx):
		return nil, b.newAbsenceError(hash)
	}
	return nil, b.describeError("read", name, err)
}

func (b *bucket) readContent(ctx context.Context, hash [sha256.Size]byte) (content []byte, isEncrypted bool, err error) {
	if err := b.corruptReads.getRecentError(hash); err != nil {
		return nil, false, err
	}
	object, err := b.readPrefix(ctx, hash, MaxObjectBytes)
	if err != nil {
		return nil, false, err
	}
	content, isEncrypted, isIntact := b.decryptObject(hash, object)
	if !isIntact {
		return nil, false, b.corruptReads.recordError(hash, b.newAbsenceError(hash))
	}
	return content, isEncrypted, nil
}

func (b *bucket) ReadObject(ctx context.Context, hash [sha256.Size]byte) ([]byte, error) {
	content, _, err := b.readContent(ctx, hash)
	return content, err
}

func (b *bucket) CheckObject(ctx context.Context, hash [sha256.Size]byte, checkInterval time.Duration) (isEncrypted bool, err error) {
	// The hash spreads the objects over FullReadInterval, so no schedule is stored.
	phase := (binary.BigEndian.Uint64(hash[:])>>1 + uint64(time.Now().UnixNano())) % uint64(FullReadInterval)
	if phase >= uint64(checkInterval) {
		header, err := b.readPrefix(ctx, hash, int64(len(encryptedHeader)))
		return string(header) == encryptedHeader, err
	}
	_, isEncrypted, err = b.readContent(ctx, hash)
	return isEncrypted, err
}

func (b *bucket) WriteObject(ctx context.Context, hash [sha256.Size]byte, readContent func() ([]byte, error)) error {
	err := b.failedWrites.getRecentError(hash)
	if err != nil {
		return err
	}
	if err = b.ensureObject(ctx, hash, readContent); err != nil && !errors.Is(err, ErrUnreachable) {
		return b.failedWrites.recordError(hash, err)
	}
	b.failedWrites.Delete(hash)
	return err
}

func (b *bucket) ensureObject(ctx context.Context, hash [sha256.Size]byte, readContent func() ([]byte, error)) error {
	if _, isEncrypted, err := b.readContent(ctx, hash); isEncrypted || errors.Is(err, ErrUnreachable) {
		return err
	}
	data, err := readContent()
	if err == nil {
		data, err = b.encryptObject(hash, data)
	}
	if err == nil {
		err = b.PutObject(ctx, b.prefix+hex.EncodeToString(hash[:]), data)
	}
	if err != nil {
		return err
	}
	b.corruptReads.Delete(hash)
	_, isEncrypted, err := b.readContent(ctx, hash)
	if err == nil && !isEncrypted {
		return fmt.Errorf("bucket %s still returns the unencrypted object %s%x", b.Bucket, b.prefix, hash)
	}
	return err
}

func (b *bucket) ListObjects(ctx context.Context) (hashes [][sha256.Size]byte, err error) {
	keys, err := b.listObjectKeys(ctx, minio.ListObjectsOptions{Prefix: b.prefix})
	for _, key := range keys {
		if hash, _ := hex.DecodeString(key); len(hash) == sha256.Size {
			hashes = append(hashes, [sha256.Size]byte(hash))
		}
	}
	return hashes, err
}
