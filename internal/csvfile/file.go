// Package csvfile reads CSV files as spreadsheets and people save them:
// optionally gzip-compressed, in UTF-8 or with a byte order mark, with any line
// ending, and separated by commas, semicolons or tabs. What it cannot read
// unambiguously, it reports with the line number and the cause.
package csvfile

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// MaxTextSize bounds the decompressed text, in bytes.
const MaxTextSize = 1 << 30

var (
	gzipMagic     = []byte{0x1f, 0x8b}
	separatorLine = regexp.MustCompile(`^sep=[,;\t]\n`)
	lineEndings   = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// File is the text of a CSV file that has at least one non-empty row.
type File struct {
	// FirstRow is the first non-empty row: the header, if the file has one.
	FirstRow Row

	text      string
	separator rune
}

// Row is a row with at least one non-empty cell.
type Row struct {
	// Line is the number of the row's first line, from 1.
	Line int
	// Cells are in Unicode NFC, without surrounding white space.
	Cells []string
}

// ReadTable reads the file at path. Its errors, like those of ForEachRow, leave it to the caller to name the file.
func ReadTable(path string) (*File, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	// Excel reads a first line such as "sep=;" as the separator. Its line ending stays, for the line numbers.
	text = separatorLine.ReplaceAllString(text, "\n")
	file := &File{text: text, separator: detectSeparator(text)}
	file.FirstRow, err = readRow(file.newReader())
	if errors.Is(err, io.EOF) {
		return nil, errors.New("file is empty")
	}
	if err != nil {
		return nil, err
	}
	return file, nil
}

func readText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", errors.Unwrap(err)
	}
	defer file.Close()
	buffered := bufio.NewReader(file)
	var reader io.Reader = buffered
	if prefix, _ := buffered.Peek(len(gzipMagic)); bytes.Equal(prefix, gzipMagic) {
		if reader, err = gzip.NewReader(buffered); err != nil {
			return "", err
		}
	}
	var text strings.Builder
	reader = transform.NewReader(reader, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
	if _, err := io.Copy(&text, io.LimitReader(reader, MaxTextSize+1)); err != nil {
		return "", fmt.Errorf("read file: %w", err)
	}
	if text.Len() > MaxTextSize {
		return "", fmt.Errorf("file exceeds the limit of %d bytes of text", MaxTextSize)
	}
	return norm.NFC.String(lineEndings.Replace(text.String())), nil
}

// detectSeparator returns the most frequent separator outside quotes in the
// first row. Commas lose ties, because they also occur in numbers and names.
func detectSeparator(text string) rune {
	counts, isQuoted := map[rune]int{}, false
	for _, character := range strings.TrimSpace(text) {
		if character == '"' {
			isQuoted = !isQuoted
		} else if !isQuoted {
			if character == '\n' {
				break
			}
			counts[character]++
		}
	}
	return slices.MaxFunc([]rune{';', '\t', ','}, func(a, b rune) int { return counts[a] - counts[b] })
}

func (f *File) newReader() *csv.Reader {
	reader := csv.NewReader(strings.NewReader(f.text))
	reader.Comma = f.separator
	reader.FieldsPerRecord = -1
	// Trimming would consume the tabs around an empty cell.
	reader.TrimLeadingSpace = f.separator != '\t'
	return reader
}

// readRow returns the next non-empty row, or io.EOF.
func readRow(reader *csv.Reader) (Row, error) {
	for {
		cells, err := reader.Read()
		if err != nil {
			return Row{}, err
		}
		line, _ := reader.FieldPos(0)
		for i, cell := range cells {
			if strings.ContainsRune(cell, utf8.RuneError) || strings.ContainsRune(cell, 0) {
				return Row{}, fmt.Errorf("line %d: cell %d is not UTF-8 text: save the file as CSV UTF-8", line, i+1)
			}
			cells[i] = strings.TrimSpace(cell)
		}
		if countCells(cells) > 0 {
			return Row{Line: line, Cells: cells}, nil
		}
	}
}

// countCells returns the number of cells up to the last non-empty one.
func countCells(cells []string) int {
	count := len(cells)
	for count > 0 && cells[count-1] == "" {
		count--
	}
	return count
}

// ForEachRow calls handle with each row, without FirstRow if hasHeader is true.
// Every row has as many cells as FirstRow. An error of handle is prefixed with the line number.
func (f *File) ForEachRow(hasHeader bool, handle func(Row) error) error {
	minWidth, width := len(f.FirstRow.Cells), len(f.FirstRow.Cells)
	if hasHeader {
		minWidth = countCells(f.FirstRow.Cells)
	}
	reader := f.newReader()
	var last Row
	for {
		row, err := readRow(reader)
		if errors.Is(err, io.EOF) {
			return checkLastRow(last)
		}
		if err != nil {
			return err
		}
		if hasHeader && row.Line == f.FirstRow.Line {
			continue
		}
		if len(row.Cells) < minWidth || countCells(row.Cells) > width {
			return fmt.Errorf("line %d: row has %d cells, but line %d has %d (separator %q)", row.Line, len(row.Cells), f.FirstRow.Line, minWidth, f.separator)
		}
		row.Cells = append(row.Cells, make([]string, max(0, width-len(row.Cells)))...)[:width]
		if err := handle(row); err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
		last = row
	}
}

// checkLastRow rejects a spreadsheet's row of totals, which would otherwise be read as data.
func checkLastRow(row Row) error {
	if row.Cells == nil {
		return errors.New("file has a header and no data rows")
	}
	if slices.Contains([]string{"total", "totals", "grand total", "sum"}, strings.ToLower(strings.TrimSuffix(row.Cells[0], ":"))) {
		return fmt.Errorf("line %d: the last row begins with %q: remove the row of totals", row.Line, row.Cells[0])
	}
	return nil
}

// NormalizeName returns the form in which column names compare: lower case,
// with one underscore for each run of spaces and underscores.
func NormalizeName(name string) string {
	words := strings.Fields(strings.ReplaceAll(norm.NFC.String(name), "_", " "))
	return strings.ToLower(strings.Join(words, "_"))
}
