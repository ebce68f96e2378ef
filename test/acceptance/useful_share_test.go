package acceptance

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestPrivateStudyPausesIfItsUpdatesAreZeros(t *testing.T) {
	testprogram.RunInParallel(t)
	const deviceCount = 20
	e := startExchange(t, localcluster.Options{AggregatorCount: 2})
	initial, err := e.Researcher.GetModel(e.Context, e.study.GetId(), 0)
	require.NoError(t, err)
	terms, err := protocol.ParseTerms(clustertest.NewTerms(t, scope, deviceCount).GetDocument())
	require.NoError(t, err)
	// The share then has a standard error of 0.05.
	terms.Privacy = protocol.Privacy{Budget: 45e9, Charge: 15e9}
	encoded, err := client.EncodeTerms(1, terms)
	require.NoError(t, err)
	var devices sync.WaitGroup
	defer devices.Wait()
	ctx, cancel := context.WithCancel(e.Context)
	defer cancel()
	for name, update := range map[string]client.Update{"useful": {Delta: []float32{0.5}, Weight: 1}, "zeros": {}} {
		e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
			Name: name, Terms: encoded, InitialModel: initial.GetModel(), Paused: true,
			Config: &fedfencev1.RoundConfig{DurationMs: 2000, CohortSize: 40, ClipNorm: 1, ReportsClipping: true},
		})
		for range deviceCount {
			participant := e.newParticipant(update)
			devices.Go(func() { _ = participant.Run(ctx) })
		}
		e.resumeStudy()
		e.waitForVersion(1)
		progress, err := e.Auditor.GetRoundProgress(e.Context, e.study.GetId())
		require.NoError(t, err)
		require.InDelta(t, update.Weight, progress.GetStudy().GetUsefulShare().GetValue(), 0.4)
		require.Equal(t, name == "zeros", progress.GetStudy().GetState() == fedfencev1.StudyState_STUDY_STATE_PAUSED)
		require.Equal(t, name == "zeros", slices.ContainsFunc(progress.GetDiagnostics(), func(d *fedfencev1.Diagnostic) bool { return d.GetCode() == "mostly_zeros" }))
		e.resumeStudy()
		e.waitForVersion(2)
	}
}
