package browser

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPatientReadsSamplesInWordsAndTrainsOnAnExport(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e, dataPath, at := startExchange(t, 1), filepath.Join(t.TempDir(), "export.xml"), time.Now().AddDate(0, 0, -3).Format("2006-01-02 15:04:05 -0700")
		require.NoError(t, os.WriteFile(dataPath, fmt.Appendf(nil, `<HealthData><Me HKCharacteristicTypeIdentifierDateOfBirth="1970-05-17"/>
<Record type="HKQuantityTypeIdentifierRestingHeartRate" unit="count/min" startDate=%q endDate=%[1]q value="61"/></HealthData>`, at), 0o600))
		e.createStudy("pulse", "Pulse by age", `
terms: {purpose: research, currency: USD, description: Text., privacy: none, eligibility: [born < 1990-01-01], samples: {columns: {born: {code: birth_date},
  age: {code: birth_date, aggregate: age}, pulse: {code: 40443-4, aggregate: mean, window: 30d}, pulses: {code: 40443-4, aggregate: count, window: 30d}, platelets: {code: 777-3, unit: 10*3/uL, aggregate: latest, window: 90d, offset: 1d}}}}
schedule: {round_duration: 2s, version_limit: 1}
model: {architecture: linear, label: pulse, standardize: false, ranges: {age: [18, 100], platelets: [100, 500], pulses: [0, 30], pulse: [40, 110]}}`)
		e.startPortal()
		p, devicePath := e.enrollAndGrant(e.invitePatient())
		p.requireDialog("#review-1", `Your age, from your date of birth.*Your average resting heart rate in the last 30 days.*end up to 7 days earlier.*older than 98 days.*born before January 1, 1990`)
		p.requireDialog("#review-1", `medical code 777-3 in the 90 days before the last 1 day`)
		device := e.startProcess("device", "run", devicePath, "--data", dataPath, "--sync-interval", "200ms")
		p.refreshUntil("#study-1", "Training finished")
		p.pressButtons("#language")
		p.requireDialog("#review-1", `Mức trung bình của nhịp tim lúc nghỉ trong 30 ngày vừa qua.*born trước ngày 1 tháng 1, 1990`)

		device.stopProcess()
		blocks, _ := filepath.Glob(devicePath + ".samples/*.block")
		require.NotEmpty(t, blocks)
		callLedger[any](e, "device", "revoke", devicePath, "--all")
		require.NoFileExists(t, blocks[0])
	})
}
