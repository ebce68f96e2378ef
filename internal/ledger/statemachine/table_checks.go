package statemachine

import (
	"errors"
	"io/fs"
	"slices"
)

// VerifyFiles checks the MANIFEST and every block of the current tables, and calls afterFile with the size of each table.
// ApplyEntry continues meanwhile, and damage does not stop the store.
func (l *Ledger) VerifyFiles(afterFile func(sizeBytes int) error) error {
	tables, err := l.listTables()
	if err != nil {
		return err
	}
	for _, table := range tables {
		if err := l.verifyLiveTable(table); err != nil {
			return err
		}
		if err := afterFile(table.sizeBytes); err != nil {
			return err
		}
	}
	// The first attempt can race with the replacement of the MANIFEST or of the store.
	if VerifyManifest(l.options.FS, l.options.Directory) == nil {
		return nil
	}
	return VerifyManifest(l.options.FS, l.options.Directory)
}

type tableFile struct {
	path      string
	sizeBytes int
}

// verifyLiveTable ignores a failure that does not repeat, or whose table has since been replaced.
func (l *Ledger) verifyLiveTable(table tableFile) error {
	if VerifyCheckpointFile(l.options.FS, table.path) == nil {
		return nil
	}
	verifyErr := VerifyCheckpointFile(l.options.FS, table.path)
	if tables, err := l.listTables(); err != nil || !slices.Contains(tables, table) {
		return err
	}
	if errors.Is(verifyErr, fs.ErrNotExist) {
		return classifyOpenError(verifyErr)
	}
	return verifyErr
}

func (l *Ledger) listTables() ([]tableFile, error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return readStore(l, func(s *store) (tables []tableFile, _ error) {
		levels, err := s.db.SSTables()
		for _, table := range slices.Concat(levels...) {
			tables = append(tables, tableFile{l.options.FS.PathJoin(l.getPath(l.storeName), table.BackingSSTNum.String()+".sst"), int(table.Size)})
		}
		return tables, err
	})
}
