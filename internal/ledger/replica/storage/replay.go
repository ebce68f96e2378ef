package storage

import (
	"context"
	"errors"
	"fmt"
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

const replayReportInterval = 10 * time.Second

// checkAppliedEntry returns an error if entry has the applied index of state, but another term.
func checkAppliedEntry(entry *peerv1.LogEntry, state statemachine.State) error {
	if entry.Index == state.AppliedIndex && entry.Term != state.AppliedTerm {
		return fmt.Errorf("%w: entry %d is not the one that the ledger applied", raftlog.ErrCorrupt, state.AppliedIndex)
	}
	return nil
}

// replayContent brings the ledger to the commit index of content. Its memory does not depend on the length of the log.
func (s *Storage) replayContent(content *raftlog.Content) error {
	if index := content.GetStoredBaseIndex(); s.ledger.GetState().AppliedIndex < index {
		if err := s.restoreSnapshot(index); err != nil {
			return err
		}
	}
	if err := s.storeClusterID(content); err != nil {
		return err
	}
	commitIndex, reportTime := content.HardState.GetCommit(), time.Now()
	replayEntry := func(entry *peerv1.LogEntry) error {
		if state := s.ledger.GetState(); entry.Index <= state.AppliedIndex || entry.Index > commitIndex {
			return checkAppliedEntry(entry, state)
		}
		if time.Since(reportTime) >= replayReportInterval {
			reportTime = time.Now()
			s.options.Logger.Info("applying the stored log", "index", entry.Index, "commit_index", commitIndex)
		}
		// The results of a task repeat its commands, so each task has one entry.
		_, err := s.RunApplyTask(&core.ApplyTask{Entries: []*peerv1.LogEntry{entry}})
		return err
	}
	if err := s.replayUnloadedEntries(content, replayEntry); err != nil {
		return err
	}
	for _, entry := range content.Entries {
		if err := replayEntry(entry); err != nil {
			return err
		}
	}
	return s.removeObsoleteSnapshots()
}

// replayUnloadedEntries makes the ledger durable through content.Base, and then deletes the segments before it.
func (s *Storage) replayUnloadedEntries(content *raftlog.Content, replayEntry func(*peerv1.LogEntry) error) error {
	if content.GetStoredBaseIndex() == content.Base.GetIndex() {
		return nil
	}
	err := s.log.ScanUnloadedEntries(func(entry *peerv1.LogEntry) error {
		if entry.Index > content.Base.GetIndex() {
			return nil
		}
		if err := s.checkLoggedWrites(content.Identity, []*peerv1.LogEntry{entry}, s.ledger.GetState().AppliedIndex); err != nil {
			return err
		}
		return replayEntry(entry)
	})
	if err != nil {
		return err
	}
	durableIndex, err := s.ledger.FlushEntries(context.Background())
	return errors.Join(err, s.log.CompactAllSegments(min(durableIndex, content.Base.GetIndex())))
}
