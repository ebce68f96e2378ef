package round

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (f *fixture) rotateKeys(generation byte) []RetiredKey {
	return f.RotateKeys([32]byte{generation}, [32]byte{generation, 1}, f.now.UnixMilli())
}

func (f *fixture) openNextRound() {
	study := f.newStudy(2)
	study.LastRound.OpenTimeMs, study.LastRound.OpenPosition = f.now.UnixMilli(), f.position+1
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
}

func TestRotationKeepsOnlyTheTicketsOfTheOpenRound(t *testing.T) {
	f := newSmallFixture(t)
	upload, device := f.newUpload(0, 1, 1), f.keys[0].PublicKey().Fingerprint()
	token, laterTicket, draw := f.macs.computeToken(device), f.macs.computeTicket(device, 1, 2, 0, openTimeMs), f.scheduleKey.Load().ComputeDraw(device)
	f.rotateKeys(1)

	require.Nil(t, f.sendUpload(upload))
	require.NotEqual(t, draw, f.scheduleKey.Load().ComputeDraw(device))
	_, refusal := f.sendCheckIn(newCheckInWithProof(0, f.keys[0], token[:]))
	requireRefusal(t, protocol.CodeBadToken, refusal)

	f.advanceTime(2 * view.FreshnessBound)
	f.openNextRound()
	upload.Round, upload.Ticket = 2, laterTicket
	requireRefusal(t, protocol.CodeBadTicket, f.sendUpload(upload))
}

func TestTicketSurvivesRepeatedRotations(t *testing.T) {
	f := newSmallFixture(t)
	var uploads []*protocol.Upload
	for index := range byte(3) {
		uploads = append(uploads, f.newUpload(uint32(index), 1, 1))
		f.rotateKeys(index + 1)
		f.advanceTime(view.FreshnessBound)
	}
	for _, upload := range uploads {
		require.Nil(t, f.sendUpload(upload))
	}
}

func TestRoundThatOpensDuringARotationHasTicketsForAllAggregators(t *testing.T) {
	early, late := newSmallFixture(t), newSmallFixture(t)
	early.rotateKeys(1)
	for _, f := range []*fixture{early, late} {
		f.advanceTime(time.Second)
		f.openNextRound()
	}
	require.Nil(t, late.sendUpload(early.newUpload(0, 1, 1)))
	require.Nil(t, early.sendUpload(late.newUpload(1, 1, 1)))
	late.rotateKeys(1)
	for mandate := uint32(2); mandate < 8; mandate += 2 {
		require.Nil(t, late.sendUpload(early.newUpload(mandate, 1, 1)))
		require.Nil(t, early.sendUpload(late.newUpload(mandate+1, 1, 1)))
		early.advanceTime(time.Second)
		late.advanceTime(time.Second)
	}
}

func TestAggregatorWithoutARetiredKeyRefusesItsTicketsRetryably(t *testing.T) {
	f, restarted := newSmallFixture(t), newSmallFixture(t)
	upload := f.newUpload(0, 1, 1)
	retired := f.rotateKeys(1)
	restarted.macs.setKeys([32]byte{1}, nil)
	restarted.SetMissedRotation(f.now.UnixMilli())
	requireRefusal(t, protocol.CodeUnavailable, restarted.sendUpload(upload))
	restarted.SetRetiredKeys(retired)
	require.Nil(t, restarted.sendUpload(upload))
	restarted.advanceTime(2 * view.FreshnessBound)
	restarted.openNextRound()
	upload.Round++
	requireRefusal(t, protocol.CodeBadTicket, restarted.sendUpload(upload))
}

func TestAggregatorThatStartsAfterARotationRefusesTicketsOfTheNextRoundRetryably(t *testing.T) {
	running, started := newSmallFixture(t), newSmallFixture(t)
	running.rotateKeys(1)
	started.macs.setKeys([32]byte{1}, nil)
	started.SetMissedRotation(started.now.UnixMilli())
	for _, f := range []*fixture{running, started} {
		f.advanceTime(time.Second)
		f.openNextRound()
	}
	upload := running.newUpload(0, 1, 1)
	requireRefusal(t, protocol.CodeUnavailable, started.sendUpload(upload))
	require.Nil(t, running.sendUpload(upload))
}

// heartbeatEnvironment runs applyReply before each quorum read confirms the view.
type heartbeatEnvironment struct {
	*fixture
	applyReply func()
}

func (e heartbeatEnvironment) RequestQuorumRead() {
	e.applyReply()
	e.fixture.RequestQuorumRead()
}

func (f *fixture) interceptQuorumReads(applyReply func()) {
	f.replicator = mirror.New(mirror.Config{View: f.config.View, Retention: f.config.Retention, Environment: heartbeatEnvironment{f, applyReply}, Share: f})
}

func TestTicketOfAnUnseenRotationIsAccepted(t *testing.T) {
	started, lagging := newSmallFixture(t), newSmallFixture(t)
	started.macs.setKeys([32]byte{1}, nil)
	lagging.now = lagging.now.Add(time.Second)
	lagging.interceptQuorumReads(sync.OnceFunc(func() { lagging.rotateKeys(1) }))
	require.Nil(t, lagging.sendUpload(started.newUpload(0, 1, 1)))
}
