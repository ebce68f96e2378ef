package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const pulseStudy = `
name: heart
title: Pulse
terms: {purpose: research, currency: USD, description: Text., privacy: none,
  samples: {columns: {pulse: {code: heart_rate, aggregate: mean, window: 7d, offset: 2d}, steps: {code: steps, aggregate: sum, window: 7d}}}}
schedule: {round_duration: 1s}
cohort_size: 1000
min_contributors: 1
clip_norm: 1
model: {architecture: linear, label: pulse, standardize: false, ranges: {steps: [0, 1000], pulse: [40, 110]}}`

// formatRecord returns a record of Apple Health from dayCount days ago.
func formatRecord(kind, unit string, dayCount, value int) string {
	at := time.Now().AddDate(0, 0, -dayCount).Format("2006-01-02 15:04:05 -0700")
	return fmt.Sprintf("<Record type=\"HKQuantityTypeIdentifier%s\" unit=%q startDate=%q endDate=%[3]q value=\"%d\"/>\n", kind, unit, at, value)
}

// The windows end on the day before the export, so the result is the same if midnight passes during the run.
func TestUploadHasOnlyTheSignedSamplesOfADayOldExport(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	clustertest.RequireOutput(t, e.Directory, "study", "create", writeTextFile(t, pulseStudy))
	var err error
	e.study, err = e.Public.FindStudy(e.Context, "heart")
	require.NoError(t, err)
	_, path := e.linkDevice()
	exportPath := writeTextFile(t, fmt.Sprintf("<HealthData><ExportDate value=%q/>", time.Now().AddDate(0, 0, -1).Format(time.RFC3339))+
		formatRecord("HeartRate", "count/min", 5, 60)+formatRecord("HeartRate", "count/min", 8, 70)+formatRecord("StepCount", "count", 4, 300)+formatRecord("StepCount", "count", 4, 0)+
		formatRecord("HeartRate", "count/min", 2, 110)+formatRecord("HeartRate", "count/min", 12, 110)+formatRecord("HeartRate", "count/min", 30, 110)+
		formatRecord("RestingHeartRate", "count/min", 5, 110)+formatRecord("StepCount", "count", 10, 500)+formatRecord("BodyMass", "?", 5, 1)+"</HealthData>")
	device := clustertest.NewCommand(t, e.Directory, "device", "run", path, "--data", exportPath)
	require.NoError(t, device.Start())
	t.Cleanup(func() { _ = device.Wait() })
	requireEstimates(e.Exchange, map[string]float64{"records": 1, "pulse: mean": 65, "steps: mean": 300}, runCompleteQuery(e.Exchange, 1, "study", "statistics"), false)

	require.NoError(t, device.Process.Signal(os.Kill))
	_, _ = device.Process.Wait()
	blocks, _ := filepath.Glob(path + ".samples/*.block")
	require.NotEmpty(t, blocks)
	next := e.enrollPatient(protocol.Ed25519)
	clustertest.RequireOutput(t, e.Directory, "device", "link", path, protocol.Pairing{Patient: next.id, KeyFingerprint: next.key.PublicKey().Fingerprint()}.FormatCode())
	require.NoFileExists(t, blocks[0], "the samples of the previous patient")
}
