package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newPhoneInSampleStudy(t *testing.T) *testPhone {
	p, terms := newTestPhone(t), newPrivateTerms()
	terms.Fields[0].Columns, terms.Criteria = []string{"pulse"}, []protocol.Criterion{{Column: "pulse", Operator: ">", Value: "100"}}
	for _, name := range []string{"label", "pulse"} {
		terms.Columns = append(terms.Columns, cells.Column{Name: name, Type: cells.TypeNumber, Unit: "/min"})
		terms.Samples.Sources = append(terms.Samples.Sources, protocol.SampleSource{Column: name, Code: "8867-4", Aggregate: protocol.AggregateMean, WindowDays: 7})
	}
	terms.Samples.RowCount, terms.Samples.StepDays = 1, 1
	request := newGrantRequest(p.deviceKey)
	request.Study, request.Terms.Document = 1, p.mock.setRoundTerms(t, terms)
	_, err := p.portal.Grant(t.Context(), request)
	require.NoError(t, err)
	return p
}

func TestDeviceWithoutASampleStoreReportsUnavailableData(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{"DATA_UNAVAILABLE/"}, newPhoneInSampleStudy(t).collectReports(time.Hour, nil))
}

// Such a device makes no check-in, so no refusal would tell it of a revocation in the portal.
func TestIneligibleDeviceDeletesItsSamples(t *testing.T) {
	t.Parallel()
	for _, isEligible := range []bool{true, false} {
		linked, participant := newPhoneInSampleStudy(t).startProcess(trainConstant)
		directory, at := t.TempDir(), time.Now().AddDate(0, 0, -3)
		store, err := linked.Patient.OpenSampleStore(samples.Config{Directory: directory, Key: make([]byte, samples.KeySize)})
		require.NoError(t, err)
		_, err = linked.SyncMandates(t.Context())
		require.NoError(t, err)
		_, err = store.ListRequests()
		require.NoError(t, err)
		require.NoError(t, store.AddSample("8867-4", at, at, 60, "/min"))
		require.NoError(t, store.CommitSamples())
		participant.IsEligible = func(*protocol.Terms) (bool, error) { return isEligible, nil }
		_, err = participant.RunSession(t.Context())
		require.NoError(t, err)
		blocks, _ := filepath.Glob(filepath.Join(directory, "*.block"))
		requests, err := store.ListRequests()
		require.NoError(t, err)
		require.Equal(t, []bool{isEligible, isEligible}, []bool{len(blocks) > 0, len(requests) > 0})
	}
}
