package csvfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	datedRows    = "2027-01-01,8000,1\n2027-01-02,9000,0\n2027-01-03,7000,1\n"
	numberedRows = "Day 1,8000,1\nDay 2,9000,0\nDay 3,7000,1\n"
	signedRows   = "1,811,1\n2,902,0\n3,731,1\n4,-433,0\n5,-215,0\n"
	weekdayRows  = "Mon,8123,61\nTue,9045,40\nWed,7311,52\n"
)

func TestFooterWithSumsIsRefused(t *testing.T) {
	for rows, line := range map[string]string{
		datedRows + "Total 2027,24000,2":                              "line 5",
		datedRows + "Total for 3 days,24000,2":                        "line 5",
		datedRows + "Tổng tháng 1,24000,2":                            "line 5",
		datedRows + "#VALUE!,24000,2":                                 "line 5",
		datedRows + "Summe 2027,24000,2":                              "line 5",
		datedRows + "Summe,24000,2\nMaximum,9000,1":                   "line 5",
		datedRows + "Mittel,8000,0.7\nSumme,24000,2\nMaximum,9000,1":  "line 6",
		numberedRows + "Total 2027,24000,2":                           "line 5",
		numberedRows + "2027 total,24000,2":                           "line 5",
		"Mon,8000,1\nTue,9000,0\nTotal for 2 days,17000,1":            "line 4",
		"Mon,1811,1\nTue,902,0\nWed,-433,0\nWoche,2280,1":             "line 5",
		signedRows + "Summe,1796,2":                                   "line 7",
		signedRows + "Summe 2027,1796,2":                              "line 7",
		"d1,-811,1\nd2,-902,0\nd3,731,1\nSumme,-982,2":                "line 5",
		"01,2,0\n02,4,1\n03,3,0\nSumme,9,1":                           "line 5",
		"01,2,0\n02,4,1\n03,3,0\nMaximum,4,1\nSumme,9,1":              "line 6",
		"01,150,0\n02,-150,1\n03,200,0\nSumme,200,1":                  "line 5",
		"01,2,0\n02,4,1\n03,3,0\nTotal for 3 days,9,1":                "line 5",
		"01,2,0\n02,4,1\n,6,1":                                        "line 4",
		"Mon,2,0\nTue,4,1\nWed,3,0\n,9,1":                             "line 5",
		weekdayRows + "Woche,24479,51":                                "line 5",
		weekdayRows + "Woche,24479,153\nMaximum,9045,61":              "line 5",
		"Mon,81,61\nTue,90,40\nWed,73,52\nWoche,244,153":              "line 5",
		"01,8123,1\n02,9045,0\n03,7311,1\n2027,24479,2":               "line 5",
		"Total,8123,1\nPartial,9045,0\nTotal,7311,1\nSumme,24479,2\n": "line 5",
	} {
		_, err := readCells(t, "day,age,falls\n"+rows)
		require.Regexp(t, line+": .*row of totals", err, rows)
	}
}

func TestRecordWithACoincidentalSumIsRead(t *testing.T) {
	for _, rows := range []string{
		numberedRows + "Day 4,24000,2",
		signedRows + "6,1796,2",
		"01,45,1\n02,50,1\nrefused,47,2",
		"01,45,1\nrefused,45,1",
		"Week 0,0,5\nWeek 4,100,4\nFinal,100,3",
		"Week 1,0,0\nWeek 2,0,0\nWeek 3,3,0\nFinal,3,0",
		"01,0,1\n02,1,0\nrefused,1,1",
		"01,2,0\n02,4,1\n,6,0\n04,1,1",
		"01,2,0\n02,4,1\n,5,1",
		",2,0\n02,4,1\n,6,1",
		"Mon,-999,1\nTue,1,-999\nWed,-1,-1\nThu,-999,-999",
		"walk,1811,1\nrun,902,0\nwalk,-433,0\nwalk,2280,1",
		datedRows + "unknown,24000,2",
		datedRows + ",24000,2\n2027-01-05,100,0",
		"Jan 29,100,0\nJan 30,100,0\nJan 31,100,0\nFeb 1,300,0",
		"250,100,0\n401,100,0\nV10,200,0",
		"Aspirin,100,0\nMetformin,100,0\nVitamin B12,200,0",
		"Total hip 1,100,0\nPartial hip 1,100,0\nTotal hip 2,200,0",
		"Mon,100,50\nTue,200,100\nWed,300,150\nThu,600,300",
		"Jan,412,30\nFeb,412,30\nMar,412,30\nApr,1236,90",
		"HDL,50.2,0\nLDL,120.5,0\nVLDL,30.6,0\nTotal cholesterol,201.3,0",
	} {
		_, err := readCells(t, "day,age,falls\n"+rows)
		require.NoError(t, err, rows)
	}
}

// formatWideFile returns a file of 4 weekdays. Each of columns has one number for each row.
func formatWideFile(columns ...[][4]int) string {
	lines := []string{"day,age,falls", "Mon,45,0", "Tue,45,1", "Wed,45,0", "Thu,45,0"}
	for columnIndex, column := range slices.Concat(columns...) {
		lines[0] += fmt.Sprintf(",minute_%d", columnIndex)
		for rowIndex, value := range column {
			lines[rowIndex+1] += fmt.Sprintf(",%d", value)
		}
	}
	return strings.Join(lines, "\n")
}

func TestWideRowNeedsSumsInProportionToItsOtherNumbers(t *testing.T) {
	means, largeSum, smallSum := [][4]int{{410, 420, 430, 420}}, [][4]int{{811, 902, 731, 2444}}, [][4]int{{81, 90, 73, 244}}
	for name, testCase := range map[string]struct {
		content   string
		isRefused bool
	}{
		"1 sum, 10 means":     {formatWideFile(largeSum, slices.Repeat(means, 10)), true},
		"2 sums, 20 means":    {formatWideFile(smallSum, smallSum, slices.Repeat(means, 20)), true},
		"100 sums, 400 means": {formatWideFile(slices.Repeat(smallSum, 100), slices.Repeat(means, 400)), true},
		"1 sum, 400 means":    {formatWideFile(largeSum, slices.Repeat(means, 400)), false},
		"2 sums, 400 means":   {formatWideFile(smallSum, smallSum, slices.Repeat(means, 400)), false},
	} {
		_, err := readCells(t, testCase.content)
		if testCase.isRefused {
			require.ErrorContains(t, err, "row of totals", name)
		} else {
			require.NoError(t, err, name)
		}
	}
}

func TestSumsOfAllColumnsTakeOneScan(t *testing.T) {
	scanCount, rowCount := 0, 0
	rows := func(yield func(Row) bool) {
		scanCount++
		for rowCount < 1000 && yield(Row{cells: slices.Repeat([]string{"100"}, 50)}) {
			rowCount++
		}
	}
	require.Zero(t, countLargeSums(Row{cells: slices.Repeat([]string{"300"}, 50)}, rows, 3, nil))
	require.Equal(t, 1, scanCount)
	require.Equal(t, 3, rowCount, "the scan must end when every column has exceeded its sum")
}
