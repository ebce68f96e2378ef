package statemachine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (m *machine) newAuditReader(windowSize int) *reader.Reader {
	r := *m.ledger.Reader
	r.Limits.AuditWindowSize = windowSize
	return &r
}

// readAudit merges all pages, and calls betweenPages after each. size limits both windows and pages, unless it is 0.
func (m *machine) readAudit(t require.TestingT, patient int, size uint32, betweenPages func()) *fedfencev1.GetAuditResponse {
	limit := cmp.Or(int(size), m.ledger.Limits.AuditWindowSize)
	merged := new(fedfencev1.GetAuditResponse)
	for token := []byte{}; token != nil; betweenPages() {
		page, err := m.newAuditReader(limit).GetAudit(context.Background(), protocol.PatientID{byte(patient)}, 0, uint32(limit), token)
		require.NoError(t, err)
		require.LessOrEqual(t, max(len(page.GetMandates())+len(page.GetRevocations()), len(page.GetContributions())), limit)
		token, page.NextPageToken = page.GetNextPageToken(), nil
		page.Studies = slices.DeleteFunc(page.Studies, func(study *fedfencev1.AuditStudy) bool {
			return slices.ContainsFunc(merged.Studies, func(earlier *fedfencev1.AuditStudy) bool { return earlier.StudyId == study.StudyId })
		})
		proto.Merge(merged, page)
	}
	if len(merged.GetMandates())+len(merged.GetRevocations()) > limit {
		slices.SortFunc(merged.Contributions, func(x, y *fedfencev1.Contribution) int { return cmp.Compare(y.PinnedPosition, x.PinnedPosition) })
	}
	return merged
}

// compareLastVersions checks the receipt of each revocation against the naive model.
func (m *machine) compareLastVersions(t require.TestingT, patient int, revocations []*fedfencev1.AuditRevocation) {
	id := protocol.PatientID{byte(patient)}
	for _, revocation := range revocations {
		log, expected := m.log[:revocation.GetPosition()], make(map[uint32]uint64)
		for _, o := range log {
			if o.grant != nil && o.patient == patient && log[len(log)-1].affectsConsent(patient, o.study) {
				expected[o.study] = 0
			}
		}
		for _, c := range log.listContributions(patient) {
			if version, isAffected := expected[c.study]; isAffected {
				expected[c.study] = max(version, c.version)
			}
		}
		content, err := m.ledger.DescribeConsentEvent(context.Background(), id, revocation.GetPosition())
		require.NoError(t, err)
		fromSmallWindows, err := m.newAuditReader(2).DescribeConsentEvent(context.Background(), id, revocation.GetPosition())
		require.NoError(t, err)
		for _, lastVersions := range [][]*fedfencev1.LastVersion{content.GetLastVersions(), fromSmallWindows.GetLastVersions()} {
			actual := make(map[uint32]uint64)
			for _, last := range lastVersions {
				actual[last.GetStudyId()] = last.GetVersion()
			}
			require.Equal(t, expected, actual)
		}
	}
}

func (m *machine) publishVersion(t require.TestingT, study uint32) {
	m.applyOperations(t, true, m.newRoundStep(study))
	m.applyOperations(t, true, m.newRoundStep(study))
}

// newBusyMachine has two studies with more than one index block. Patient 0 grants
// study 2 repeatedly, and patient 1 holds the first mandate of both.
func newBusyMachine(t testing.TB) *machine {
	m := newMachine(t)
	t.Cleanup(func() { require.NoError(t, m.ledger.Close()) })
	m.applyOperations(t, true, m.newWrite(t, 1, 1, &scopes[0], 1<<40), m.newWrite(t, 1, 2, &scopes[0], 1<<40), m.newWrite(t, 0, 1, &scopes[0], 1<<40))
	for step := range auditindex.BlockSize + 6 {
		if step%10 == 0 {
			m.applyOperations(t, true, m.newWrite(t, 0, 2, &scopes[0], 1<<40))
		}
		m.publishVersion(t, 1)
		m.publishVersion(t, 2)
	}
	return m
}

func TestAuditPagesDescribeThePositionOfTheFirst(t *testing.T) {
	m := newBusyMachine(t)
	expected := m.readAudit(t, 0, 0, func() {})
	var pageCount int
	actual := m.readAudit(t, 0, 7, func() {
		switch pageCount++; pageCount {
		case 1, 2:
			m.publishVersion(t, 1)
			m.publishVersion(t, 2)
		case 3:
			m.applyOperations(t, true, m.newWrite(t, 0, protocol.AllStudies, nil, 0))
		}
	})
	require.Len(t, expected.GetMandates(), 8, "the last mandate must be in the second window")
	require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
}

func FuzzAuditPageToken(f *testing.F) {
	m := newBusyMachine(f)
	own := m.log.listContributions(0)
	for patient := range byte(2) {
		for token := []byte{}; token != nil; {
			f.Add(token)
			page, err := m.newAuditReader(3).GetAudit(f.Context(), protocol.PatientID{patient}, 0, 20, token)
			require.NoError(f, err)
			token = page.GetNextPageToken()
		}
	}
	f.Fuzz(func(t *testing.T, token []byte) {
		page, err := m.newAuditReader(3).GetAudit(t.Context(), protocol.PatientID{}, 0, 20, token)
		if errors.Is(err, reader.ErrInvalidPageToken) {
			return
		}
		require.NoError(t, err)
		for _, c := range page.GetContributions() {
			require.Contains(t, own, contribution{c.GetMandate().GetStudyId(), c.GetMandate().GetIndex(), c.GetVersion(), c.GetPinnedPosition(), c.GetCompensation()})
		}
		for _, mandate := range page.GetMandates() {
			require.Zero(t, m.log[mandate.GetGrantPosition()-1].patient)
		}
	})
}

func TestTreeAgreesWithTlogAcrossARestart(t *testing.T) {
	m := newBusyMachine(t)
	require.NoError(t, m.ledger.Close())
	m.openLedger(t)
	for range 20 {
		m.publishVersion(t, 1)
	}
	size := uint64(len(m.log))
	leaves, err := m.ledger.ListLeaves(0, size, 1<<30)
	require.NoError(t, err)
	require.Len(t, leaves, len(m.log))
	root, err := m.ledger.GetTreeHash(size)
	require.NoError(t, err)

	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, index := range indexes {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	for i, leaf := range leaves {
		index, position := int64(i), uint64(i+1)
		hashes, err := tlog.StoredHashes(index, leaf, reader)
		require.NoError(t, err)
		stored = append(stored, hashes...)
		expectedRoot, err := tlog.TreeHash(index+1, reader)
		require.NoError(t, err)
		inclusion, err := m.ledger.ProveInclusion(position, size)
		require.NoError(t, err)
		require.NoError(t, tlog.CheckRecord(inclusion, int64(size), root, index, tlog.RecordHash(leaf)))
		consistency, err := m.ledger.ProveConsistency(position, size)
		require.NoError(t, err)
		require.NoError(t, tlog.CheckTree(consistency, int64(size), root, index+1, expectedRoot))
	}
	_, err = m.ledger.GetTreeHash(size + 1)
	require.ErrorIs(t, err, schema.ErrNotFound)
	_, err = m.ledger.ListLeaves(size, size+1, 0)
	require.ErrorIs(t, err, schema.ErrNotFound)
}
