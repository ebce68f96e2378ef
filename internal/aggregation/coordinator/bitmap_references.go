package coordinator

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// listBitmapFields returns the fields of response in the order of CollectResponse.bitmap_references.
func listBitmapFields(response *fedfencev1.CollectResponse) []*[]byte {
	fields := []*[]byte{&response.Accepted, &response.Selected, &response.Contributors, &response.Clipped, &response.Copies, &response.UnfinishedTransfers}
	if tally := response.GetTally(); tally != nil {
		fields = append(fields, &tally.Accepted, &tally.Selected)
	}
	return fields
}

// hashBitmaps returns the CollectRequest.known_bitmap_hashes for an earlier response, which may be nil.
func hashBitmaps(response *fedfencev1.CollectResponse) (hashes [][]byte) {
	if response == nil {
		return nil
	}
	for _, field := range listBitmapFields(response) {
		hashes = append(hashes, new(sha256.Sum256(*field))[:])
	}
	return hashes
}

// ReplaceKnownBitmaps replaces each bitmap of response with a reference, if the caller of request has it or an earlier field equals it.
func ReplaceKnownBitmaps(request *fedfencev1.CollectRequest, response *fedfencev1.CollectResponse) {
	if !request.GetAcceptsBitmapReferences() {
		return
	}
	hashes := slices.Concat(request.GetKnownBitmapHashes(), hashBitmaps(response))
	for index, field := range listBitmapFields(response) {
		ownIndex, reference := len(request.GetKnownBitmapHashes())+index, 0
		if firstIndex := slices.IndexFunc(hashes, func(hash []byte) bool { return bytes.Equal(hash, hashes[ownIndex]) }); firstIndex < ownIndex {
			*field, reference = nil, firstIndex+1
		}
		response.BitmapReferences = append(response.BitmapReferences, uint32(reference))
	}
}

// resolveBitmapReferences is the inverse of ReplaceKnownBitmaps, for a request with the hashes of previous.
func resolveBitmapReferences(previous, response *fedfencev1.CollectResponse) error {
	var sources []*[]byte
	if previous != nil {
		sources = listBitmapFields(previous)
	}
	fields, references := listBitmapFields(response), response.GetBitmapReferences()
	if len(references) > len(fields) {
		return fmt.Errorf("bitmap_references has %d entries, expected at most %d", len(references), len(fields))
	}
	for index, reference := range references {
		if int(reference) > len(sources) {
			return fmt.Errorf("bitmap_references[%d] is %d, expected at most %d", index, reference, len(sources))
		}
		if reference > 0 {
			*fields[index] = *sources[reference-1]
		}
		sources = append(sources, fields[index])
	}
	response.BitmapReferences = nil
	return nil
}
