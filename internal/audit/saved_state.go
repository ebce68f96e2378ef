package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// A saved state is this line, the gob of a savedState, and the SHA-256 of the gob. The number must
// change with the types below state and with the rules of a replay, so that a replay begins again.
const (
	stateHeaderPrefix = "fedfence/replay-state/"
	stateHeader       = stateHeaderPrefix + "6\n"
)

// savedState is the result of a successful replay.
type savedState struct {
	Checkpoint Checkpoint
	State      *state
}

func (s savedState) encodeState() ([]byte, error) {
	encoded, err := encodeGob(s)
	hash := sha256.Sum256(encoded)
	return slices.Concat([]byte(stateHeader), encoded, hash[:]), err
}

// decodeState leaves s unchanged if data is empty or has another format version.
func (s *savedState) decodeState(data []byte) error {
	encoded, isCurrent := bytes.CutPrefix(data, []byte(stateHeader))
	if !isCurrent && (len(data) == 0 || bytes.HasPrefix(data, []byte(stateHeaderPrefix))) {
		return nil
	}
	size := len(encoded) - sha256.Size
	if !isCurrent || size < 0 || sha256.Sum256(encoded[:size]) != [sha256.Size]byte(encoded[size:]) {
		return errors.New("the state file is not an intact replay state: name a new file")
	}
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(s)
}

func encodeGob(value any) ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(value)
	return buffer.Bytes(), err
}

// activeMandates makes a consent.Index part of a savedState.
type activeMandates struct{ consent.Index }

func (a *activeMandates) GobEncode() ([]byte, error) {
	return encodeGob(maps.Collect(a.IterateActiveMandates()))
}

func (a *activeMandates) GobDecode(data []byte) error {
	var mandates map[uint32]consent.Mandate
	err := gob.NewDecoder(bytes.NewReader(data)).Decode(&mandates)
	for _, index := range slices.Sorted(maps.Keys(mandates)) {
		a.GrantMandate(index, mandates[index])
	}
	return err
}

// resumeReplay continues from options.SavedState. It only hashes the records that the state covers,
// to check that they are the same. A statement or a receipt that depends on them needs a whole replay.
func (r *replay) resumeReplay(ctx context.Context, records io.Reader, size uint64, options ReplayOptions) error {
	saved := savedState{State: newState(r.state.Cluster, nil)}
	if err := saved.decodeState(options.SavedState); err != nil {
		return err
	}
	if saved.Checkpoint.Size == 0 || options.Statement != nil || slices.ContainsFunc(r.earlier, func(earlier *Document) bool {
		return earlier.Receipt != nil && earlier.Receipt.Record.GetPosition() <= saved.Checkpoint.Size
	}) {
		return nil
	}
	if saved.Checkpoint.Size > size {
		return fmt.Errorf("export has %d records, expected at least the %d of the state file", size, saved.Checkpoint.Size)
	}
	for r.tree.size < saved.Checkpoint.Size {
		_, hash, err := readLeaf(records, r.tree.size+1)
		if err != nil {
			return err
		}
		r.tree.appendHash(hash)
		if err := errors.Join(r.checkEarlierDocuments(nil), ctx.Err()); err != nil {
			return err
		}
	}
	if r.tree.getCheckpoint() != saved.Checkpoint {
		return newForkError(saved.Checkpoint)
	}
	if r.state = saved.State; options.OnProgress != nil {
		options.OnProgress(int(r.tree.size))
	}
	return nil
}
