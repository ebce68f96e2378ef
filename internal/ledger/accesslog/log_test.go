package accesslog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func newEntry(timeMs int64) *fedfencev1.Access {
	return &fedfencev1.Access{TimeMs: timeMs, Reader: "patient", Resource: "audit", PatientId: fmt.Sprintf("%032x", timeMs)}
}

// readTimes returns the times of all pages' entries, and the sums of their other fields.
func readTimes(t testing.TB, log *Log, request *fedfencev1.ListAccessesRequest) (times []int64, retainedFromMs int64, damagedCount uint32) {
	for isFirst := true; isFirst || len(request.PageToken) > 0; isFirst = false {
		page, err := log.ReadPage(request)
		require.NoError(t, err)
		for _, entry := range page.Accesses {
			times = append(times, entry.TimeMs)
		}
		request.PageToken, retainedFromMs, damagedCount = page.NextPageToken, retainedFromMs+page.RetainedFromMs, damagedCount+page.DamagedLineCount
	}
	return times, retainedFromMs, damagedCount
}

func TestSizeLimitDeletesTheOldestEntriesAndSaysSo(t *testing.T) {
	const maxBytes, entryCount = 128 << 10, 1500
	log := New(t.TempDir(), maxBytes)
	for timeMs := range int64(entryCount) {
		require.NoError(t, log.AppendEntry(newEntry(timeMs)))
	}
	require.NoError(t, log.Close())
	paths, err := filepath.Glob(filepath.Join(log.directory, "*"))
	require.NoError(t, err)
	var sizeBytes int64
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		sizeBytes += info.Size()
	}
	require.InEpsilon(t, maxBytes, sizeBytes, 0.04)
	times, retainedFromMs, _ := readTimes(t, log, new(fedfencev1.ListAccessesRequest))
	require.IsIncreasing(t, times)
	require.Len(t, times, entryCount-int(retainedFromMs))
}

func TestPagesHaveEachEntryOfConcurrentWritersOnce(t *testing.T) {
	const writerCount, entryCount = 4, 30_000
	log := New(t.TempDir(), 1<<30)
	defer log.Close()
	var group errgroup.Group
	for first := range int64(writerCount) {
		group.Go(func() (err error) {
			for timeMs := first; timeMs < entryCount && err == nil; timeMs += writerCount {
				err = errors.Join(log.AppendEntry(newEntry(timeMs)), log.WriteEntries())
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	times, _, _ := readTimes(t, log, new(fedfencev1.ListAccessesRequest))
	require.Len(t, times, entryCount)
	require.IsIncreasing(t, slices.Sorted(slices.Values(times)))
	times, _, _ = readTimes(t, log, &fedfencev1.ListAccessesRequest{FromMs: 5, ToMs: 7})
	require.ElementsMatch(t, []int64{5, 6}, times)
}

func TestLineThatACrashCutShortDamagesNoOther(t *testing.T) {
	log := New(t.TempDir(), 1<<20)
	require.NoError(t, os.WriteFile(log.getPath(1), []byte(`{"time_ms":"1"}`+"\n"+`{"time_ms":"2`), 0o600))
	require.NoError(t, errors.Join(log.AppendEntry(newEntry(3)), log.Close()))
	times, _, damagedCount := readTimes(t, log, new(fedfencev1.ListAccessesRequest))
	require.Equal(t, []int64{1, 3}, times)
	require.EqualValues(t, 1, damagedCount)
	_, err := log.ReadPage(&fedfencev1.ListAccessesRequest{PageToken: []byte{1}})
	require.ErrorIs(t, err, ErrInvalidPageToken)
}

func TestFiltersRevealNothingOfAPatientID(t *testing.T) {
	log := New(t.TempDir(), 1<<20)
	require.NoError(t, os.WriteFile(log.getPath(1), []byte(`{"patient_id":"abc1"}`+"\n"+`{"patient_id":"abc1`+"\n"), 0o600))
	insideLine, err := binary.Append(nil, binary.BigEndian, cursor{FileNumber: 1, Offset: 1})
	require.NoError(t, err)
	for _, token := range [][]byte{nil, insideLine} {
		countDamagedLines := func(reader, resource string) uint32 {
			_, _, count := readTimes(t, log, &fedfencev1.ListAccessesRequest{PageToken: token, Reader: reader, Resource: resource})
			return count
		}
		require.Equal(t, countDamagedLines("abc2", ""), countDamagedLines("abc1", ""))
		require.Equal(t, countDamagedLines("", "abc2"), countDamagedLines("", "abc1"))
	}
}

func BenchmarkAppendEntry(b *testing.B) {
	for name, entriesPerWrite := range map[string]int{"patient": 5000, "staff": 1} {
		b.Run(name, func(b *testing.B) {
			log, entry := New(b.TempDir(), 256<<20), newEntry(1_800_000_000_000)
			defer log.Close()
			for i := 0; b.Loop(); i++ {
				err := log.AppendEntry(entry)
				if i%entriesPerWrite == 0 {
					err = errors.Join(err, log.WriteEntries())
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestReaderCannotDisplaceTheEntriesOfAnother(t *testing.T) {
	const maxBytes, earlyCount, floodCount = 128 << 10, 20, 1500
	log := NewShared(t.TempDir(), maxBytes)
	for timeMs := range int64(earlyCount + floodCount) {
		entry := newEntry(timeMs)
		if entry.Reader = "auditor/second"; timeMs < earlyCount {
			entry.Reader = "auditor/first"
		}
		require.NoError(t, log.AppendEntry(entry))
	}
	require.NoError(t, log.Close())
	times, retainedFromMs, damagedCount := readTimes(t, log, &fedfencev1.ListAccessesRequest{Reader: "auditor/first"})
	require.Len(t, times, earlyCount)
	require.Greater(t, retainedFromMs, int64(earlyCount))
	require.Zero(t, damagedCount)

	// A crash may follow the retained file, and precede the deletion.
	number, err := log.findRetainedNumber()
	require.NoError(t, err)
	retained, err := os.ReadFile(log.getRetainedPath(number))
	require.NoError(t, err)
	require.LessOrEqual(t, len(retained), maxBytes/8)
	require.NoError(t, os.WriteFile(log.getPath(number), retained, 0o600))
	times, _, _ = readTimes(t, log, new(fedfencev1.ListAccessesRequest))
	require.IsIncreasing(t, times)
	require.NoError(t, log.deleteFile(number))
	laterTimes, _, _ := readTimes(t, log, new(fedfencev1.ListAccessesRequest))
	require.Equal(t, times, laterTimes)
}

func TestRetainedFileSpansSeveralPages(t *testing.T) {
	const entryCount = 30_000
	log := NewShared(t.TempDir(), 1<<30)
	log.maxFileBytes = pageBytes * 5 / 4
	for timeMs := range int64(entryCount) {
		require.NoError(t, log.AppendEntry(newEntry(timeMs)))
	}
	require.NoError(t, log.Close())
	require.NoError(t, log.deleteFile(1))
	times, _, _ := readTimes(t, log, new(fedfencev1.ListAccessesRequest))
	require.Len(t, times, entryCount)
	require.IsIncreasing(t, times)
}

func appendEntries(t *testing.T, log *Log, firstTimeMs, entryCount int64) {
	for index := range entryCount {
		require.NoError(t, log.AppendEntry(newEntry(firstTimeMs+index)))
	}
	require.NoError(t, log.Close())
}

func TestRotationBetweenPagesSkipsAndRepeatsNoEntry(t *testing.T) {
	const entryCount = 60_000
	// The cursor is in a numbered file, in the retained file, or at its end.
	for _, test := range []struct{ deletedCount, pageCount uint64 }{{0, 1}, {1, 1}, {1, 2}} {
		log := NewShared(t.TempDir(), 1<<30)
		log.maxFileBytes = pageBytes * 5 / 4
		appendEntries(t, log, 0, entryCount)
		for index := range test.deletedCount {
			require.NoError(t, log.deleteFile(index+1))
		}
		request, earlierCount := new(fedfencev1.ListAccessesRequest), 0
		for range test.pageCount {
			page, err := log.ReadPage(request)
			require.NoError(t, err)
			request.PageToken, earlierCount = page.GetNextPageToken(), earlierCount+len(page.GetAccesses())
		}
		require.NoError(t, log.deleteFile(test.deletedCount+1))
		times, retainedFromMs, damagedCount := readTimes(t, log, request)
		require.Equal(t, entryCount-earlierCount, len(times), test)
		require.EqualValues(t, earlierCount, times[0], test)
		require.IsIncreasing(t, times)
		require.Positive(t, retainedFromMs)
		require.Zero(t, damagedCount)
	}
}

func TestRemovalOfTheNumberedFilesHidesNoOtherEntry(t *testing.T) {
	const maxBytes, entryCount = 128 << 10, 1500
	log := NewShared(t.TempDir(), maxBytes)
	appendEntries(t, log, 0, entryCount)
	numbers, err := log.ListFileNumbers()
	require.NoError(t, err)
	for _, number := range numbers {
		require.NoError(t, os.Remove(log.getPath(number)))
	}
	retainedTimes, _, _ := readTimes(t, log, new(fedfencev1.ListAccessesRequest))
	require.NotEmpty(t, retainedTimes)
	appendEntries(t, NewShared(log.directory, maxBytes), entryCount, 1)
	times, _, _ := readTimes(t, log, new(fedfencev1.ListAccessesRequest))
	require.Equal(t, append(retainedTimes, entryCount), times)
}

func TestKnownBugReaderDisplacesTheirOwnEntries(t *testing.T) {
	log := NewShared(t.TempDir(), 128<<10)
	appendEntries(t, log, 0, 2000)
	times, _, _ := readTimes(t, log, new(fedfencev1.ListAccessesRequest))
	require.Positive(t, times[0], "if the first entry is now retained, update staff-displace-access-log.md")
}
