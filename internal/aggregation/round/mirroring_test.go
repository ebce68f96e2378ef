package round

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestUploadWhoseVersionRetiresItsMandateDuringTheWaitIsAcknowledged(t *testing.T) {
	for name, test := range map[string]struct {
		isCollected bool
		delay       time.Duration
		expected    *protocol.Refusal
	}{
		"collected":           {true, time.Second, nil},
		"not collected":       {false, time.Second, ErrOutcomeUnknown},
		"collected too early": {true, view.FreshnessBound, ErrOutcomeUnknown},
	} {
		f := newSmallFixture(t)
		f.interceptQuorumReads(func() {
			if test.isCollected {
				_, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 1})
				require.NoError(t, err)
			}
			study := f.newStudy(1)
			study.LastRound.State, f.now = fedfencev1.RoundState_ROUND_STATE_PUBLISHED, f.now.Add(test.delay)
			f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}, Ended: []*fedfencev1.MandateRef{{StudyId: 1}}})
		})
		require.Equal(t, test.expected, f.sendUpload(f.newUpload(0, 1, 1)), name)
	}
}

// A coordinator of 1716145b names no aggregators, and knows nothing of copies.
func TestMirrorSuppliesItsCopiesToACoordinatorOfAReleaseWithoutMirrors(t *testing.T) {
	origin, f := newSmallFixture(t), newSmallFixture(t)
	sendCopy := func(mandate uint32) *fedfencev1.MirrorReply {
		require.Nil(t, origin.sendUpload(origin.newUpload(mandate, 1, 1)))
		update, _ := origin.CloneUpdate(mirror.RoundKey{StudyID: 1, Number: 1}, mandate)
		batch := &fedfencev1.MirrorBatch{ProcessId: 7, Copies: []*fedfencev1.UpdateHeader{update.Header}}
		reply, err := f.replicator.ReceiveBatch("origin", batch, bytes.NewReader(update.PayloadParts[0]))
		require.NoError(t, err)
		return reply
	}
	require.Empty(t, sendCopy(3).GetLateIndexes())
	response, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 1})
	require.NoError(t, err)
	contributors, err := consent.ParseBitmap(response.GetContributors())
	require.NoError(t, err)
	require.Equal(t, []uint32{3}, contributors.ToArray())
	require.Equal(t, []uint32{0}, sendCopy(4).GetLateIndexes())
}
