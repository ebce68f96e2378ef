package logarchive

import "context"

// FindLastPosition returns the highest position above afterPosition that an object's name has, or 0. It needs no key.
// The tail is listed first, because a pack is written before its tail objects are deleted.
func (a *Archive) FindLastPosition(ctx context.Context, afterPosition uint64) (lastPosition uint64, err error) {
	for _, directory := range []string{tailDirectory, packDirectory} {
		names, err := a.listNamesAfter(ctx, directory, formatRange(0, max(afterPosition, lastPosition)+1))
		if err != nil {
			return lastPosition, err
		}
		for _, object := range parseRanges(directory, names) {
			lastPosition = max(lastPosition, object.Last)
		}
	}
	return lastPosition, nil
}
