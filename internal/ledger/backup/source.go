package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// source supplies the content of a backup.
type source interface {
	// exportRecords passes every committed record after afterPosition to handle, in order. It may fail with errRecordsLost.
	exportRecords(ctx context.Context, afterPosition uint64, handle func(*fedfencev1.Record) error) error
	modelSource
	stateSource
}

type modelSource interface {
	// fetchModel returns modelstore.ErrMissing if the source has no intact copy.
	fetchModel(ctx context.Context, model modelReference) ([]byte, error)
}

// stateSource supplies a snapshot.
type stateSource interface {
	// exportState writes the output of statemachine.Ledger.ExportCheckpoint for the committed records to path.
	exportState(ctx context.Context, path string) error
	// fetchSegment is a segmentSource.
	fetchSegment(ctx context.Context, reference segment.Reference) ([]byte, error)
}

// UpdateUnencryptedBackup brings the backup in directory, which may be missing or empty, to a
// position at or after every write acknowledged before the call. auditor must have that role.
func UpdateUnencryptedBackup(ctx context.Context, directory string, auditor *client.Client, startStage StartStage) (*Manifest, error) {
	return updateManifest(ctx, directory, auditor.Cluster(), func(manifest *Manifest) error {
		origin := clusterSource{auditor: auditor, lostModels: manifest.LostModels}
		for snapshot := manifest.Snapshot; snapshot != nil; snapshot = snapshot.Previous {
			origin.lostSegments = append(origin.lostSegments, snapshot.LostSegments...)
		}
		return manifest.addContent(ctx, directory, auditor.Cluster(), origin, startStage)
	})
}

// addContent adds the records and models of origin, which has every committed record of cluster. It reads those of earlier runs too.
func (m *Manifest) addContent(ctx context.Context, directory string, cluster *protocol.Cluster, origin source, startStage StartStage) error {
	if _, err := m.removeTail(directory, cluster); err != nil {
		return err
	}
	advance := startStage("records", -1)
	if err := m.addRecords(ctx, directory, origin, m.Position, func(*fedfencev1.Record) { advance(1) }); err != nil {
		return err
	}
	if err := m.recoverSegments(ctx, directory, origin.fetchSegment); err != nil {
		return err
	}
	models, err := m.rescanRecords(ctx, directory, startStage)
	if err = cmp.Or(err, m.newCandidateStore(directory, models).resolveCandidates()); err != nil {
		return err
	}
	return m.addModels(ctx, directory, origin, models, startStage("models", len(models)))
}

// clusterSource is a running cluster.
type clusterSource struct {
	auditor *client.Client
	// lostModels and lostSegments are what an earlier run found lost. Any failure leaves that lost, so that the backup of consent proceeds.
	lostModels   []string
	lostSegments []segment.Reference
}

// callServers returns errLost if call fails for a lost file. One attempt at each server identifies that, without the delays of the retries.
func (s clusterSource) callServers(ctx context.Context, wasLost bool, errLost error, call func(...client.CallOption) error) error {
	err := call(client.MaxAttempts(len(s.auditor.Cluster().ListServers().Ledgers)))
	if _, isUnavailable := errors.AsType[*client.UnavailableError](err); isUnavailable && !wasLost && !client.IsDataLoss(err) {
		err = call()
	}
	if err != nil && ctx.Err() == nil && (wasLost || client.IsDataLoss(err)) {
		return errLost
	}
	return err
}

func (s clusterSource) exportRecords(ctx context.Context, afterPosition uint64, handle func(*fedfencev1.Record) error) error {
	return s.callServers(ctx, false, errRecordsLost, func(options ...client.CallOption) error {
		return s.auditor.ExportRecords(ctx, afterPosition, func(record *fedfencev1.Record) error {
			afterPosition = record.GetPosition()
			return handle(record)
		}, options...)
	})
}

func (s clusterSource) exportState(ctx context.Context, path string) error {
	return s.auditor.ExportSnapshot(ctx, nil, func(download func(io.Writer) error) error {
		return durable.WriteStream(path, fileMode, download)
	})
}

func (s clusterSource) fetchSegment(ctx context.Context, reference segment.Reference) ([]byte, error) {
	var data bytes.Buffer
	err := s.callServers(ctx, slices.Contains(s.lostSegments, reference), fs.ErrNotExist, func(options ...client.CallOption) error {
		return s.auditor.ExportSnapshot(ctx, reference.Hash[:], func(download func(io.Writer) error) error {
			data.Reset()
			return download(&data)
		}, options...)
	})
	if err == nil && sha256.Sum256(data.Bytes()) != reference.Hash {
		return nil, errors.New("the download does not match the hash")
	}
	return data.Bytes(), err
}

func (s clusterSource) fetchModel(ctx context.Context, model modelReference) (data []byte, err error) {
	err = s.callServers(ctx, slices.Contains(s.lostModels, hex.EncodeToString(model.hash[:])), modelstore.ErrMissing, func(options ...client.CallOption) error {
		response, err := s.auditor.GetModel(ctx, model.studyID, model.version, options...)
		data = response.GetModel()
		return err
	})
	return data, err
}
