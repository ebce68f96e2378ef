package linkeddevice

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/training/healthfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// importRetryInterval is the time after which an unchanged export is read again after an error.
const importRetryInterval = 15 * time.Minute

// importMemoryLimit is the runtime's soft limit during an import, in bytes. It keeps the process below 100 MB: see journal/decisions/samples.md.
const importMemoryLimit = 32 << 20

// importWaitTimeout is the time from the start of an import after which the studies continue on the previous one.
const importWaitTimeout = 5 * time.Second

// HealthData keeps a sample store equal to the needed part of an export.
type HealthData struct {
	ctx            context.Context
	store          *samples.Store
	path, lockPath string
	report         func(message string)
	importSamples  func(context.Context, *samples.Store, string) error

	mutex sync.Mutex
	// latestImport is nil before the first.
	latestImport *sampleImport
}

// sampleImport runs in its own goroutine, so that it does not delay the device's check-ins.
type sampleImport struct {
	// input is the export's revision and the store's requests.
	input     string
	startTime time.Time
	done      chan struct{}
	// HealthData.mutex guards these. previousTables are those of the store before the import, until it ends.
	err            error
	endTime        time.Time
	previousTables []signedTable
}

type signedTable struct {
	terms *protocol.Terms
	table *samples.Table
}

func (i *sampleImport) isRunning() bool { return i != nil && i.endTime.IsZero() }

// NewHealthData takes a path for healthfile.Import. Processes that share store must share lockPath. The end of ctx cancels an import.
func NewHealthData(ctx context.Context, store *samples.Store, path, lockPath string, report func(message string)) *HealthData {
	return &HealthData{ctx: ctx, store: store, path: path, lockPath: lockPath, report: report, importSamples: healthfile.Import}
}

// WaitForImport returns when no import is running. Otherwise one that outlasts each session would never finish.
func (h *HealthData) WaitForImport() {
	h.mutex.Lock()
	latest := h.latestImport
	h.mutex.Unlock()
	if latest != nil {
		<-latest.done
	}
}

// readTable first imports the export, if that has changed or a mandate needs more of it.
// During a long import it returns the previous table if acceptsPrevious is set, and otherwise an error.
func (h *HealthData) readTable(terms *protocol.Terms, acceptsPrevious bool) (*samples.Table, error) {
	if !terms.HasSamples() {
		return nil, fmt.Errorf("the terms define no samples, so the study needs a CSV file instead of %s", h.path)
	}
	for mayImport := true; ; mayImport = false {
		table, running, previousTables, err := h.readOrImport(terms, mayImport)
		if running == nil {
			return table, err
		}
		// Without any previous table, no study could check in meanwhile.
		var timeout <-chan time.Time
		if len(previousTables) > 0 {
			timeout = time.After(running.startTime.Add(importWaitTimeout).Sub(h.store.GetTime()))
		}
		select {
		case <-running.done:
		case <-timeout:
			index := slices.IndexFunc(previousTables, func(previous signedTable) bool { return reflect.DeepEqual(previous.terms, terms) })
			// The signed windows move at midnight.
			if index < 0 || !acceptsPrevious || running.startTime.YearDay() != h.store.GetTime().YearDay() {
				return nil, fmt.Errorf("the import of %s is still running", h.path)
			}
			return previousTables[index].table, nil
		}
	}
}

// readOrImport returns either the store's table, or the running import with its previous tables.
func (h *HealthData) readOrImport(terms *protocol.Terms, mayImport bool) (*samples.Table, *sampleImport, []signedTable, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	latest := h.latestImport
	if latest.isRunning() {
		return nil, latest, latest.previousTables, nil
	}
	unlock, err := jsonfile.LockPath(h.ctx, h.lockPath)
	if err != nil {
		return nil, nil, nil, err
	}
	input, err := h.findUnimportedInput()
	switch {
	case err != nil || input == "":
	// A damaged export is not read again in every round.
	case latest != nil && latest.err != nil && (!mayImport || input == latest.input && time.Since(latest.endTime) < importRetryInterval):
		err = latest.err
	case mayImport:
		h.startImport(input, terms, unlock)
		return nil, h.latestImport, h.latestImport.previousTables, nil
	}
	defer unlock()
	if err != nil {
		return nil, nil, nil, err
	}
	table, err := h.store.ReadTable(terms)
	return table, nil, nil, err
}

// findUnimportedInput returns "" if the store is up to date.
func (h *HealthData) findUnimportedInput() (string, error) {
	revision, revisionErr := healthfile.ComputeRevision(h.path)
	storedRevision, storedErr := h.store.GetRevision()
	requests, err := h.store.ListRequests()
	if err := errors.Join(revisionErr, storedErr, err); err != nil {
		return "", err
	}
	if revision == storedRevision && !slices.ContainsFunc(requests, func(request samples.Request) bool { return request.NeedsHistory }) {
		return "", nil
	}
	input := revision
	for _, request := range requests {
		input += fmt.Sprint(request.Code, request.Start)
	}
	return input, nil
}

// startImport requires mutex, and calls unlock at the end of the import.
func (h *HealthData) startImport(input string, terms *protocol.Terms, unlock func()) {
	started := &sampleImport{input: input, startTime: h.store.GetTime(), done: make(chan struct{})}
	signed, _ := h.store.ListTerms() // The import reports the error.
	if !slices.ContainsFunc(signed, func(other *protocol.Terms) bool { return reflect.DeepEqual(other, terms) }) {
		signed = append(signed, terms)
	}
	for _, terms := range signed {
		if table, err := h.store.ReadTable(terms); err == nil {
			started.previousTables = append(started.previousTables, signedTable{terms, table})
		}
	}
	h.latestImport = started
	go func() {
		defer close(started.done)
		previousLimit := debug.SetMemoryLimit(importMemoryLimit)
		err := h.importSamples(h.ctx, h.store, h.path)
		debug.SetMemoryLimit(previousLimit)
		if unlock(); err == nil {
			h.report(fmt.Sprintf("Imported the signed samples of %s in %s.", h.path, h.store.GetTime().Sub(started.startTime).Round(time.Millisecond)))
		}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		started.err, started.endTime, started.previousTables = err, time.Now(), nil
	}()
}

func (h *HealthData) hasEligibleRow(terms *protocol.Terms, acceptsPrevious bool) (hasRow bool, err error) {
	table, err := h.readTable(terms, acceptsPrevious)
	if err != nil {
		return false, fmt.Errorf("%w: %w", client.ErrNotReady, err)
	}
	matcher := protocol.NewMatcher(terms.Criteria, cells.DecimalPoint)
	for _, row := range table.Rows {
		isEligible, err := matcher.MatchesRecord(func(i int) (string, error) { return row[slices.Index(table.Columns, terms.Criteria[i].Column)], nil })
		if err != nil {
			return false, err
		}
		hasRow = hasRow || isEligible
	}
	return hasRow, nil
}
