package backup

import (
	"context"
	"errors"
	"os"
	"slices"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxAttemptCount outlasts an election, and ends a backup of a cluster that is down.
const maxAttemptCount = 30

// source supplies the content of a backup.
type source interface {
	// exportRecords passes every committed record after afterPosition to handle, in order.
	exportRecords(ctx context.Context, afterPosition uint64, handle func(*fedfencev1.Record) error) error
	// fetchModel returns modelstore.ErrMissing if the source has no intact copy.
	fetchModel(ctx context.Context, model modelReference) ([]byte, error)
}

// UpdateDirectory brings the backup in directory, which may be missing or empty, to a
// position at or after every write acknowledged before the call. auditor must have that role.
func UpdateDirectory(ctx context.Context, directory string, auditor *client.Client, startStage StartStage) (*Manifest, error) {
	return updateManifest(directory, auditor.Cluster(), func(manifest *Manifest) error {
		return manifest.addContent(ctx, directory, auditor.Cluster(), clusterSource{auditor: auditor, wasLost: manifest.isLost}, startStage)
	})
}

// addContent adds the records and models of origin, which has every committed record of cluster.
func (m *Manifest) addContent(ctx context.Context, directory string, cluster *protocol.Cluster, origin source, startStage StartStage) error {
	tail, err := m.removeTail(directory, cluster)
	if err != nil {
		return err
	}
	var models []modelReference
	needsRescan := tail != nil || len(m.LostModels) > 0 || m.Position > 0 && !m.hasAllFiles(directory)
	advance := startStage("records", -1)
	err = m.addRecords(ctx, directory, origin, m.Position, func(record *fedfencev1.Record) {
		models, needsRescan = appendModelReference(models, record), needsRescan || isRotation(record)
		advance(1)
	})
	if err != nil {
		return err
	}
	if needsRescan {
		if models, err = m.rescanRecords(ctx, directory, startStage); err != nil {
			return err
		}
		// VerifyFiles checks the content of the others.
		models = slices.DeleteFunc(models, func(model modelReference) bool {
			_, err := os.Stat(getModelPath(directory, model.hash))
			return err == nil && !m.isLost(model)
		})
	}
	return m.addModels(ctx, directory, origin, models, startStage("models", len(models)))
}

// clusterSource is a running cluster.
type clusterSource struct {
	auditor *client.Client
	// wasLost selects the models that an earlier run found lost. Any failure leaves them lost, so that the backup of consent proceeds.
	wasLost func(modelReference) bool
}

func (s clusterSource) exportRecords(ctx context.Context, afterPosition uint64, handle func(*fedfencev1.Record) error) error {
	return s.auditor.ExportRecords(ctx, afterPosition, handle, client.MaxAttempts(maxAttemptCount))
}

func (s clusterSource) fetchModel(ctx context.Context, model modelReference) ([]byte, error) {
	// One attempt at each server identifies a lost model, without the delays of the retries.
	servers := s.auditor.Cluster().ListServers().Ledgers
	response, err := s.auditor.GetModel(ctx, model.studyID, model.version, client.MaxAttempts(len(servers)))
	if err != nil && !s.wasLost(model) && !isDataLoss(err) {
		response, err = s.auditor.GetModel(ctx, model.studyID, model.version, client.MaxAttempts(maxAttemptCount))
	}
	if err != nil && ctx.Err() == nil && (s.wasLost(model) || isDataLoss(err)) {
		return nil, modelstore.ErrMissing
	}
	return response.GetModel(), err
}

// isDataLoss needs that code from only one server, which gives it after all replicas have answered.
func isDataLoss(err error) bool {
	unavailable, ok := errors.AsType[*client.UnavailableError](err)
	return ok && slices.ContainsFunc(unavailable.ServerErrors, func(err error) bool { return connect.CodeOf(err) == connect.CodeDataLoss })
}
