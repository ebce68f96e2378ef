// Package healthfile streams an Apple Health export and FHIR resources into a sample store.
// It skips what the store does not need. An unusable sample blocks the studies that may read it, and
// any other defect is an error. Both name the file and the line.
package healthfile

import (
	"archive/zip"
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/vuong-health-commons/fedfence/client/samples"
)

const (
	bufferSize = 64 << 10
	// maxElementSize bounds the memory of one XML element or FHIR resource.
	maxElementSize = 32 << 20
	zipMagic       = "PK\x03\x04"
)

var (
	errUnknownFormat = errors.New("expected an Apple Health export, or FHIR resources in JSON")
	errTooLarge      = fmt.Errorf("an element exceeds the limit of %d bytes", maxElementSize)
)

// inputFile is a file on disk or in a zip archive. Its name has slashes.
type inputFile struct {
	name string
	open func() (io.ReadCloser, error)
	// modificationTime is that of the file on disk that holds it.
	modificationTime time.Time
}

type readerPair struct{ raw, decoded *bufio.Reader }

// readerPool saves most of the time of an export that has a file for each resource.
var readerPool = sync.Pool{New: func() any {
	return &readerPair{bufio.NewReaderSize(nil, bufferSize), bufio.NewReaderSize(nil, bufferSize)}
}}

// readText passes the file's content as UTF-8, and adds the file's name to an error.
func (f inputFile) readText(ctx context.Context, read func(*bufio.Reader) error) error {
	file, err := f.open()
	if err == nil {
		defer file.Close()
		readers := readerPool.Get().(*readerPair)
		defer readerPool.Put(readers)
		readers.raw.Reset(file)
		readers.decoded.Reset(transform.NewReader(cancelableReader{ctx, readers.raw}, unicode.BOMOverride(transform.Nop)))
		err = read(readers.decoded)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.name, err)
	}
	return nil
}

type cancelableReader struct {
	ctx    context.Context
	source io.Reader
}

func (r cancelableReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.source.Read(buffer)
}

func newDiskFile(filePath string) inputFile {
	return inputFile{name: filepath.ToSlash(filePath), open: func() (io.ReadCloser, error) { return os.Open(filePath) }}
}

// readStart returns the first characters after any white space.
func (f inputFile) readStart(ctx context.Context) (start string, err error) {
	err = f.readText(ctx, func(reader *bufio.Reader) error {
		data, err := reader.Peek(bufferSize)
		if start = string(bytes.TrimSpace(data)); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	return start, err
}

// IsHealthData reports whether sourcePath is a directory, a zip archive, XML or JSON, and so not a table.
func IsHealthData(ctx context.Context, sourcePath string) (bool, error) {
	if info, err := os.Stat(sourcePath); err != nil || !info.Mode().IsRegular() {
		return err == nil && info.IsDir(), err
	}
	start, err := newDiskFile(sourcePath).readStart(ctx)
	extension := strings.ToLower(filepath.Ext(sourcePath))
	return slices.Contains([]string{".zip", ".xml", ".json", ".ndjson"}, extension) ||
		slices.ContainsFunc([]string{zipMagic, "<?xml", "<HealthData", "{"}, func(prefix string) bool { return strings.HasPrefix(start, prefix) }), err
}

// ComputeRevision returns a value that changes with the name, size or modification time of any file at sourcePath.
func ComputeRevision(sourcePath string) (string, error) {
	hash := sha256.New()
	err := walkFiles(sourcePath, func(filePath string) error {
		info, err := os.Stat(filePath)
		if err == nil {
			fmt.Fprintln(hash, filePath, info.Size(), info.ModTime().UnixNano())
		}
		return err
	})
	return fmt.Sprintf("%x", hash.Sum(nil)), err
}

// walkFiles visits sourcePath if it is a file, and otherwise the health files below it.
func walkFiles(sourcePath string, visit func(filePath string) error) error {
	if info, err := os.Stat(sourcePath); err != nil {
		return err
	} else if !info.IsDir() {
		return visit(sourcePath)
	}
	return fs.WalkDir(os.DirFS(sourcePath), ".", func(name string, entry fs.DirEntry, err error) error {
		if filePath := filepath.Join(sourcePath, name); err == nil && !entry.IsDir() && isHealthFile(filepath.ToSlash(filePath)) {
			return visit(filePath)
		}
		return err
	})
}

// isHealthFile omits hidden files, routes, and the CDA document that repeats an export's records. Apple translates the name of export.xml.
func isHealthFile(name string) bool {
	name = strings.ToLower(name)
	if strings.HasPrefix(path.Base(name), ".") || strings.HasSuffix(name, "_cda.xml") {
		return false
	}
	return slices.Contains([]string{".xml", ".json", ".ndjson", ".zip"}, path.Ext(name)) || isECGFile(name)
}

func isECGFile(name string) bool {
	return strings.HasPrefix(strings.ToLower(path.Base(name)), "ecg_") && strings.EqualFold(path.Ext(name), ".csv")
}

// importer holds the state of one Import.
type importer struct {
	ctx   context.Context
	store *samples.Store
	// endTime is the date of the Apple Health export, or zero. modificationTime is that of the latest file.
	endTime, modificationTime time.Time
	// sources has, for each needed code, what its FHIR files tell of its end.
	sources map[string]codeSource
	// defects has the latest unusable sample of each code.
	defects   map[string]defect
	birthDate string
	fhirFiles []inputFile
	// stream reads the current one of fhirFiles.
	stream    *resourceStream
	fileCount int
	archives  []io.Closer
}

// codeSource has the modification time of the newest file with a code, and the end of that code's latest sample.
type codeSource struct{ modificationTime, sampleEnd time.Time }

func (i *importer) noteSource(code string, sampleEnd, modificationTime time.Time) {
	source := i.sources[code]
	if modificationTime.After(source.modificationTime) {
		source.modificationTime = modificationTime
	}
	if sampleEnd.After(source.sampleEnd) {
		source.sampleEnd = sampleEnd
	}
	i.sources[code] = source
}

// defect is an unusable sample. locateError adds its position, which may need another pass over the file.
type defect struct {
	end         time.Time
	err         error
	locateError func(error) error
}

// noteDefect returns err only if it is a failure of the store, and not of the sample.
func (i *importer) noteDefect(code string, end time.Time, err error, locateError func(error) error) error {
	if err == nil || errors.Is(err, samples.ErrStorage) {
		return err
	}
	if known, found := i.defects[code]; i.store.NeedsSample(code, end) && (!found || end.After(known.end)) {
		i.defects[code] = defect{end, err, locateError}
	}
	return nil
}

// Import replaces the content of store with the samples at sourcePath that the mandates need. That is a zip
// archive, an XML or JSON file, or a directory of those. After an error, no study reads the store.
func Import(ctx context.Context, store *samples.Store, sourcePath string) error {
	revision, err := ComputeRevision(sourcePath)
	if err != nil {
		return err
	}
	if err := store.ClearSamples(); err != nil {
		return err
	}
	if _, err := store.ListRequests(); err != nil {
		return err
	}
	i := &importer{ctx: ctx, store: store, defects: map[string]defect{}, sources: map[string]codeSource{}}
	defer func() {
		for _, archive := range i.archives {
			archive.Close()
		}
	}()
	if err := walkFiles(sourcePath, i.importDiskFile); err != nil {
		return err
	} else if i.fileCount == 0 {
		return fmt.Errorf("%s has no XML or JSON file: %w", sourcePath, errUnknownFormat)
	}
	if err := i.importFHIR(); err != nil {
		return err
	}
	if i.endTime.IsZero() {
		// A file has no sample from after it was written.
		i.endTime = i.modificationTime
		for code, source := range i.sources {
			// A sample belongs to the date at its own offset, and so does the first incomplete day.
			if err := store.SetEndTime(code, source.modificationTime.In(source.sampleEnd.Location())); err != nil {
				return err
			}
		}
	}
	for code, d := range i.defects {
		if err := store.AddDefect(code, d.end, d.locateError(d.err).Error()); err != nil {
			return err
		}
	}
	return store.CommitSnapshot(i.endTime, revision)
}

func (i *importer) importDiskFile(filePath string) error {
	file := newDiskFile(filePath)
	info, err := os.Stat(filePath)
	if err != nil {
		return err
	}
	if file.modificationTime = info.ModTime(); file.modificationTime.After(i.modificationTime) {
		i.modificationTime = file.modificationTime
	}
	if start, err := file.readStart(i.ctx); err != nil {
		return err
	} else if !strings.HasPrefix(start, zipMagic) {
		return i.importFile(file)
	}
	archive, err := zip.OpenReader(filePath)
	if err != nil {
		return fmt.Errorf("%s has no valid index at its end, so it may be truncated: %w", filePath, err)
	}
	i.archives = append(i.archives, archive)
	for _, member := range archive.File {
		if name := strings.ReplaceAll(member.Name, `\`, "/"); isHealthFile(name) {
			if err := i.importFile(inputFile{file.name + "/" + name, member.Open, file.modificationTime}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i *importer) importFile(file inputFile) error {
	i.fileCount++
	switch start, err := file.readStart(i.ctx); {
	case err != nil:
		return err
	case strings.HasPrefix(start, "<"):
		return file.readText(i.ctx, func(reader *bufio.Reader) error { return i.readAppleExport(file.name, reader) })
	case strings.HasPrefix(start, "{"):
		i.fhirFiles = append(i.fhirFiles, file)
	case !isECGFile(file.name):
		return fmt.Errorf("%s: line 1: %w", file.name, errUnknownFormat)
	case i.store.NeedsCode(samples.ECGCode) || i.store.NeedsCode(samples.ECGClassificationCode):
		return i.importAppleECG(file)
	}
	return nil
}
