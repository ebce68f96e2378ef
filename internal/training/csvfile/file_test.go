package csvfile

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func readTable(t *testing.T, content string) (*Table, error) {
	path := filepath.Join(t.TempDir(), "data.csv")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	file, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	return file.FindTable([]string{"age"}, nil)
}

// readCells returns the first two cells of every row, the header included.
func readCells(t *testing.T, content string) ([][]string, error) {
	table, err := readTable(t, content)
	if err != nil {
		return nil, err
	}
	if len(table.Names) < 2 {
		return nil, table.ForEachRow(func(Row) error { return nil })
	}
	rows := [][]string{table.Names[:2]}
	err = table.ForEachRow(func(row Row) error {
		first, firstErr := row.ReadCell(0)
		second, secondErr := row.ReadCell(1)
		rows = append(rows, []string{first, second})
		return errors.Join(firstErr, secondErr)
	})
	return rows, err
}

func compressText(t *testing.T, text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return buffer.String()
}

const cleanText = "age,label\n41,é\n,b\n"

func TestVariantsEqualCleanFile(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanText)
	require.NoError(t, err)
	for name, content := range map[string]string{
		"clean":              cleanText,
		"gzip":               compressText(t, cleanText),
		"byte order mark":    "\ufeff" + cleanText,
		"UTF-16":             utf16,
		"decomposed accent":  "age,label\n41,e\u0301\n,b\n",
		"mixed line endings": "age,label\r\n41,é\r,b",
		"semicolons":         "age;label\n41;é\n;b\n",
		"separator line":     "sep=;\r\nage;label\n41;é\n;b\n",
		"tabs":               "age\tlabel\n41\té\n\tb\n",
		"quotes and spaces":  "\"age\", \"label\"\n 41 , \"é\"\n\"\", b\n",
		"empty rows":         "\n,\nage,label\n  \n41,é\n\n,b\n,\n,\n",
		"vertical bars":      "age|label\n41|é\n|b\n",
		"title":              "Export; by age, 2024\nYear,2024\nage\n\nage,label,notes\n41,é,\n,b,\n",
		"padded title":       "age;\n;\nage;label\n41;é\n;b\n",
		"repeated header":    "age,label\n41,é\nage,label\n,b\n",
		"unread quotes":      "age,label,notes\n41,é,\"Mild\" pain\n,b,5'11\"\n",
		"unread open quote":  "age,label,notes\n41,é,\"Mild\n,b,none\n",
		"unread Latin-1":     "age,label,notes\n41,é,caf\xe9\n,b,\x00\n",
		"unread line break":  "age,label,notes\n41,é,\"a,\n\"\"b\"\"\"\n,b,\n",
		"trailing separator": "age,label,\n41,é,\n,b,\n",
		"header's separator": "age,label,\n41,é\n,b\n",
		"unread address":     "age,label,address\n41,é,\"1 Le Loi\nHue, ward 2, VN\"\n,b,\n",
		"title with names":   "Measures,age,label\nExported today,,\nage,label,a,b\n41,é,,\n,b,,\n",
		"unnamed notes":      "age,label,\n41,é,note\n,b,\n",
		"unread note":        "age,label,notes\n41,é,\"Dizzy\n2 tablets, morning, noon, evening\"\n,b,\n",
		"grouped header":     "age,label\nage,label,notes\n41,é,\n,b,\n",
	} {
		rows, err := readCells(t, content)
		require.NoError(t, err, name)
		require.Equal(t, [][]string{{"age", "label"}, {"41", "é"}, {"", "b"}}, rows, name)
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for content, message := range map[string]string{
		"":                                      "file is empty",
		"age,label\n":                           "no data rows",
		"age,label\r\n\r\n41\r\n":               "line 3: row has 1 cells, but line 1 has 2",
		"age,label\n4,1,a\n":                    "line 2: row has 3 cells",
		"age,label\n41,\xe9\n":                  "line 2: cell 2 is not UTF-8",
		"age,label\n41,\"a\n":                   "line 2",
		"age,label,x\n1,a,\"\n2,b,\"\n3,c,\"\n": "line 2: a quote begins a cell of several lines",
		"age,label,x\n1,a,\"\nb\"\n3,c,\"\n":    "line 4: a quote is not closed",
		",day,age,a,b,c\n0,Mon,80,1,5,x\n1,Tue,90,3,5,x\n2,Total,170,2,5,x\n": "line 4: the row begins with \"Total\"",
		"age,label\n1,a\nlabel,age\nb,2\n":                                    "line 3: row is another header",
		"age,x,label\n1,2,a\nx2,AGE,Label\n":                                  "line 3: row is another header",
		"age,b,c,d,e,f\n1,1,1,1,1,1\nb,age,c,x,y,z\n":                         "line 3: row is another header",
		"1,2\n3,age\n4,5\n":                                                   "line 1: no header names the column",
		"id,age\n1,41\nTotal:,41\n":                                           "line 3: the row begins with \"Total:\"",
		"age,label,x\n1,a,\n2,5,b,\n":                                         "line 3: row has 4 cells, but line 1 has 3",
		"age,label,\n1,a\n2,5,b\n":                                            "line 3: row has 3 cells, but line 2 has 2",
		"age,label,\n1,5,a\n2,5,b\n":                                          "line 2: every row has a value in the last column, which has no name",
		"age\n41\nage,label\n42,b\n":                                          "line 3: row has 2 cells",
		"age,label,x\n1,a,\"dizzy, tired\n2,b,2\"\n":                          "line 2: a quote begins a cell of several lines",
		"age,label\n1,a\nage,label,x\n2,b,c\n":                                "line 3: row has 3 cells",
		"age,label\n1,a\nage;label\n2;b\n":                                    "line 3: row has 1 cells",
		"age,label,x\n1,a,\"\n2,b,\"\n":                                       "line 2: a quote begins a cell of several lines",
		"age,x,y\n1,\"a,1\n2,b,1\n3,2\",1\n":                                  "line 2: a quote begins a cell of several lines",
		compressText(t, cleanText)[0:20]:                                      "unexpected EOF",
	} {
		_, err := readCells(t, content)
		require.ErrorContains(t, err, message, content)
	}
}

func TestRowOfTotalsIsRefusedAndAValueIsNot(t *testing.T) {
	for rows, isRefused := range map[string]bool{
		"01,80\nTotal,80\nkind,age\n02,70\nTotal,70\n":                  true,
		"01,80\nTotal,80\n02,70\n":                                      true,
		"Hue,80\nHue,90\nTotal,170\nVinh,70\n":                          true,
		"Hue,80\nGrand Total,80\nVinh,70\n":                             true,
		"A1,2\nTổng cộng,2\n":                                           true,
		"Lan,80\nTotal,80\n":                                            true,
		"Total,60\nPartial,70\nTotal,60\n":                              false,
		"Total,60\n":                                                    false,
		"Subtotal,70\nDistal,72\n":                                      false,
		"Total,70\n,72\n":                                               false,
		"Vu,101\nSum,102\n":                                             false,
		"Mon,80\nTotal (1 day),80\nTue,1\n":                             true,
		"Total,250\nPartial,100\nPartial,200\nTotal,300\nPartial,150\n": false,
		"May,400\nMay,500\nTotal,900\nJune,500\nTotal,500\n":            true,
		"May,4\nMay,5\nTotal,9\nJune,0\nJune,1\nTotal,1\n":              true,
		"Vu,Lan\nSum,Mei\n":                                             false,
	} {
		for _, indent := range []string{"", ","} {
			_, err := readCells(t, indent+strings.ReplaceAll("kind,age\n"+rows, "\n", "\n"+indent))
			require.Equal(t, isRefused, err != nil && strings.Contains(err.Error(), "row of totals"), "%q: %v", rows, err)
		}
	}
}

func TestEligibilityIsNotReadBelowAnotherHeader(t *testing.T) {
	terms := &protocol.Terms{Criteria: []protocol.Criterion{{Column: "age", Operator: ">=", Value: "65"}}}
	for _, header := range []string{"weight,age,falls", "pulse,weight,falls"} {
		path := filepath.Join(t.TempDir(), "data.csv")
		require.NoError(t, os.WriteFile(path, []byte("age,weight,falls\n30,70,0\n"+header+"\n70,30,1\n"), 0o600))
		_, err := HasEligibleRow(path, terms)
		require.ErrorContains(t, err, "line 3: row is another header", header)
	}
}

func TestRowOfCategoriesMayHaveColumnNamesAsValues(t *testing.T) {
	_, err := readCells(t, "age,diabetes,stroke,mother,father\nold,yes,no,diabetes,stroke\n")
	require.NoError(t, err)
}

// FuzzScanner checks that the scanner agrees with encoding/csv on all text that the latter accepts.
func FuzzScanner(f *testing.F) {
	for _, seed := range []string{cleanText, "a,\"b\n\"\"c\"\"\",\n\n\"\",\"\"\"\"", " \"a\", b"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		text = lineEndings.Replace(text)
		reader := csv.NewReader(strings.NewReader(text))
		reader.FieldsPerRecord = -1
		records, _ := reader.ReadAll()
		scanner := newScanner(text, ',')
		for _, expected := range records {
			for i, cell := range expected {
				expected[i] = strings.TrimSpace(cell)
			}
			if slices.Max(expected) != "" {
				row, _ := scanner.scanRow()
				require.Equal(t, expected, row.cells)
			}
		}
	})
}

// FuzzRead checks that a file which is read at all has rectangular, non-empty rows in line order.
func FuzzRead(f *testing.F) {
	for _, seed := range []string{cleanText, "sep=;\nage;b\r\n1,5;\"x\ny\"\r", "\xff\xfea\x00\t\x00b\x00", "\x1f\x8b", "T\nage,b,\n\n1.250,NA\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, content string) {
		table, err := readTable(t, content)
		if err != nil {
			return
		}
		previousLine := 0
		err = table.ForEachRow(func(row Row) error {
			require.Greater(t, row.Line, previousLine)
			require.Positive(t, countCells(row.cells))
			for i := range table.Names {
				cell, _ := row.ReadCell(i)
				require.True(t, utf8.ValidString(cell))
			}
			previousLine = row.Line
			return nil
		})
		if err != nil {
			require.Regexp(t, `line \d+|no data rows`, err.Error())
		}
	})
}

func TestSumsAreRefusedWithAnyLabelAndLayout(t *testing.T) {
	const days, doses = "01,8000,1\n02,9000,0\n03,7000,1\n", "Mon,100,0\nTue,100,0\nWed,100,1\n"
	for rows, line := range map[string]string{
		days + ",24000,2": "line 5", days + "Summary,24000,2": "line 5", days + "January Total,24000,2": "line 5",
		"40,80,1\n50,90,0\n60,70,1\n150,240,2":                    "line 5",
		strings.Repeat(doses+"Total,300,1\nAverage,100,0.3\n", 2): "line 5",
		strings.Repeat(doses+"Average,100,0.3\nTotal,300,1\n", 2): "line 6",
		strings.Repeat("Total,300,1\n"+doses, 2):                  "line 2",
		days + "04,24000,2":                                       "", days + "NA,24000,2": "", days + ",6000,2": "", doses + "Thu,300,1": "",
		"50,1,0\n60,1,1\n70,1,0\n,3,1": "line 5", "1,1,0\n1,1,0\n1,1,1\n3,3,1": "", "50,100,0\n60,100,0\n,200,0": "line 4",
		"Total,2,5\nPartial,1,0\nPartial,1,1": "",
	} {
		if _, err := readCells(t, "day,age,falls\n"+rows); line == "" {
			require.NoError(t, err, rows)
		} else {
			require.Regexp(t, line+": .*row of totals", err, rows)
		}
	}
}

func TestTitleWithANumberIsSkippedUnlessItMayBeARecord(t *testing.T) {
	for title, isTitle := range map[string]bool{
		"Name,Sport,Calories\nAn,RUNNING,310\n": true, "Year,2027\n\n": true,
		"40,a\n\n": false, "40,a,b\n": false, "name,years\nAn,40\n": false, "An,a,40\nLan,b,50\n\n": false,
	} {
		if rows, err := readCells(t, title+cleanText); isTitle {
			require.NoError(t, err, title)
			require.Len(t, rows, 3)
		} else {
			require.Regexp(t, `line \d: .* a title or a record`, err, title)
		}
	}
}
