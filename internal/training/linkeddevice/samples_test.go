package linkeddevice

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/internal/training/healthfile"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// testExport has imports that take importDuration on the clock of synctest.
type testExport struct {
	*HealthData
	t              *testing.T
	signed         []*protocol.Terms
	importDuration time.Duration
	importCount    int
}

func newTestExport(t *testing.T) *testExport {
	directory, e := t.TempDir(), &testExport{t: t}
	store, err := samples.OpenStore(samples.Config{
		Directory: filepath.Join(directory, "store"), Key: make([]byte, samples.KeySize),
		ListTerms: func() ([]*protocol.Terms, error) { return e.signed, nil }, GetTime: func() time.Time { return time.Now().UTC() },
	})
	require.NoError(t, err)
	e.HealthData = NewHealthData(t.Context(), store, filepath.Join(directory, "export.xml"), filepath.Join(directory, "store"), func(string) {})
	e.importSamples = func(ctx context.Context, store *samples.Store, path string) error {
		if err := store.ClearSamples(); err != nil {
			return err
		}
		e.importCount++
		time.Sleep(e.importDuration)
		return healthfile.Import(ctx, store, path)
	}
	return e
}

func (e *testExport) signTerms(windowDays int) *protocol.Terms {
	path := filepath.Join(e.t.TempDir(), "study.yaml")
	require.NoError(e.t, os.WriteFile(path, fmt.Appendf(nil, `{name: pulse, title: Pulse, schedule: {round_duration: 5s}, cohort_size: 1000,
terms: {purpose: research, currency: USD, description: Text., samples: {columns: {
  pulse: {code: heart_rate, aggregate: mean, window: %dd}, peak: {code: heart_rate, aggregate: max, window: 7d}}}},
model: {architecture: linear, label: peak, ranges: {pulse: [40, 110], peak: [40, 110]}}}`, windowDays), 0o600))
	file, err := studyfile.LoadFile(path)
	require.NoError(e.t, err)
	request, err := file.BuildCreateRequest()
	require.NoError(e.t, err)
	terms, err := protocol.ParseTerms(request.GetTerms().GetDocument())
	require.NoError(e.t, err)
	e.signed = append(e.signed, terms)
	return terms
}

// writePulse changes the export's revision if value has another length.
func (e *testExport) writePulse(value string) {
	require.NoError(e.t, os.WriteFile(e.path, fmt.Appendf(nil,
		`<HealthData><Record type="HKQuantityTypeIdentifierHeartRate" unit="count/min" startDate=%q endDate=%[1]q value="%s"/></HealthData>`,
		time.Now().UTC().AddDate(0, 0, -2).Format("2006-01-02 15:04:05 -0700"), value), 0o600))
}

func (e *testExport) requirePulse(terms *protocol.Terms, expected string, expectedDelay time.Duration) {
	startTime := time.Now()
	table, err := e.readTable(terms, true)
	require.NoError(e.t, err)
	require.Equal(e.t, []any{expected, expectedDelay}, []any{table.Rows[0][0], time.Since(startTime)})
}

func TestLongImportDoesNotDelayAStudyWithAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newTestExport(t)
		first := e.signTerms(7)
		e.writePulse("60")
		e.importDuration = time.Hour
		e.requirePulse(first, "60", time.Hour)

		second := e.signTerms(30)
		e.writePulse("100")
		_, err := e.hasEligibleRow(second, true)
		require.ErrorIs(t, err, client.ErrNotReady)
		require.ErrorContains(t, err, "is still running")
		e.requirePulse(first, "60", 0)
		_, err = e.hasEligibleRow(first, false)
		require.ErrorContains(t, err, "is still running")
		e.WaitForImport()
		e.requirePulse(first, "100", 0)
		e.requirePulse(second, "100", 0)

		e.writePulse("70.5")
		e.importDuration = time.Second
		e.requirePulse(first, "70.5", time.Second)
		require.Equal(t, 3, e.importCount)
	})
}

func TestEarlierImportIsUnusableAfterMidnightAndAfterAFailedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newTestExport(t)
		terms := e.signTerms(7)
		e.writePulse("60")
		e.requirePulse(terms, "60", 0)
		e.writePulse(`"<`)
		e.importDuration = 25 * time.Hour
		e.requirePulse(terms, "60", importWaitTimeout)
		time.Sleep(24 * time.Hour)
		_, err := e.readTable(terms, true)
		require.ErrorContains(t, err, "is still running")
		e.WaitForImport()
		e.importDuration = 0
		// The new day's requests lead to one more import.
		for range 2 {
			_, err = e.readTable(terms, true)
			require.ErrorContains(t, err, "export.xml: line 1")
			require.Equal(t, 3, e.importCount)
		}
	})
}
