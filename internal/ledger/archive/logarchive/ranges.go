package logarchive

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	packDirectory = "records"
	tailDirectory = "tail"
)

// Range is an object with the records at the positions First through Last, or with such bytes of a file, counted from 1.
type Range struct {
	Name        string
	First, Last uint64
}

// formatRange begins with last, so that a listing can skip the ranges that end before a position.
func formatRange(first, last uint64) string { return fmt.Sprintf("%020d-%020d", last, first) }

func formatTreeHash(hash tlog.Hash) string { return "-" + hex.EncodeToString(hash[:8]) }

// parseRanges ignores other names.
func parseRanges(directory string, names []string) (ranges []Range) {
	for _, name := range names {
		if parts := strings.Split(path.Base(name), "-"); len(parts) >= 2 {
			last, lastErr := strconv.ParseUint(parts[0], 10, 63)
			first, firstErr := strconv.ParseUint(parts[1], 10, 63)
			if errors.Join(lastErr, firstErr) == nil && 0 < first && first <= last {
				ranges = append(ranges, Range{directory + "/" + name, first, last})
			}
		}
	}
	return ranges
}

// sortRanges orders by First, and puts the longest first among equals.
func sortRanges(ranges []Range) []Range {
	slices.SortStableFunc(ranges, func(x, y Range) int { return cmp.Or(cmp.Compare(x.First, y.First), cmp.Compare(y.Last, x.Last)) })
	return ranges
}

// IsPack reports whether WritePack wrote the range.
func (r Range) IsPack() bool { return strings.HasPrefix(r.Name, packDirectory+"/") }

// HasTreeHash reports whether the range was written with that Batch.TreeHash.
func (r Range) HasTreeHash(hash tlog.Hash) bool {
	return strings.HasSuffix(r.Name, formatTreeHash(hash))
}

// ListRanges returns the packs, and the tail objects that end after the packs' first gap, sorted by First.
func (a *Archive) ListRanges(ctx context.Context) ([]Range, error) {
	packs, err := a.listPacks(ctx)
	if err != nil {
		return nil, err
	}
	tail, err := a.ListTail(ctx, FindEnd(packs, 0))
	return sortRanges(append(packs, tail...)), err
}

func (a *Archive) listPacks(ctx context.Context) ([]Range, error) {
	names, err := a.ListNames(ctx, packDirectory)
	return sortRanges(parseRanges(packDirectory, names)), err
}

// ListTail returns the tail objects that end after afterPosition, sorted by Last.
func (a *Archive) ListTail(ctx context.Context, afterPosition uint64) ([]Range, error) {
	names, err := a.listNamesAfter(ctx, tailDirectory, formatRange(0, afterPosition+1))
	return parseRanges(tailDirectory, names), err
}

// SelectCover returns the fewest of ranges, which must be sorted by First, that continue from afterPosition to the first gap.
func SelectCover(ranges []Range, afterPosition uint64) (cover []Range) {
	for {
		var longest Range
		for ; len(ranges) > 0 && ranges[0].First <= afterPosition+1; ranges = ranges[1:] {
			if ranges[0].Last > longest.Last {
				longest = ranges[0]
			}
		}
		if longest.Last <= afterPosition {
			return cover
		}
		cover, afterPosition = append(cover, longest), longest.Last
	}
}

// FindEnd returns the last position of SelectCover, or afterPosition if that is empty.
func FindEnd(ranges []Range, afterPosition uint64) uint64 {
	if cover := SelectCover(ranges, afterPosition); len(cover) > 0 {
		return cover[len(cover)-1].Last
	}
	return afterPosition
}
