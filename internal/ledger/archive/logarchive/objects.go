package logarchive

import (
	"bytes"
	"context"
	"crypto/hmac"
	"encoding/json"
	"errors"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Writer adds encrypted objects to an archive.
type Writer struct {
	*Archive
	key *archivekey.PublicKey
	// writerKey is nil for a backup, whose tags are zero.
	writerKey *archivekey.WriterKey
}

// Reader decrypts an archive.
type Reader struct {
	*Archive
	key *archivekey.PrivateKey
	// writerKey is nil for a backup.
	writerKey *archivekey.WriterKey
}

var backupTag = make([]byte, archivekey.TagSize)

// OpenWriter creates the log archive if it does not exist. It returns ErrWrongKey or ErrWrongKind if the location is taken.
func (a *Archive) OpenWriter(ctx context.Context, key *archivekey.WriterKey) (*Writer, error) {
	writer := &Writer{a, key.PublicKey, key}
	return writer, writer.createFormat(ctx, key.GetFingerprint())
}

// OpenBackupWriter is OpenWriter for a backup.
func (a *Archive) OpenBackupWriter(ctx context.Context, key *archivekey.PublicKey) (*Writer, error) {
	writer := &Writer{a, key, nil}
	return writer, writer.createFormat(ctx, key.GetFingerprint()+backupSuffix)
}

// OpenExistingWriter returns ErrAbsent or ErrDamaged where OpenWriter would create the archive.
func (a *Archive) OpenExistingWriter(ctx context.Context, key *archivekey.WriterKey) (*Writer, error) {
	writer := &Writer{a, key.PublicKey, key}
	return writer, writer.checkFormat(ctx)
}

func (w *Writer) createFormat(ctx context.Context, format string) error {
	if err := w.checkFormat(ctx); !IsAbsentOrDamaged(err) {
		return err
	}
	if err := w.putContent(ctx, formatName, []byte(format)); err != nil {
		return err
	}
	return w.checkReachability(ctx)
}

func (w *Writer) checkFormat(ctx context.Context) error {
	isBackup, err := w.checkKey(ctx, w.key)
	if err == nil && isBackup != (w.writerKey == nil) {
		return fmt.Errorf("%v already has cluster %v: %w", w.Archive, w.cluster, ErrWrongKind)
	}
	return err
}

// OpenReader returns ErrWrongKey if the archive has another key, and ErrAbsent if the store has no archive of the cluster.
// Without an intact format object, the cluster object takes its place.
func (a *Archive) OpenReader(ctx context.Context, key *archivekey.PrivateKey) (*Reader, error) {
	isBackup, err := a.checkKey(ctx, key.GetPublicKey())
	if IsAbsentOrDamaged(err) {
		var content []byte
		if content, err = a.getUnconfirmedContent(ctx, clusterName); !errors.Is(err, ErrAbsent) {
			isBackup, err = bytes.HasSuffix(content, backupTag), markUnreachable(err)
			a = &Archive{a.backend, a.cluster, a.prefix, clusterName}
		}
	}
	if err != nil {
		return nil, err
	}
	reader := &Reader{Archive: a, key: key}
	if !isBackup {
		reader.writerKey = key.DeriveWriterKey(a.cluster)
	}
	return reader, nil
}

// IsBackup reports whether the reader accepts objects that no ledger has authenticated. Its End is then never attached.
func (r *Reader) IsBackup() bool { return r.writerKey == nil }

// WriteObject encrypts data, and creates or replaces the object.
func (w *Writer) WriteObject(ctx context.Context, name string, data []byte) error {
	content, err := w.encryptContent(name, data)
	if err != nil {
		return err
	}
	return w.putContent(ctx, name, content)
}

func (w *Writer) encryptContent(name string, data []byte) ([]byte, error) {
	info, tag := w.getEncryptionInfo(name), backupTag
	ciphertext, err := w.key.EncryptMessage(info, data)
	if err != nil {
		return nil, fmt.Errorf("encrypt object %s: %w", name, err)
	}
	if w.writerKey != nil {
		tag = w.writerKey.ComputeTag(info, ciphertext)
	}
	return append(ciphertext, tag...), nil
}

// ReadObject returns the data of WriteObject.
func (r *Reader) ReadObject(ctx context.Context, name string) ([]byte, error) {
	content, err := r.getContent(ctx, name)
	if err != nil {
		return nil, err
	}
	return r.decryptContent(name, content)
}

func (r *Reader) decryptContent(name string, content []byte) ([]byte, error) {
	info, ciphertext := r.getEncryptionInfo(name), content[:max(len(content)-archivekey.TagSize, 0)]
	if !r.IsBackup() && !hmac.Equal(content[len(ciphertext):], r.writerKey.ComputeTag(info, ciphertext)) {
		return nil, r.markDamaged(name, errors.New("no ledger of the cluster has written it"))
	}
	data, err := r.key.DecryptMessage(info, ciphertext)
	return data, r.markDamaged(name, err)
}

// markDamaged returns nil if cause is nil.
func (r *Reader) markDamaged(name string, cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %s%s in %v: %w", ErrDamaged, r.prefix, name, r, cause)
}

func (w *Writer) writeJSON(ctx context.Context, name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return w.WriteObject(ctx, name, data)
}

func (r *Reader) readJSON(ctx context.Context, name string, value any) error {
	data, err := r.ReadObject(ctx, name)
	if err != nil {
		return err
	}
	return r.markDamaged(name, json.Unmarshal(data, value))
}

// WriteCluster stores the cluster file.
func (w *Writer) WriteCluster(ctx context.Context, cluster *protocol.Cluster) error {
	return w.writeJSON(ctx, clusterName, cluster)
}

// ReadCluster returns the cluster file of the latest writer.
func (r *Reader) ReadCluster(ctx context.Context) (*protocol.Cluster, error) {
	cluster := new(protocol.Cluster)
	if err := r.readJSON(ctx, clusterName, cluster); err != nil {
		return nil, err
	}
	return cluster, nil
}

// WriteLeaderPreference stores the preference, which is not in the records.
func (w *Writer) WriteLeaderPreference(ctx context.Context, preference *fedfencev1.LeaderPreference) error {
	return w.writeJSON(ctx, leaderName, preference)
}

// ReadLeaderPreference returns ErrAbsent if the cluster had none.
func (r *Reader) ReadLeaderPreference(ctx context.Context) (*fedfencev1.LeaderPreference, error) {
	preference := new(fedfencev1.LeaderPreference)
	if err := r.readJSON(ctx, leaderName, preference); err != nil {
		return nil, err
	}
	return preference, nil
}
