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
		return manifest.addContent(ctx, directory, clusterSource{auditor}, startStage)
	})
}

// clusterSource is a running cluster.
type clusterSource struct{ auditor *client.Client }

func (s clusterSource) exportRecords(ctx context.Context, afterPosition uint64, handle func(*fedfencev1.Record) error) error {
	return s.auditor.ExportRecords(ctx, afterPosition, handle, client.MaxAttempts(maxAttemptCount))
}

func (s clusterSource) fetchModel(ctx context.Context, model modelReference) ([]byte, error) {
	response, err := s.auditor.GetModel(ctx, model.studyID, model.version, client.MaxAttempts(maxAttemptCount))
	if unavailable, ok := errors.AsType[*client.UnavailableError](err); ok && ctx.Err() == nil &&
		!slices.ContainsFunc(unavailable.ServerErrors, func(err error) bool { return connect.CodeOf(err) != connect.CodeDataLoss }) {
		return nil, modelstore.ErrMissing
	}
	return response.GetModel(), err
}
