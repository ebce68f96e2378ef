package statemachine

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestReceiptsDuringAmendmentsSucceed(t *testing.T) {
	s := newScript(t)
	grantPosition := s.ledger.GetState().Position
	var isDone atomic.Bool
	var readers errgroup.Group
	for range 4 * runtime.GOMAXPROCS(0) {
		readers.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				_, err = s.ledger.DescribeConsentEvent(t.Context(), protocol.PatientID{}, grantPosition)
				runtime.Gosched()
			}
			return err
		})
	}
	defer func() { isDone.Store(true); require.NoError(t, readers.Wait()) }()
	for i := range 50 {
		s.approveAmendment(newTerms(scopes[0], initialPrivacy, fmt.Sprint(i)), true)
	}
}

func TestFailedReadStopsNoRevocation(t *testing.T) {
	s := newScript(t)
	grantPosition := s.ledger.GetState().Position
	s.approveAmendment(newTerms(scopes[0], initialPrivacy, "edited"), true)
	require.NoError(t, s.ledger.current.Load().db.Delete(schema.GetTermsKey(privateStudy, 1), pebble.NoSync))
	_, err := s.ledger.DescribeConsentEvent(t.Context(), protocol.PatientID{}, grantPosition)
	require.ErrorIs(t, err, ErrCorrupt)
	require.Len(t, s.requireAccepted(s.newWrite(t, 0, privateStudy, nil, 0)).GetEnded(), 1)
}

func TestReadEndsAtItsLimitOfRowBytes(t *testing.T) {
	s := newScript(t)
	for range 3 {
		s.approveAmendment(newLargeTerms(), false)
	}
	_, err := s.ledger.LimitRowBytes(256<<10).GetAudit(t.Context(), protocol.PatientID{}, 0, 0, nil)
	require.ErrorIs(t, err, reader.ErrRowBytes)
	audit, err := s.ledger.LimitRowBytes(1<<20).GetAudit(t.Context(), protocol.PatientID{}, 0, 0, nil)
	require.NoError(t, err)
	require.Equal(t, 4, len(audit.Studies[0].Terms))
}
