package operations

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

// A client whose receipt was lost with the ledger retries the same bytes at the successor.
func TestSuccessorReturnsTheReceiptOfAGrantThatItsLogHas(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	p := lost.enrollPatients(1)[0]
	committed := lost.changeConsent(new(eventLog), p, false)
	mandate, _ := p.GetMandate(studyID)
	unsent, err := p.signGrant()
	require.NoError(t, err)
	lost.destroyLedgers()
	directory := t.TempDir()
	clustertest.RequireOutput(t, directory, lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--confirm-complete")...)...)
	e := startExchange(t, localcluster.Options{Directory: directory})
	e.requireMandateState(p, fedfencev1.MandateState_MANDATE_STATE_ACTIVE)

	receipt, err := p.Send(e.Context, committed)
	require.NoError(t, err)
	require.Equal(t, mandate.Position, receipt.GetPosition())

	forged := proto.CloneOf(committed)
	forged.Signature[0]++
	outcomes, err := e.Public.WriteBatch(e.Context, []*fedfencev1.SignedPayload{unsent, forged, committed})
	require.NoError(t, err)
	require.Equal(t, fedfencev1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT, outcomes[0].GetRejection().GetReason())
	require.Equal(t, fedfencev1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT, outcomes[1].GetRejection().GetReason())
	require.EqualExportedValues(t, receipt, outcomes[2].GetReceipt())
	_, err = p.Send(e.Context, unsent)
	require.True(t, client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT), err)
	e.requireMandateState(p, fedfencev1.MandateState_MANDATE_STATE_ACTIVE)
}
