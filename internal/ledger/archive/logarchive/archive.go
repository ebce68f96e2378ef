// Package logarchive is the format of log archives and backups. Below CLUSTER_ID/ in a directory or bucket:
//
//	format                           the format's name, the key's fingerprint and whether it is a backup, unencrypted
//	cluster                          the cluster file
//	leader                           the operator's leader preference, if there is one
//	records/LAST-FIRST-TREEHASH      a pack: about PackBytes of consecutive records
//	tail/LAST-FIRST-TREEHASH         the records of one moment, until a pack has them
//	models/HH/SHA256                 a model, written before any record that names it, or its reference to a candidate
//	candidates/RANDOM                a model that was uploaded before its command, under a key that only such a reference has
//	lost-models/SHA256               marks a model of which the source had no copy
//	access/NODE/ROLE/FILE/LAST-FIRST bytes of a file of a node's access log
//	heartbeats/TERM                  the latest Heartbeat of that term's leader
//	fence                            the statement that the cluster has a successor, unencrypted
//
// Only committed records are written, so all objects agree about a position, and a deposed leader can
// do no harm. Each batch begins at or before the end of those that are stored, so every gap is damage.
// Only a log archive's objects are authenticated, because the auditor who makes a backup must not be able to forge them.
// A writer needs no private key: names tell it where to continue, and checksums what to replace.
package logarchive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Errors that callers test with errors.Is.
var (
	// ErrAbsent and ErrDamaged are answers of a store that returned the archive's format object afterwards.
	ErrAbsent  = errors.New("object is absent")
	ErrDamaged = errors.New("archive is damaged")
	// ErrUnreachable is every other failure of the store. It allows no conclusion about the archive's content.
	ErrUnreachable = objectstore.ErrUnreachable
	// ErrLost means that the archive's source had no copy of a model.
	ErrLost     = errors.New("model was lost before it was archived")
	ErrWrongKey = errors.New("archive is encrypted to another key")
	// ErrWrongKind keeps a backup and a log archive of one cluster from sharing a location.
	ErrWrongKind = errors.New("a log archive and a backup need separate locations")
)

const (
	// HeartbeatInterval is the time between a leader's heartbeats.
	HeartbeatInterval = time.Second
	// DetachTimeout is how long a record waits for an archive without progress, while the leader runs, before that commits a detachment.
	DetachTimeout = 2 * time.Second
	// FenceLease is how long after the start of a read that found no fence a leader may confirm batches.
	FenceLease = 2 * time.Second
	// FenceDelay after WriteFence, the archive has every record that a leader will ever confirm.
	FenceDelay = FenceLease + time.Second
)

const (
	// An object is objectHeader, its content (or its ciphertext and tag), and the SHA-256 of both.
	objectHeader = "fedfence/log-archive/1\n"
	formatName   = "format"
	clusterName  = "cluster"
	fenceName    = "fence"
	leaderName   = "leader"
	// backupSuffix ends the content of a backup's format object.
	backupSuffix = " backup"
)

// Archive has the operations that need no key. It is safe for concurrent use, as are Writer and Reader.
type Archive struct {
	backend objectstore.Backend
	cluster protocol.ClusterID
	prefix  string
	// probeName is that of the object whose presence shows that the store answers.
	probeName string
}

// New performs no I/O.
func New(backend objectstore.Backend, cluster protocol.ClusterID) *Archive {
	return &Archive{backend, cluster, cluster.String() + "/", formatName}
}

// GetSibling returns the archive of another cluster at the same location.
func (a *Archive) GetSibling(cluster protocol.ClusterID) *Archive { return New(a.backend, cluster) }

// ListClusters returns the clusters that have a directory in backend.
func ListClusters(ctx context.Context, backend objectstore.Backend) (clusters []protocol.ClusterID, err error) {
	names, err := backend.ListDirectories(ctx)
	for _, name := range names {
		var cluster protocol.ClusterID
		if cluster.UnmarshalText([]byte(name)) == nil {
			clusters = append(clusters, cluster)
		}
	}
	return clusters, markUnreachable(err)
}

func (a *Archive) String() string { return a.backend.String() }

// markUnreachable returns nil for nil, and otherwise an error that wraps only ErrUnreachable.
func markUnreachable(err error) error {
	if err == nil || errors.Is(err, ErrUnreachable) {
		return err
	}
	return fmt.Errorf("%s: %w", err.Error(), ErrUnreachable)
}

// IsAbsentOrDamaged reports whether err proves that the archive lacks an intact copy of an object.
func IsAbsentOrDamaged(err error) bool {
	return errors.Is(err, ErrAbsent) || errors.Is(err, ErrDamaged)
}

func (a *Archive) putContent(ctx context.Context, name string, content []byte) error {
	data := slices.Concat([]byte(objectHeader), content, make([]byte, sha256.Size))
	if len(data) >= objectstore.MaxObjectBytes {
		return fmt.Errorf("object %s has %d bytes, expected fewer than %d", name, len(data), objectstore.MaxObjectBytes)
	}
	checksum := sha256.Sum256(data[:len(data)-sha256.Size])
	copy(data[len(data)-sha256.Size:], checksum[:])
	return markUnreachable(a.backend.PutObject(ctx, a.prefix+name, data))
}

// getUnconfirmedContent may return ErrAbsent or ErrDamaged for the answer of a proxy, or of an empty mount point.
func (a *Archive) getUnconfirmedContent(ctx context.Context, name string) ([]byte, error) {
	data, err := a.backend.GetObject(ctx, a.prefix+name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s%s in %v: %w", a.prefix, name, a, ErrAbsent)
	} else if err != nil {
		return nil, markUnreachable(err)
	}
	checksumOffset := len(data) - sha256.Size
	if checksumOffset < 0 || sha256.Sum256(data[:checksumOffset]) != [sha256.Size]byte(data[checksumOffset:]) {
		return nil, fmt.Errorf("%w: %s%s in %v does not match its checksum", ErrDamaged, a.prefix, name, a)
	}
	content, hasHeader := bytes.CutPrefix(data[:checksumOffset], []byte(objectHeader))
	if !hasHeader {
		return nil, fmt.Errorf("%s%s in %v begins with %.*q, expected %q: use a later release", a.prefix, name, a, len(objectHeader), data, objectHeader)
	}
	return content, nil
}

func (a *Archive) getContent(ctx context.Context, name string) ([]byte, error) {
	content, err := a.getUnconfirmedContent(ctx, name)
	if IsAbsentOrDamaged(err) {
		return nil, cmp.Or(a.checkReachability(ctx), err)
	}
	return content, err
}

func (a *Archive) checkReachability(ctx context.Context) error {
	_, err := a.getUnconfirmedContent(ctx, a.probeName)
	return markUnreachable(err)
}

func (a *Archive) checkKey(ctx context.Context, key *archivekey.PublicKey) (isBackup bool, _ error) {
	format, err := a.getUnconfirmedContent(ctx, formatName)
	fingerprint, isBackup := strings.CutSuffix(string(format), backupSuffix)
	if err == nil && fingerprint != key.GetFingerprint() {
		return false, fmt.Errorf("%w: %v names the fingerprint %s, but the given key has %s", ErrWrongKey, a, fingerprint, key.GetFingerprint())
	}
	return isBackup, err
}

// getEncryptionInfo binds a ciphertext to the format, the cluster and the object's name.
func (a *Archive) getEncryptionInfo(name string) string { return objectHeader + a.prefix + name }

// CheckObject downloads an object and verifies its checksum.
func (a *Archive) CheckObject(ctx context.Context, name string) error {
	_, err := a.getContent(ctx, name)
	return err
}

// ListNames returns the sorted names of the objects below directory, relative to it.
func (a *Archive) ListNames(ctx context.Context, directory string) ([]string, error) {
	return a.listNamesAfter(ctx, directory, "")
}

func (a *Archive) listNamesAfter(ctx context.Context, directory, startAfter string) ([]string, error) {
	names, err := a.backend.ListNames(ctx, a.prefix+directory, startAfter)
	if err == nil && len(names) == 0 {
		err = a.checkReachability(ctx)
	}
	return names, markUnreachable(err)
}

// DeleteObject accepts an absent object.
func (a *Archive) DeleteObject(ctx context.Context, name string) error {
	return markUnreachable(a.backend.DeleteObject(ctx, a.prefix+name))
}

// ReadFence returns the data of WriteFence, or ErrAbsent. The caller must authenticate it.
func (a *Archive) ReadFence(ctx context.Context) ([]byte, error) { return a.getContent(ctx, fenceName) }

// WriteFence stores data, unencrypted, where the cluster's replicas look for it each second.
func (a *Archive) WriteFence(ctx context.Context, data []byte) error {
	return a.putContent(ctx, fenceName, data)
}
