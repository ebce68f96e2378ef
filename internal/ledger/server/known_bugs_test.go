package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// If every replica is lost in this state, a restore must keep the revocation, and so the earlier version without its model.
func TestKnownBugArchiveLacksTheLargeModelOfAListedVersion(t *testing.T) {
	c := startLargePublication(t, time.Hour)
	c.assertArchived(c.sendRevocation(1), "Write")
	study := callWithRetries(c.testCluster, c.connectAs(pki.RoleResearcher, 1).GetStudy, &fedfencev1.GetStudyRequest{Study: &fedfencev1.GetStudyRequest_Id{Id: 1}}).GetStudy()
	require.EqualValues(t, 1, study.GetHeadVersion())
	require.ErrorIs(t, c.readArchivedModel(), logarchive.ErrLost, "if the archive now has it, update large-model-lost-during-archive-upload.md")
}
