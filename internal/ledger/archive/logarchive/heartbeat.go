package logarchive

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/mod/sumdb/tlog"
)

const heartbeatDirectory = "heartbeats"

// Heartbeat states that every record that was committed before TimeMs is in the archive, at or before Position.
type Heartbeat struct {
	// Term is the writer's Raft term, or 0 in a backup. Each term has its own object, which a deposed leader cannot replace.
	Term     uint64 `json:"term"`
	Position uint64 `json:"position"`
	// TreeHash is the Merkle root at Position, or zero if the writer does not know it.
	TreeHash tlog.Hash `json:"tree_hash"`
	// TimeMs is ledger time, and WallTimeMs the writer's clock.
	TimeMs     int64 `json:"time_ms"`
	WallTimeMs int64 `json:"wall_time_ms"`
	// IsAttached is the ledger's state at Position.
	IsAttached bool `json:"attached"`
}

// WriteHeartbeat replaces the heartbeat of heartbeat.Term.
func (w *Writer) WriteHeartbeat(ctx context.Context, heartbeat Heartbeat) error {
	return w.writeJSON(ctx, fmt.Sprintf("%s/%020d", heartbeatDirectory, heartbeat.Term), heartbeat)
}

// ReadHeartbeat returns that of the highest term.
func (r *Reader) ReadHeartbeat(ctx context.Context) (heartbeat Heartbeat, err error) {
	names, err := r.ListNames(ctx, heartbeatDirectory)
	if err != nil {
		return heartbeat, err
	}
	for _, name := range slices.Backward(names) {
		if _, err := strconv.ParseUint(name, 10, 64); err == nil {
			err = r.readJSON(ctx, heartbeatDirectory+"/"+name, &heartbeat)
			return heartbeat, err
		}
	}
	return heartbeat, fmt.Errorf("%s%s in %v: %w", r.prefix, heartbeatDirectory, r, ErrAbsent)
}
