package backup

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
)

// maxAttemptCount outlasts an election, and ends a backup of a cluster that is down.
const maxAttemptCount = 30

// source supplies the content of a backup.
type source interface {
	// exportRecords passes every record after afterPosition to handle, in order.
	exportRecords(ctx context.Context, afterPosition uint64, handle func(*fedfencev1.Record) error) error
	// fetchModel returns modelstore.ErrMissing if the source has no intact copy.
	fetchModel(ctx context.Context, model modelReference) ([]byte, error)
}

// UpdateDirectory brings the backup in directory, which may be missing or empty, to a
// position at or after every write acknowledged before the call. auditor must have that role.
func UpdateDirectory(ctx context.Context, directory string, auditor *client.Client, startStage StartStage) (*Manifest, error) {
	return updateManifest(directory, auditor.Cluster(), func(manifest *Manifest) error {
		if err := manifest.recoverModels(ctx, directory, clusterSource{auditor: auditor, isRetry: true}, startStage); err != nil {
			return err
		}
		return manifest.addContent(ctx, directory, clusterSource{auditor: auditor}, startStage)
	})
}

// clusterSource is a running cluster.
type clusterSource struct {
	auditor *client.Client
	// isRetry is set for models that were lost before. Any failure leaves them lost, so that the backup of consent proceeds.
	isRetry bool
}

func (s clusterSource) exportRecords(ctx context.Context, afterPosition uint64, handle func(*fedfencev1.Record) error) error {
	return s.auditor.ExportRecords(ctx, afterPosition, handle, client.MaxAttempts(maxAttemptCount))
}

func (s clusterSource) fetchModel(ctx context.Context, model modelReference) ([]byte, error) {
	// One attempt at each server identifies a lost model, without the delays of the retries.
	servers := s.auditor.Cluster().ListServers().Ledgers
	response, err := s.auditor.GetModel(ctx, model.studyID, model.version, client.MaxAttempts(len(servers)))
	if err != nil && !s.isRetry && !isDataLoss(err) {
		response, err = s.auditor.GetModel(ctx, model.studyID, model.version, client.MaxAttempts(maxAttemptCount))
	}
	if err != nil && ctx.Err() == nil && (s.isRetry || isDataLoss(err)) {
		return nil, modelstore.ErrMissing
	}
	return response.GetModel(), err
}

// isDataLoss needs that code from only one server, which gives it after all replicas have answered.
func isDataLoss(err error) bool {
	unavailable, ok := errors.AsType[*client.UnavailableError](err)
	return ok && slices.ContainsFunc(unavailable.ServerErrors, func(err error) bool { return connect.CodeOf(err) == connect.CodeDataLoss })
}
