// Package csvfile reads CSV files as spreadsheets and people save them:
// optionally gzip-compressed, in UTF-8 or with a byte order mark, with any line
// ending, with a title above the header, and separated by commas, semicolons,
// tabs or vertical bars. What it cannot read unambiguously, it reports with the
// line number and the cause.
package csvfile

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

const (
	// MaxTextSize bounds the decompressed text, in bytes.
	MaxTextSize = 1 << 30
	// maxTitleRowCount bounds the non-empty rows above the header.
	maxTitleRowCount = 100
	// separators are in order of precedence. Commas are last, because they also occur in numbers and names.
	separators = ";\t|,"
)

var (
	gzipMagic     = []byte{0x1f, 0x8b}
	separatorLine = regexp.MustCompile(`^sep=[` + separators + `]\n`)
	lineEndings   = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// File is the text of a CSV file.
type File struct{ text string }

// ReadFile reads the file at path. The errors of this package leave it to the caller to name the file.
func ReadFile(path string) (*File, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	// Excel reads a first line such as "sep=;" as the separator. Its line ending stays, for the line numbers.
	file := &File{text: separatorLine.ReplaceAllString(text, "\n")}
	if row, _ := file.splitFirstRow(); row.cells == nil {
		return nil, errors.New("file is empty")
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
	// Each of several concatenated files may begin with a byte order mark.
	return norm.NFC.String(strings.ReplaceAll(lineEndings.Replace(text.String()), "\n\uFEFF", "\n")), nil
}

// splitFirstRow returns the first non-empty row, split by the separator that gives it the most cells.
func (f *File) splitFirstRow() (widest Row, separator byte) {
	for _, candidate := range []byte(separators) {
		if row, _ := newScanner(f.text, candidate).scanRow(); len(row.cells) > len(widest.cells) {
			widest, separator = row, candidate
		}
	}
	return widest, separator
}

// FindTable returns the table whose header has the most of expectedNames, which
// must not be empty. A file without a header must have the columns of
// columnOrder, and is an error if columnOrder is empty.
func (f *File) FindTable(expectedNames, columnOrder []string) (*Table, error) {
	table, err := f.locateTable(expectedNames, columnOrder)
	if err == nil {
		f.readTitles(table)
	}
	return table, err
}

func (f *File) locateTable(expectedNames, columnOrder []string) (*Table, error) {
	table, matchCount := f.findHeader(expectedNames)
	// A data row can hold one name as a value, such as the class "stroke" of the column "stroke".
	if matchCount > 1 || matchCount == 1 && (len(table.Names) != len(columnOrder) || !slices.ContainsFunc(table.Names, cells.IsNumber)) {
		return table, nil
	}
	row, separator := f.splitFirstRow()
	if len(row.cells) != len(columnOrder) {
		if table, err := f.findHeaderBelowNumbers(expectedNames); table != nil || err != nil {
			return table, err
		}
	}
	switch {
	case !slices.ContainsFunc(row.cells, cells.IsNumber):
		return nil, &cells.MissingColumnError{Column: expectedNames[0], Err: fmt.Errorf("line %d: no header names the column %q: the first row is %.40q%s",
			row.Line, expectedNames[0], row.cells[:min(len(row.cells), 20)], describeEncoding(row.cells))}
	case len(columnOrder) == 0:
		return nil, fmt.Errorf("line %d: no header names the column %q: add a header row", row.Line, expectedNames[0])
	case len(row.cells) != len(columnOrder):
		return nil, fmt.Errorf("line %d: no header names the column %q, and the row has %d cells where a file without a header has %d",
			row.Line, expectedNames[0], len(row.cells), len(columnOrder))
	}
	return &Table{Names: columnOrder, firstLine: row.Line, body: *newScanner(f.text, separator)}, nil
}
