package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
)

var errTrainerBlocked = fmt.Errorf("%w: the trainer is still running for an earlier round, so restart the program", ErrNotReady)

// trainerSlot permits one call of a private study's training code at a time.
type trainerSlot struct {
	// calls has an element during a call.
	calls chan struct{}
	// hasBlockedTurn is set once that call has outlasted a later turn.
	hasBlockedTurn atomic.Bool
}

// getTrainerSlot returns the same slot to each Participant, because an app may build a new one for each session.
func (p *Patient) getTrainerSlot(study uint32) *trainerSlot {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.trainerSlots == nil {
		p.trainerSlots = map[uint32]*trainerSlot{}
	}
	if p.trainerSlots[study] == nil {
		p.trainerSlots[study] = &trainerSlot{calls: make(chan struct{}, 1)}
	}
	return p.trainerSlots[study]
}

func (s *trainerSlot) acquireSlot(ctx context.Context) error {
	select {
	case s.calls <- struct{}{}:
		s.hasBlockedTurn.Store(false)
		return nil
	case <-ctx.Done():
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			s.hasBlockedTurn.Store(true)
		}
		return errTrainerBlocked
	}
}

func (s *trainerSlot) releaseSlot() { <-s.calls }

// checkBlockingCall fails while each further turn would spend budget on zeros. One such turn is served, so that slow training causes no absence.
func (s *trainerSlot) checkBlockingCall() error {
	if s.hasBlockedTurn.Load() && len(s.calls) > 0 {
		return errTrainerBlocked
	}
	return nil
}
