package audit

import (
	"encoding/csv"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestStatementsSumToTheManifests(t *testing.T) {
	f := newFixture(t)
	export, version2Ms, version4Ms := f.writeExport(f.listLeaves()), int64(f.positions["version 2"])*stepMs, int64(f.positions["version 4"])*stepMs
	for _, test := range []struct {
		fromMs, toMs int64
		// Each element is patient/mandate: contributions, amount.
		expected []string
	}{
		{0, distantExpiryMs, []string{"0/0: 3, 18 USD", "0/6: 1, 70 VND", "1/1: 1, 5 USD", "2/2: 2, 10 USD", "2/5: 1, 8 USD", "3/3: 2, 10 USD"}},
		{0, version2Ms, []string{"0/0: 1, 5 USD", "1/1: 1, 5 USD", "2/2: 1, 5 USD", "3/3: 1, 5 USD"}},
		{version2Ms, version4Ms, []string{"0/0: 2, 13 USD", "2/2: 1, 5 USD", "2/5: 1, 8 USD", "3/3: 1, 5 USD"}},
		{version4Ms, distantExpiryMs, []string{"0/6: 1, 70 VND"}},
		{version4Ms + 1, distantExpiryMs, nil},
	} {
		fromExport, fromAudits := NewStatement(test.fromMs, test.toMs), NewStatement(test.fromMs, test.toMs)
		_, err := f.replayExport(export, ReplayOptions{Statement: fromExport})
		require.NoError(t, err)
		fromAudits.CompleteBeforeMs = int64(f.getSize()) * stepMs
		patientIndexes := make(map[string]int)
		for i, patient := range f.patients {
			patientIndexes[patient.id.String()] = i
			fromAudits.AddAudit(patient.id, panicOnError(f.ledger.GetAudit(t.Context(), patient.id, 0, 0, nil)))
		}
		fromAudits.NameStudies(f.ledger.ListStudies()...)
		require.Equal(t, fromExport, fromAudits)
		require.Equal(t, test.toMs != distantExpiryMs, fromExport.IsComplete())
		var actual []string
		for _, line := range fromExport.ListLines() {
			actual = append(actual, fmt.Sprintf("%d/%d: %d, %d %s", patientIndexes[line.PatientID], *line.MandateIndex, line.ContributionCount, line.Amount, line.Currency))
		}
		require.Equal(t, test.expected, actual)
	}
}

func TestFormulaStaysTextInCSV(t *testing.T) {
	for title, expected := range map[string]string{
		formulaTitle:          "'" + formulaTitle,
		"+1+1":                "'+1+1",
		"-2+3":                "'-2+3",
		"@SUM(A1)":            "'@SUM(A1)",
		"＝1+1":                "'＝1+1",
		"\t=1+1":              "' =1+1",
		"\r\n =1+1":           "'   =1+1",
		`a;=1+1;"=2`:          `a;'=1+1;'"=2`,
		"line\n=1+1\x1b[2J":   "line =1+1 [2J",
		`Nhịp tim, "A-B" = 1`: `Nhịp tim, "A-B" = 1`,
	} {
		var output strings.Builder
		require.NoError(t, WriteCSV(&output, []*StatementLine{{StudyID: 1, StudyName: "heart", StudyTitle: title, MandateIndex: new(uint32(2)), ContributionCount: 3, Amount: 1 << 60, Currency: "VND"}}))
		rows := panicOnError(csv.NewReader(strings.NewReader(output.String())).ReadAll())
		require.Equal(t, [][]string{{"", "1", "heart", expected, "2", "3", "1152921504606846976", "VND"}}, rows[1:])
	}
}

func TestByteOrderMarkPrecedesOnlyTextBeyondASCII(t *testing.T) {
	for title, expectedPrefix := range map[string]string{"Rối loạn nhịp tim": "\xef\xbb\xbfpatient_id,", "Arrhythmia": "patient_id,"} {
		var output strings.Builder
		require.NoError(t, WriteCSV(&output, []*StatementLine{{StudyTitle: "Sleep"}, {StudyTitle: title}}))
		require.True(t, strings.HasPrefix(output.String(), expectedPrefix), output.String())
		require.Contains(t, output.String(), title)
	}
}

func TestOpenPeriodEndsWithItsSource(t *testing.T) {
	f, statement := newFixture(t), NewStatement(0, math.MaxInt64)
	statement.CompleteBeforeMs = int64(f.positions["version 2"]) * stepMs
	statement.AddAudit(f.patients[0].id, panicOnError(f.ledger.GetAudit(t.Context(), f.patients[0].id, 0, 0, nil)))
	require.Len(t, statement.ListLines(), 1)
	require.EqualValues(t, 1, statement.ListLines()[0].ContributionCount)
}

func TestStatementWithAWithheldManifestHasOnlyTotals(t *testing.T) {
	study, terms := &fedfencev1.Study{Id: 1}, protocol.Scope{Compensation: 5, Currency: "USD"}
	statement := NewStatement(0, math.MaxInt64)
	statement.CompleteBeforeMs = 10
	statement.AddManifest(1, roaring.BitmapOf(0, 1), 1, terms)
	statement.AddTotal(study, &fedfencev1.Version{PublishTimeMs: 2, ContributorCount: 2}, terms)
	statement.AddManifest(1, roaring.BitmapOf(2), 3, protocol.Scope{Compensation: 70, Currency: "VND"})
	for range 2 {
		require.Equal(t, []*StatementLine{
			{StudyID: 1, ContributionCount: 4, Amount: 20, Currency: "USD"}, {StudyID: 1, ContributionCount: 1, Amount: 70, Currency: "VND"},
		}, statement.ListLines())
	}
}
