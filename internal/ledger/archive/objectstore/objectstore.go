// Package objectstore keeps segments and models in an S3-compatible bucket, encrypted, as CLUSTER_ID/SHA256.
// It trusts no answer of the server: it verifies what it reads, and reads back what it writes.
// Replicas need only the permissions to get and to put objects.
//
// Below that Store is a Backend, which the log archive and backups use too.
package objectstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var (
	// ErrUnreachable means that the server did not answer, so a call for another object would fail too.
	ErrUnreachable = errors.New("object store is unreachable")
	// ErrArchived means that the object exists, in a storage class that cannot be read at once.
	ErrArchived = errors.New("object is in an archive tier")
)

const (
	// SettingsFormatVersion is the version of the settings file that this package reads.
	SettingsFormatVersion = 1
	// FullReadInterval is the mean time between two downloads of an object by CheckObject.
	FullReadInterval = 30 * 24 * time.Hour
	defaultLocalDays = 30
	// transferTimeout bounds the time without progress, so a slow link can carry an object of any size.
	transferTimeout = 2 * time.Minute
	// MaxObjectBytes exceeds the largest model and the largest segment.
	MaxObjectBytes = 1 << 30
)

// PlanScrub returns how many of objectCount objects a pass checks, and the resulting time between two
// checks of one. That is at most an hour, unless it takes more requests than are worth their price.
func PlanScrub(objectCount int, passInterval time.Duration) (checkCount int, checkInterval time.Duration) {
	const maxCheckCount = 32
	serialDuration := time.Duration(objectCount) * passInterval
	checkCount = min(int(serialDuration/time.Hour)+1, maxCheckCount)
	return min(checkCount, objectCount), serialDuration / time.Duration(checkCount)
}

// Settings is the content of the settings file.
type Settings struct {
	FormatVersion int `json:"format_version"`
	// Endpoint is https://HOST[:PORT], or an http URL with a loopback address.
	Endpoint        string `json:"endpoint,omitempty"`
	Region          string `json:"region,omitempty"`
	Bucket          string `json:"bucket,omitempty"`
	AccessKeyID     string `json:"access_key_id,omitempty"`
	SecretAccessKey string `json:"secret_access_key,omitempty"`
	// LocalDays is the age up to which history also stays on the replicas' disks.
	LocalDays *uint16 `json:"local_days,omitempty"`
}

// Store holds objects under their SHA-256. It is safe for concurrent use.
type Store interface {
	// GetID distinguishes the store from others, and is a valid file name.
	GetID() string
	// ReadObject returns verified content. Its error wraps fs.ErrNotExist if the object is absent or corrupt.
	ReadObject(ctx context.Context, hash [sha256.Size]byte) ([]byte, error)
	// CheckObject is ReadObject for a caller that repeats it after checkInterval. It reads only the header,
	// except in one call per FullReadInterval. With a checkInterval of 0, it never reads more.
	CheckObject(ctx context.Context, hash [sha256.Size]byte, checkInterval time.Duration) (isEncrypted bool, err error)
	// WriteObject returns nil once it has read the object intact and encrypted. Otherwise it stores the result of
	// readContent, which must be durable elsewhere. After a failure it repeats that error for a growing delay.
	WriteObject(ctx context.Context, hash [sha256.Size]byte, readContent func() ([]byte, error)) error
	// ListObjects needs the permission to list the bucket.
	ListObjects(ctx context.Context) ([][sha256.Size]byte, error)
	// IsRetainedLocally reports whether replicas also keep history of the given ledger time on their disks.
	IsRetainedLocally(timeMs int64) bool
}

type bucket struct {
	*bucketBackend
	prefix                     string
	listKeys                   func() []*fedfencev1.ArchiveKey
	failedWrites, corruptReads backoffs
}

// LoadStore returns nil if there is no file at settingsPath. It does not contact the server.
// listKeys returns all keys, oldest first. The last one encrypts.
func LoadStore(settingsPath string, cluster protocol.ClusterID, listKeys func() []*fedfencev1.ArchiveKey) (Store, error) {
	b := &bucket{prefix: hex.EncodeToString(cluster[:]) + "/", listKeys: listKeys}
	var settings Settings
	err := jsonfile.ReadValue(settingsPath, SettingsFormatVersion, &settings)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	settings.LocalDays = cmp.Or(settings.LocalDays, new(uint16(defaultLocalDays)))
	if b.bucketBackend, err = newBucketBackend(settings); err != nil {
		return nil, fmt.Errorf("%s: %w", settingsPath, err)
	}
	return b, nil
}

func (b *bucket) GetID() string {
	hash := sha256.Sum256([]byte(b.Endpoint + " " + b.Bucket + " " + b.prefix))
	return hex.EncodeToString(hash[:8])
}

func (b *bucket) IsRetainedLocally(timeMs int64) bool {
	return time.Since(time.UnixMilli(timeMs)) < time.Duration(*b.LocalDays)*24*time.Hour
}
