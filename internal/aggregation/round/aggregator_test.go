package round

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// requireShare collects and compares the reply with the sum of the expected updates, computed afresh.
func (f *fixture) requireShare(expected map[uint32]*protocol.Upload, omitted ...uint32) {
	response, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 1, Omitted: consent.MarshalBitmap(roaring.BitmapOf(omitted...))})
	require.NoError(f.t, err)
	expectedSum, actualSum := make(tensor.Sum, f.parameterCount), make(tensor.Sum, f.parameterCount)
	var expectedWeight uint64
	for _, upload := range expected {
		for i := range expectedSum {
			expectedSum[i] += int64(upload.Weight) * int64(int16(uint16(upload.Payload[2*i])|uint16(upload.Payload[2*i+1])<<8))
		}
		expectedWeight += uint64(upload.Weight)
	}
	if len(response.GetSum()) > 0 {
		require.NoError(f.t, actualSum.MergeEncoding(response.GetSum()))
	}
	contributors, err := consent.ParseBitmap(response.GetContributors())
	require.NoError(f.t, err)
	require.ElementsMatch(f.t, slices.Collect(maps.Keys(expected)), contributors.ToArray())
	require.True(f.t, slices.Equal(expectedSum, actualSum), "the sum is not that of the contributors")
	require.Equal(f.t, expectedWeight, response.GetTotalWeight())
}

func TestShareEqualsSummingAfresh(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		// With the larger size, updates span blocks that are on disk.
		f := newFixture(t, directory, rapid.SampledFrom([]int{3, 50_000}).Draw(t, "parameter_count"))
		defer f.Close()
		expected := make(map[uint32]*protocol.Upload)
		drawMandates := rapid.SliceOfDistinct(rapid.Uint32Range(0, mandateCount-1), rapid.ID)
		for _, mandate := range drawMandates.Draw(t, "uploaded") {
			expected[mandate] = f.newUpload(mandate, rapid.Uint32Range(1, maxWeight).Draw(t, "weight"),
				rapid.SliceOfN(rapid.Int16Range(-140, 140), 1, 7).Draw(t, "values")...)
			require.Nil(t, f.sendUpload(expected[mandate]))
		}
		if rapid.Bool().Draw(t, "expire") {
			f.advanceTime(durationMs * time.Millisecond)
			delete(expected, expiringMandate)
		}
		for range 3 {
			for _, mandate := range rapid.SliceOfN(rapid.Uint32Range(0, mandateCount-1), 0, 2).Draw(t, "revoked") {
				f.revokeMandate(mandate)
				delete(expected, mandate)
			}
			omitted, remaining := drawMandates.Draw(t, "omitted"), maps.Clone(expected)
			maps.DeleteFunc(remaining, func(mandate uint32, _ *protocol.Upload) bool { return slices.Contains(omitted, mandate) })
			f.requireShare(remaining, omitted...)
		}
		f.requireShare(expected)
	})
}

func TestBadUploadIsRefusedAndChangesNothing(t *testing.T) {
	type change func(*fixture, *protocol.Upload) []byte
	beforeSigning := func(modify func(*protocol.Upload)) change {
		return func(f *fixture, u *protocol.Upload) []byte { modify(u); return f.signUpload(u, f.keys[1]) }
	}
	afterSigning := func(modify func(*protocol.Upload)) change {
		return func(f *fixture, u *protocol.Upload) []byte {
			f.signUpload(u, f.keys[1])
			modify(u)
			return u.Append(nil)
		}
	}
	for name, test := range map[string]struct {
		change   change
		expected protocol.RefusalCode
	}{
		"forged signature":  {afterSigning(func(u *protocol.Upload) { u.Signature[9]++ }), protocol.CodeBadSignature},
		"altered payload":   {afterSigning(func(u *protocol.Upload) { u.Payload[0]++ }), protocol.CodeBadSignature},
		"altered weight":    {afterSigning(func(u *protocol.Upload) { u.Weight++ }), protocol.CodeBadSignature},
		"forged ticket":     {beforeSigning(func(u *protocol.Upload) { u.Ticket[0]++ }), protocol.CodeBadTicket},
		"other study":       {beforeSigning(func(u *protocol.Upload) { u.Study++ }), protocol.CodeBadTicket},
		"other round":       {beforeSigning(func(u *protocol.Upload) { u.Round++ }), protocol.CodeBadTicket},
		"other mandate":     {beforeSigning(func(u *protocol.Upload) { u.Mandate++ }), protocol.CodeBadTicket},
		"other parent":      {beforeSigning(func(u *protocol.Upload) { u.ParentModelHash[0]++ }), protocol.CodeWrongParent},
		"other terms":       {beforeSigning(func(u *protocol.Upload) { u.TermsVersion++ }), protocol.CodeWrongTerms},
		"short payload":     {beforeSigning(func(u *protocol.Upload) { u.Payload = u.Payload[2:] }), protocol.CodeWrongLength},
		"long payload":      {beforeSigning(func(u *protocol.Upload) { u.Payload = append(u.Payload, 0) }), protocol.CodeWrongLength},
		"zero weight":       {beforeSigning(func(u *protocol.Upload) { u.Weight = 0 }), protocol.CodeBadWeight},
		"weight over bound": {beforeSigning(func(u *protocol.Upload) { u.Weight = maxWeight + 1 }), protocol.CodeBadWeight},
		"norm over bound":   {beforeSigning(func(u *protocol.Upload) { u.Payload[0], u.Payload[1] = 0xff, 0x7f }), protocol.CodeNormExceeded},
		"truncated header":  {func(f *fixture, u *protocol.Upload) []byte { return f.signUpload(u, f.keys[1])[:100] }, protocol.CodeMalformed},
		"stolen ticket": {func(f *fixture, u *protocol.Upload) []byte {
			u.Key = f.keys[2].PublicKey()
			return f.signUpload(u, f.keys[2])
		}, protocol.CodeBadTicket},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSmallFixture(t)
			first, second := f.newUpload(0, 2, 5), f.newUpload(1, 3, -7)
			require.Nil(t, f.sendUpload(first))
			requireRefusal(t, test.expected, f.HandleUpload(test.change(f, f.newUpload(1, 3, 9))))
			require.Nil(t, f.sendUpload(second), "a refused upload must not use up the mandate's turn")
			f.requireShare(map[uint32]*protocol.Upload{0: first, 1: second})
		})
	}
}

func TestOnlyTheFirstUploadOfAMandateCounts(t *testing.T) {
	f := newSmallFixture(t)
	first := f.newUpload(1, 1, 5)
	require.Nil(t, f.sendUpload(first))
	require.Nil(t, f.sendUpload(first))
	requireRefusal(t, protocol.CodeConflictingUpdate, f.sendUpload(f.newUpload(1, 1, 6)))
	f.requireShare(map[uint32]*protocol.Upload{1: first})
}

func TestUploadIsRefusedOnceItCannotCount(t *testing.T) {
	for name, test := range map[string]struct {
		event    func(*fixture)
		expected protocol.RefusalCode
	}{
		"revocation": {func(f *fixture) { f.revokeMandate(expiringMandate) }, protocol.CodeNotCovered},
		"expiry":     {func(f *fixture) { f.advanceTime((durationMs/2 - consent.MaxClockOffsetMs) * time.Millisecond) }, protocol.CodeNotCovered},
		"deadline":   {func(f *fixture) { f.advanceTime(durationMs * time.Millisecond) }, protocol.CodeRoundClosed},
		"collection": {func(f *fixture) { f.requireShare(nil) }, protocol.CodeRoundClosed},
		"stale view": {func(f *fixture) { f.now = f.now.Add(view.FreshnessBound) }, protocol.CodeStaleView},
		"drain":      {func(f *fixture) { f.StartDrain(true) }, protocol.CodeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSmallFixture(t)
			upload := f.newUpload(expiringMandate, 1, 5)
			test.event(f)
			requireRefusal(t, test.expected, f.sendUpload(upload))
			_, refusal := f.sendCheckIn(f.newCheckIn(expiringMandate, f.keys[expiringMandate]))
			requireRefusal(t, test.expected, refusal)
			require.Positive(t, refusal.RetryAfterMs)
			f.requireShare(nil)
		})
	}
}

func TestEndedRoundKeepsNothingAndRefusesReplays(t *testing.T) {
	f := newSmallFixture(t)
	upload := f.newUpload(0, 1, 5)
	require.Nil(t, f.sendUpload(upload))
	require.True(t, f.HoldsUpdates())
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{f.newStudy(2)}})
	requireRefusal(t, protocol.CodeRoundClosed, f.sendUpload(upload))
	require.False(t, f.HoldsUpdates())
	_, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 1})
	require.ErrorIs(t, err, ErrRoundEnded)
}

func TestSelectedDeviceDelaysADrainUntilTheCollection(t *testing.T) {
	f := newSmallFixture(t)
	require.False(t, f.HoldsUpdates())
	f.newUpload(0, 1, 5)
	require.True(t, f.HoldsUpdates())
	f.requireShare(nil)
	require.False(t, f.HoldsUpdates())
}

func TestTokenWorksOnlyForItsKey(t *testing.T) {
	f := newSmallFixture(t)
	assignment, refusal := f.sendCheckIn(f.newCheckIn(0, f.keys[0]))
	require.Nil(t, refusal)
	_, refusal = newSmallFixture(t).sendCheckIn(newCheckInWithProof(0, f.keys[0], assignment.Token[:]))
	require.Nil(t, refusal, "at another aggregator")
	_, refusal = f.sendCheckIn(newCheckInWithProof(1, f.keys[1], assignment.Token[:]))
	requireRefusal(t, protocol.CodeBadToken, refusal)
}

func TestCheckInRevealsNoMembership(t *testing.T) {
	f := newSmallFixture(t)
	f.revokeMandate(2)
	getMessage := func(request *protocol.SessionCheckIn) string {
		_, refusal := f.sendCheckIn(request)
		require.NotNil(t, refusal)
		return refusal.Error()
	}
	// A caller's own key gets one answer for an active, a revoked and a missing mandate.
	expected := getMessage(f.newCheckIn(1, f.keys[0]))
	require.Equal(t, expected, getMessage(f.newCheckIn(2, f.keys[0])))
	require.Equal(t, expected, getMessage(f.newCheckIn(1<<31, f.keys[0])))
	// Someone else's key gets one answer whether or not the mandate names it.
	proof := make([]byte, protocol.SignatureSize)
	require.Equal(t, getMessage(newCheckInWithProof(1, f.keys[1], proof)), getMessage(newCheckInWithProof(3, f.keys[1], proof)))
}

func TestFullCohortStillAnswersItsMembers(t *testing.T) {
	f := newSmallFixture(t)
	f.cohortSize = 1
	first, _ := f.sendCheckIn(f.newCheckIn(0, f.keys[0]))
	_, refusal := f.sendCheckIn(f.newCheckIn(1, f.keys[1]))
	requireRefusal(t, protocol.CodeCohortFull, refusal)
	require.Greater(t, refusal.RetryAfterMs, int64(durationMs))
	repeated, refusal := f.sendCheckIn(f.newCheckIn(0, f.keys[0]))
	require.Nil(t, refusal)
	require.Equal(t, first, repeated)
}

func FuzzUpload(fuzzer *testing.F) {
	seed := newSmallFixture(fuzzer)
	upload := seed.newUpload(0, 1, 5)
	fuzzer.Add(seed.signUpload(upload, seed.keys[0]))
	fuzzer.Fuzz(func(t *testing.T, body []byte) {
		f := newSmallFixture(t)
		if f.HandleUpload(body) != nil {
			f.requireShare(nil)
		} else {
			f.requireShare(map[uint32]*protocol.Upload{0: upload})
		}
	})
}
