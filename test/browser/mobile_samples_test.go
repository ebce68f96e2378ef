package browser

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJavaAppTrainsOnECGSamplesAndDeletesThemAtRevocation(t *testing.T) {
	data := "21112-8,,,,1970-05-17\n"
	for i, label := range []string{"sinus_rhythm", "atrial_fibrillation"} {
		start := time.Now().AddDate(0, 0, -3-i)
		times := start.Format(time.RFC3339) + "," + start.Add(2*time.Second).Format(time.RFC3339)
		data += fmt.Sprintf("11524-6,%[1]s,mV%[2]s\n8601-7,%[1]s,,%[3]s\n8867-4,%[1]s,count/min,70\n29463-7,%[1]s,kg,60\n", times, strings.Repeat(fmt.Sprint(",", float64(i)-0.5), 32), label)
	}
	app := startJavaApp(t, 1, data)
	app.createStudy("rhythm", "Rhythm", `
terms: {purpose: research, currency: USD, description: Text., privacy: none, eligibility: [age >= 18], samples: {columns: {age: {code: birth_date, aggregate: age},
  ecg: {code: ecg, aggregate: segment, window: 30d, length: 8, rate: 8}, pulse: {code: heart_rate, aggregate: mean, window: 1d}, rhythm: {code: ecg_classification, aggregate: latest, window: 1d}}}}
schedule: {round_duration: 2s}
model: {architecture: logistic, label: rhythm, classes: [sinus_rhythm, atrial_fibrillation], standardize: false, ranges: {ecg_*: [-1000, 1000], pulse: [40, 110]}}`)
	_, patientID := app.joinStudies(t, "1")
	require.Equal(t, "11524-6 needs_history=true\n21112-8 needs_history=true\n8601-7 needs_history=true\n8867-4 needs_history=true", app.runAction("samples"))
	require.NotContains(t, app.runAction("samples"), "true")
	app.runSessionsUntilIncluded(patientID)

	listBlocks := func() []string {
		paths, _ := filepath.Glob(filepath.Join(app.stateDirectory, "*.samples", "*.block"))
		return paths
	}
	require.NotEmpty(t, listBlocks())
	app.runAction("revoke", "1")
	require.Empty(t, listBlocks())
}
