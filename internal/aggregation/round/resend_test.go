package round

import (
	"bytes"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (f *fixture) collectRound(number uint64) {
	_, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: number, Aggregators: []string{"origin", f.config.Name}})
	require.NoError(f.t, err)
}

// publishRound applies the version of a round, the ends of mandates, and the opening of the next round.
func (f *fixture) publishRound(number uint64, coordinatorName string, ended ...*fedfencev1.MandateRef) {
	study := f.newStudy(number + 1)
	study.HeadVersion, study.LastRound.ParentVersion, study.Coordinator = number, number, coordinatorName
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}, Ended: ended})
}

// runLateStages calls check after each event between the deadline of round 1 and the publication of round 2.
func (f *fixture) runLateStages(check func()) {
	f.advanceTime(durationMs * time.Millisecond)
	check()
	f.collectRound(1)
	check()
	f.publishRound(1, "origin")
	check()
	f.publishRound(2, "origin")
	check()
}

func TestResentUploadIsAcknowledgedAfterTheDeadlineAndThePublication(t *testing.T) {
	f := newSmallFixture(t)
	upload, different, unsent := f.newUpload(0, 1, 5), f.newUpload(0, 1, 6), f.newUpload(1, 1, 5)
	require.Nil(t, f.sendUpload(upload))
	f.runLateStages(func() {
		require.Nil(t, f.ScreenUpload(f.signUpload(upload, f.keys[0]), len(upload.Append(nil))))
		require.Nil(t, f.sendUpload(upload))
		requireRefusal(t, protocol.CodeBadSignature, f.HandleUpload(f.signUpload(upload, f.keys[2])))
		requireRefusal(t, protocol.CodeConflictingUpdate, f.sendUpload(different))
		requireRefusal(t, protocol.CodeRoundClosed, f.sendUpload(unsent))
	})
	f.advanceTime(resendRetentionTime + time.Second)
	f.getOpenRound(1)
	f.publishRound(3, "origin")
	require.Empty(t, f.publishedRounds)
}

func TestResentUploadOfAnExcludedUpdateIsRefused(t *testing.T) {
	f := newSmallFixture(t)
	upload := f.newUpload(1, 1, 5)
	require.Nil(t, f.sendUpload(upload))
	f.revokeMandate(1)
	f.runLateStages(func() {
		refusal := f.sendUpload(upload)
		require.NotNil(t, refusal)
		require.False(t, refusal.IsRetryable(), refusal)
	})
}

func TestResentUploadAfterALaterRevocationIsNeitherAcknowledgedNorDenied(t *testing.T) {
	f := newSmallFixture(t)
	upload := f.newUpload(0, 1, 5)
	require.Nil(t, f.sendUpload(upload))
	f.publishRound(1, "origin")
	f.revokeMandate(0)
	requireRefusal(t, protocol.CodeUnavailable, f.sendUpload(upload))
}

func TestResentUploadIsAcknowledgedAfterAStallInWhichItsVersionRetiredTheMandate(t *testing.T) {
	f := newScaledFixture(t, &fedfencev1.Privacy{Budget: 1, Charge: 1})
	upload := f.newTicketedUpload(0, 1, 5)
	f.interceptQuorumReads(func() {
		f.collectRound(2)
		f.publishRound(2, f.config.Name, &fedfencev1.MandateRef{StudyId: 1})
		f.now = f.now.Add(view.FreshnessBound)
	})
	require.Same(t, ErrOutcomeUnknown, f.sendUpload(upload))
	f.advanceTime(0)
	require.Nil(t, f.sendUpload(upload))
}

func TestResentUploadIsNotAcknowledgedIfItsRevocationArrivesWithThePrivateVersion(t *testing.T) {
	for _, coordinatorName := range []string{"", "other"} {
		f := newScaledFixture(t, &fedfencev1.Privacy{Budget: 1, Charge: 1})
		upload := f.newTicketedUpload(0, 1, 5)
		require.Nil(t, f.sendUpload(upload))
		_, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 2, Omitted: consent.MarshalBitmap(roaring.BitmapOf(0))})
		require.NoError(t, err)
		f.publishRound(2, coordinatorName, &fedfencev1.MandateRef{StudyId: 1})
		requireRefusal(t, protocol.CodeUnavailable, f.sendUpload(upload))
	}
}

func TestMirrorGivesAResentUploadNoFinalRefusal(t *testing.T) {
	origin, f := newSmallFixture(t), newSmallFixture(t)
	upload := origin.newUpload(0, 1, 5)
	require.Nil(t, origin.sendUpload(upload))
	update, _ := origin.CloneUpdate(mirror.RoundKey{StudyID: 1, Number: 1}, 0)
	batch := &fedfencev1.MirrorBatch{ProcessId: 7, Copies: []*fedfencev1.UpdateHeader{update.Header}}
	_, err := f.replicator.ReceiveBatch("origin", batch, bytes.NewReader(update.PayloadParts[0]))
	require.NoError(t, err)
	f.runLateStages(func() { requireRefusal(t, protocol.CodeUnavailable, f.sendUpload(upload)) })
}
