package csvfile

import (
	"bytes"
	"compress/gzip"
	"math"
	"os"
	"path/filepath"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// readCells returns the first two cells of every row, the header included.
func readCells(t *testing.T, content string) ([][]string, error) {
	path := filepath.Join(t.TempDir(), "data.csv")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	file, err := ReadTable(path)
	if err != nil {
		return nil, err
	}
	rows := [][]string{file.FirstRow.Cells[:min(2, len(file.FirstRow.Cells))]}
	err = file.ForEachRow(true, func(row Row) error {
		rows = append(rows, row.Cells[:2])
		return nil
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
		"trailing separator": "age,label,\n41,é\n,b,,\n",
	} {
		rows, err := readCells(t, content)
		require.NoError(t, err, name)
		require.Equal(t, [][]string{{"age", "label"}, {"41", "é"}, {"", "b"}}, rows, name)
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for content, message := range map[string]string{
		"":                               "file is empty",
		"age,label\n":                    "no data rows",
		"age,label\r\n\r\n41\r\n":        "line 3: row has 1 cells, but line 1 has 2",
		"age,label\n4,1,a\n":             "line 2: row has 3 cells",
		"age,label\n41,\xe9\n":           "line 2: cell 2 is not UTF-8",
		"age,label\n41,\"a\n":            "line 2",
		"id,age\n1,41\nTotal:,41\n":      "line 3: the last row begins with \"Total:\"",
		compressText(t, cleanText)[0:20]: "unexpected EOF",
	} {
		_, err := readCells(t, content)
		require.ErrorContains(t, err, message)
	}
}

func parseNumbers(cells ...string) (values []float64, err error) {
	var parser NumberParser
	for i, cell := range cells {
		value, err := parser.ParseCell(cell, i+1)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, parser.CheckSeparators()
}

func TestNumberParser(t *testing.T) {
	values, err := parseNumbers("1,250", "\u22120,5", "2e3", "N/A")
	require.NoError(t, err)
	require.Equal(t, []float64{1.25, -0.5, 2000}, values[:3])
	require.True(t, math.IsNaN(values[3]))

	for message, cells := range map[string][]string{
		`line 2: the comma in "1,250" may separate`: {"7", "1,250"},
		`"1.250" on line 2 has a point`:             {"0,5", "1.250"},
		`"1,234.5" is not a number`:                 {"1,234.5"},
		`"12 kg" is not a number`:                   {"12 kg"},
		`"0x1p3" is not a number`:                   {"0x1p3"},
		`"inf" is outside the range`:                {"inf"},
		`"1e39" is outside the range`:               {"1e39"},
	} {
		_, err := parseNumbers(cells...)
		require.ErrorContains(t, err, message)
	}
}

// FuzzRead checks that a file which is read at all has rectangular, non-empty rows in line order.
func FuzzRead(f *testing.F) {
	for _, seed := range []string{cleanText, "sep=;\na;b\r\n1,5;\"x\ny\"\r", "\xff\xfea\x00\t\x00b\x00", "\x1f\x8b", "a,b,\n\n1.250,NA\n"} {
		f.Add(seed, true)
	}
	path := filepath.Join(f.TempDir(), "data.csv")
	f.Fuzz(func(t *testing.T, content string, hasHeader bool) {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		file, err := ReadTable(path)
		if err != nil {
			return
		}
		numbers, previousLine := file.NewNumberParser(), 0
		err = file.ForEachRow(hasHeader, func(row Row) error {
			require.Greater(t, row.Line, previousLine)
			require.Len(t, row.Cells, len(file.FirstRow.Cells))
			require.Positive(t, countCells(row.Cells))
			for _, cell := range row.Cells {
				require.True(t, utf8.ValidString(cell))
				if value, err := numbers.ParseCell(cell, row.Line); err == nil {
					require.Equal(t, IsMissing(cell), !(math.Abs(value) <= math.MaxFloat32), "cell %q", cell)
				}
			}
			previousLine = row.Line
			return nil
		})
		if err != nil {
			require.Regexp(t, `line \d+|no data rows`, err.Error())
		}
	})
}
