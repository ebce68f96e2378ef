package operations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

func TestRemovedDeviceIsInNoLaterVersionAndStaysRemovedAfterARestore(t *testing.T) {
	lost := startExchangeWithShippedTimeout(t, 1)
	steady, removers := lost.enrollPatients(5), lost.enrollPatients(40)
	stopLoad := lost.startLoad(new(eventLog), slices.Concat(steady, removers), nil)
	lost.waitForNewVersion()
	removalPositions := make([]uint64, len(removers))
	for i, p := range removers {
		// The device does not learn of a removal by another client, and continues to upload.
		receipt, err := lost.Public.NewPatient(p.id, p.key).RemoveDevice(lost.Context, p.key.PublicKey())
		require.NoError(t, err)
		require.Len(t, receipt.GetEnded(), 1)
		removalPositions[i] = receipt.GetPosition()
		require.NoError(t, timeutil.Sleep(lost.Context, writeInterval))
	}
	lost.waitForNewVersion()
	stopLoad()
	lost.destroyLedgers()
	directory := t.TempDir()
	clustertest.RequireOutput(t, directory, lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--confirm-complete")...)...)
	e := startExchange(t, localcluster.Options{Directory: directory})

	contributionCount := 0
	for i, p := range removers {
		audit, err := p.GetAudit(e.Context)
		require.NoError(t, err)
		for _, contribution := range audit.GetContributions() {
			require.Less(t, contribution.GetPinnedPosition(), removalPositions[i])
			contributionCount++
		}
		p.AcceptConflict(studyID, removalPositions[i])
		grant, err := p.signGrant()
		require.NoError(t, err)
		_, err = p.Send(e.Context, grant)
		require.True(t, client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_DEVICE_REMOVED), err)
	}
	require.Positive(t, contributionCount)
	clustertest.RequireOutput(t, e.Directory, "verify", e.saveOutput("ledger", "export"))
}
