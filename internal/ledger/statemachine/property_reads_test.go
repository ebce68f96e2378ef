package statemachine

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// checkReads makes every read of package reader that compareView and compareAudits omit. No accepted history may make one fail.
func (m *machine) checkReads(t require.TestingT) {
	for _, study := range m.ledger.ListStudies() {
		m.checkTermsReads(t, study)
		m.checkVersionReads(t, study)
	}
	for patient := range testPatientCount {
		_, err := m.ledger.GetConsentHistory(context.Background(), protocol.PatientID{byte(patient)}, m.timeMs, nil)
		require.NoError(t, err)
		_, err = m.ledger.ListDeviceMandates(protocol.PatientID{byte(patient)}, m.key, m.timeMs)
		require.NoError(t, err)
	}
	for index, o := range m.log {
		if o.patient >= 0 {
			_, err := m.ledger.DescribeConsentEvent(context.Background(), protocol.PatientID{byte(o.patient)}, uint64(index+1))
			require.NoError(t, err)
		}
	}
	_, throughPosition, err := m.ledger.ListRoundEvents(0, math.MaxInt)
	require.NoError(t, err)
	require.EqualValues(t, len(m.log), throughPosition)
	m.checkRecordReads(t)
}

func (m *machine) checkTermsReads(t require.TestingT, study *fedfencev1.Study) {
	var expectedVersions, actualVersions []uint32
	previousVersion := uint32(0)
	for position := range m.log {
		if version := m.log[:position+1].getTerms(study.Id).GetVersion(); version != previousVersion {
			expectedVersions, previousVersion = append(expectedVersions, version), version
		}
	}
	for firstVersion := uint32(1); ; firstVersion = actualVersions[len(actualVersions)-1] + 1 {
		page, err := m.ledger.ListTerms(study.Id, firstVersion, 1)
		require.NoError(t, err)
		if len(page) == 0 {
			break
		}
		actualVersions = append(actualVersions, page[0].Version)
	}
	require.Equal(t, expectedVersions, actualVersions)
	if study.PendingTerms != nil {
		_, err := m.ledger.CountAmendmentImpact(study.Id, study.PendingTerms, m.timeMs)
		require.NoError(t, err)
	}
}

func (m *machine) checkVersionReads(t require.TestingT, study *fedfencev1.Study) {
	rounds, err := m.ledger.ListRounds(study.Id, 0, math.MaxInt)
	require.NoError(t, err)
	require.Len(t, rounds, int(m.log.getRoundNumber(study.Id)))
	boundedRounds, _, err := m.ledger.ListRoundsWithin(study.Id, 0, math.MaxInt, math.MaxInt)
	require.NoError(t, err)
	require.Len(t, boundedRounds, len(rounds))
	versions, err := m.ledger.ListVersions(study.Id, 0, math.MaxInt)
	require.NoError(t, err)
	require.Len(t, versions, int(m.log.getHeadVersion(study.Id))+1)
	for _, version := range versions {
		_, err := m.ledger.GetVersion(study.Id, version.Number)
		require.NoError(t, err)
	}
}

func (m *machine) checkRecordReads(t require.TestingT) {
	size := uint64(len(m.log))
	records, err := m.ledger.ListRecords(0, size, math.MaxInt)
	require.NoError(t, err)
	require.Len(t, records, len(m.log))
	leaves, err := m.ledger.ListLeaves(0, size, math.MaxInt)
	require.NoError(t, err)
	root, err := m.ledger.GetTreeHash(size)
	require.NoError(t, err)
	inclusion, err := m.ledger.ProveInclusion(1, size)
	require.NoError(t, err)
	require.NoError(t, tlog.CheckRecord(inclusion, int64(size), root, 0, tlog.RecordHash(leaves[0])))
	consistency, err := m.ledger.ProveConsistency(1, size)
	require.NoError(t, err)
	require.NoError(t, tlog.CheckTree(consistency, int64(size), root, 1, tlog.RecordHash(leaves[0])))
}

func TestStudyAmendedBeforeItsFirstApprovalIsReadable(t *testing.T) {
	s := script{newMachine(t), t}
	defer func() { require.NoError(t, s.ledger.Close()) }()
	s.upgradeLedger(t)
	for _, description := range []string{"Before the first approval.", "After it.", "After the second."} {
		s.requireAccepted(s.newAmendment(privateStudy, encodeTerms(0, newTerms(scopes[0], initialPrivacy, description))))
		s.checkReads(t)
		s.requireAccepted(s.newReview(privateStudy, decisionApprove, false))
		s.requireAccepted(s.newWrite(t, 0, privateStudy, &scopes[0], 1<<40))
		s.checkReads(t)
		s.compareAudits(t, 0)
	}
}
