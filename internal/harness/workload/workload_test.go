package workload

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func loadExample(t testing.TB, name string) (*Workload, string) {
	w, err := LoadFile(filepath.Join("../../../workloads", name))
	require.NoError(t, err)
	compact, err := json.Marshal(w)
	require.NoError(t, err)
	return w, string(compact)
}

func TestParseNamesTheInvalidInput(t *testing.T) {
	_, valid := loadExample(t, "faults.json")
	const link = `{"fraction":0.6,"round_trip_ms":1,"kilobits_per_second":64}`
	const pattern = `{"fraction":0.6,"awake_seconds":5,"mean_sleep_seconds":145}`
	for _, test := range []struct{ old, replacement, expected string }{
		{`"seed":4,`, ``, `missing key "seed"`},
		{`"seed":4,`, `"seed":4,"seed":4,`, `duplicate key "seed"`},
		{`"seed":4`, `"Seed":4`, `unknown key "Seed"`},
		{`"seed":4`, `"seed":null`, `seed is null, expected an integer`},
		{`"seed":4`, `"seed":4,`, `invalid JSON in line 1`},
		{`"cohort_size":500`, `"cohort":500`, `unknown key "study_groups[1].cohort"`},
		{`,"stagger_seconds":0.6`, ``, `missing key "study_groups[1].stagger_seconds"`},
		{`"cohort_size":500`, `"cohort_size":1.5`, `study_groups[1].cohort_size is 1.5, expected an integer`},
		{`"cohort_size":500`, `"cohort_size":0`, `study_groups[1].cohort_size is 0`},
		{`"enrolled_count":3000`, `"enrolled_count":100001`, `enrolled_count is 100001, expected 0 to 100000`},
		{`"name":"small"`, `"name":"large"`, `study_groups[1].name is "large"`},
		{`"name":"small"`, `"name":"all"`, `study_groups[1].name is "all"`},
		{`"dropout_fraction":0.3`, `"dropout_fraction":1.1`, `device_behavior.dropout_fraction is 1.1`},
		{`"action":"audit"`, `"action":"delete"`, `consent_events[4].action has the unknown value "delete"`},
		{`"target":"small"`, `"target":"tiny"`, `consent_events[2].target has the unknown value "tiny"`},
		{`"selection":"random"`, `"selection":"any"`, `selection has the unknown value "any"`},
		{`"arrival":"uniform"`, `"arrival":"burst"`, `arrival has the unknown value "burst"`},
		{`"followup_delay_seconds":0}`, `"followup_delay_seconds":2}`, `action "revoke" has no second step`},
		{`"start_seconds":135`, `"start_seconds":151`, `faults[8].start_seconds is 151`},
		{`"crash","target":"ledger:all"`, `"wipe","target":"ledger:all"`, `faults[8].action "wipe" of target "ledger:all"`},
		{`"crash","target":"ledger:majority"`, `"rollback","target":"ledger:majority"`, `"rollback" of target "ledger:majority"`},
		{`"ledger_replica_count":3`, `"ledger_replica_count":1`, `but ledger_replica_count is 1`},
		{`"availability_fraction":1`, `"availability_fraction":0`, `device_behavior.availability_fraction is 0`},
		{`"max_contributions":10000000`, `"max_contributions":0`, `study_groups[0].max_contributions is 0`},
		{`"min_cohort_fraction":0.99`, `"min_cohort_fraction":2`, `expectations.min_cohort_fraction is 2`},
		{`"links":[]`, `"links":[{"fraction":1,"round_trip_ms":1}]`, `missing key "device_behavior.links[0].kilobits_per_second"`},
		{`"links":[]`, `"links":[` + link + `,` + link + `]`, `links has fractions that sum to 1.2`},
		{`"wake_patterns":[]`, `"wake_patterns":[{"fraction":1,"awake_seconds":0,"mean_sleep_seconds":1}]`, `wake_patterns[0].awake_seconds is 0`},
		{`"wake_patterns":[]`, `"wake_patterns":[` + pattern + `,` + pattern + `]`, `wake_patterns has fractions that sum to 1.2`},
		{`"min_fair_share_fraction":0`, `"min_fair_share_fraction":2`, `expectations.min_fair_share_fraction is 2`},
		{valid, `[]`, `the top-level value is [], expected an object`},
		{valid, valid + strings.Repeat(" ", MaxFileSize), `size limit`},
	} {
		_, err := ParseJSON([]byte(strings.Replace(valid, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestOmittedKeysHaveDefaults(t *testing.T) {
	w, _ := loadExample(t, "smoke.json")
	require.Equal(t, Expectations{1, 0.99, 1000, 50, 4, 1000, 0.99, 0}, w.Expectations)
	require.Equal(t, DeviceBehavior{0.3, 0.25, 0.05, 0.02, 0.004, 1, []Link{}, []WakePattern{}}, w.DeviceBehavior)
	require.Greater(t, float64(w.StudyGroups[0].MaxContributions), maxSeconds/minRoundSeconds)
}

func TestScaleMultipliesOnlyCounts(t *testing.T) {
	w, original := loadExample(t, "smoke.json")
	scaled, err := w.ScaleCounts(0.01)
	require.NoError(t, err)
	require.Equal(t, 30, scaled.Population.PatientCount)
	require.Equal(t, StudyGroup{"sleep", 2, 5, 1, 4, 256, 1, maxContributions}, scaled.StudyGroups[1])
	require.Equal(t, 2, scaled.ConsentEvents[0].PatientCount)
	require.Equal(t, 1, scaled.ConsentEvents[1].PatientCount)

	unchanged, err := json.Marshal(w)
	require.NoError(t, err)
	require.JSONEq(t, original, string(unchanged))
	for _, factor := range []float64{0, -1, math.NaN(), math.Inf(1), 1e6} {
		_, err := w.ScaleCounts(factor)
		require.Error(t, err, "factor %v", factor)
	}
}

func TestListStudiesStaggersWithinGroups(t *testing.T) {
	w, _ := loadExample(t, "smoke.json")
	require.Equal(t, []Study{{w.StudyGroups[0], 0, 0}, {w.StudyGroups[1], 1, 0}, {w.StudyGroups[1], 2, 1}}, w.ListStudies())
}

func TestGeneratedFaultsAreValidAndReproducible(t *testing.T) {
	base, _ := loadExample(t, "faults.json")
	rapid.Check(t, func(t *rapid.T) {
		base.LedgerReplicaCount = rapid.IntRange(1, 5).Draw(t, "replica_count")
		seed := rapid.Uint64().Draw(t, "seed")
		w := base.GenerateFaults(seed)
		require.NoError(t, w.ValidateFields())
		require.NotEmpty(t, w.Faults)
		require.Equal(t, w, base.GenerateFaults(seed))
		require.NotEqual(t, w, base.GenerateFaults(seed+1))
		recovered := Seconds(0)
		for _, fault := range w.Faults {
			require.Greater(t, fault.StartSeconds, recovered)
			recovered = fault.StartSeconds + fault.DurationSeconds + w.Expectations.MaxRecoverySeconds
		}
		require.LessOrEqual(t, recovered, w.DurationSeconds)
	})
}

// FuzzParse also checks that every example file is valid.
func FuzzParse(f *testing.F) {
	entries, err := os.ReadDir("../../../workloads")
	require.NoError(f, err)
	for _, entry := range entries {
		_, compact := loadExample(f, entry.Name())
		f.Add([]byte(compact))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := ParseJSON(data)
		if err != nil {
			return
		}
		// Decoding over a parsed copy keeps the defaults of omitted keys.
		lenient, _ := ParseJSON(data)
		require.NoError(t, json.Unmarshal(data, lenient))
		require.Equal(t, lenient, w)
	})
}
