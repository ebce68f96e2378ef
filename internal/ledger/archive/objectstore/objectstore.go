// Package objectstore keeps segments and models in an S3-compatible bucket, as CLUSTER_ID/SHA256.
// It trusts no answer of the server: it verifies what it reads, and reads back what it writes.
package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/url"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// SettingsFormatVersion is the version of the settings file that this package reads.
	SettingsFormatVersion = 1
	defaultLocalDays      = 30
	transferTimeout       = 2 * time.Minute
	// maxObjectBytes exceeds the largest model and the largest segment.
	maxObjectBytes = 1 << 30
)

// Settings is the content of the settings file.
type Settings struct {
	FormatVersion int `json:"format_version"`
	// Endpoint is https://HOST[:PORT], or an http URL with a loopback address.
	Endpoint        string `json:"endpoint"`
	Region          string `json:"region,omitempty"`
	Bucket          string `json:"bucket"`
	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key"`
	// LocalDays is the age up to which history also stays on the replicas' disks.
	LocalDays *uint16 `json:"local_days,omitempty"`
}

// Store holds objects under their SHA-256. It is safe for concurrent use.
type Store interface {
	// GetID distinguishes the store from others, and is a valid file name.
	GetID() string
	// ReadObject returns verified content. Its error wraps fs.ErrNotExist if the object is absent or corrupt.
	ReadObject(ctx context.Context, hash [sha256.Size]byte) ([]byte, error)
	// WriteObject returns nil once it has read the object intact. It does not replace an intact one.
	WriteObject(ctx context.Context, data []byte) error
	// IsRetainedLocally reports whether replicas also keep history of the given ledger time on their disks.
	IsRetainedLocally(timeMs int64) bool
}

type bucket struct {
	Settings
	client *minio.Client
	prefix string
}

// LoadStore returns nil if there is no file at settingsPath. It does not contact the server.
func LoadStore(settingsPath string, cluster protocol.ClusterID) (Store, error) {
	b := &bucket{prefix: hex.EncodeToString(cluster[:]) + "/"}
	err := jsonfile.ReadValue(settingsPath, SettingsFormatVersion, &b.Settings)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	b.LocalDays = cmp.Or(b.LocalDays, new(uint16(defaultLocalDays)))
	if b.client, err = b.newClient(); err != nil {
		return nil, fmt.Errorf("%s: %w", settingsPath, err)
	}
	return b, nil
}

func (s Settings) newClient() (*minio.Client, error) {
	endpoint, err := url.Parse(s.Endpoint)
	if err != nil || len(endpoint.Path) > 1 || (endpoint.Scheme != "https" && (endpoint.Scheme != "http" || !net.ParseIP(endpoint.Hostname()).IsLoopback())) {
		return nil, fmt.Errorf("endpoint is %q, expected https://HOST[:PORT], or http with a loopback address", s.Endpoint)
	}
	if s.Bucket == "" || s.AccessKeyID == "" || s.SecretAccessKey == "" {
		return nil, errors.New("bucket, access_key_id and secret_access_key are required")
	}
	return minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(s.AccessKeyID, s.SecretAccessKey, ""), Secure: endpoint.Scheme == "https", Region: s.Region,
		MaxRetries: 1, // The callers retry, and may have another source.
	})
}

func (b *bucket) GetID() string {
	hash := sha256.Sum256([]byte(b.Endpoint + " " + b.Bucket + " " + b.prefix))
	return hex.EncodeToString(hash[:8])
}

func (b *bucket) IsRetainedLocally(timeMs int64) bool {
	return time.Since(time.UnixMilli(timeMs)) < time.Duration(*b.LocalDays)*24*time.Hour
}

func (b *bucket) getName(hash [sha256.Size]byte) string {
	return b.prefix + hex.EncodeToString(hash[:])
}

func (b *bucket) ReadObject(ctx context.Context, hash [sha256.Size]byte) (data []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.Bucket, b.getName(hash), minio.GetObjectOptions{})
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(body, maxObjectBytes))
		err = errors.Join(err, body.Close())
	}
	switch {
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey, err == nil && sha256.Sum256(data) != hash:
		return nil, fmt.Errorf("object %s in bucket %s is absent or corrupt: %w", b.getName(hash), b.Bucket, fs.ErrNotExist)
	case err != nil:
		// Not wrapped: callers would take this timeout for their own.
		return nil, fmt.Errorf("read object %s in bucket %s: %s", b.getName(hash), b.Bucket, err.Error())
	}
	return data, nil
}

func (b *bucket) WriteObject(ctx context.Context, data []byte) error {
	hash := sha256.Sum256(data)
	if _, err := b.ReadObject(ctx, hash); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	putCtx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	if _, err := b.client.PutObject(putCtx, b.Bucket, b.getName(hash), bytes.NewReader(data), int64(len(data)), options); err != nil {
		return fmt.Errorf("write object %s in bucket %s: %w", b.getName(hash), b.Bucket, err)
	}
	_, err := b.ReadObject(ctx, hash)
	return err
}
