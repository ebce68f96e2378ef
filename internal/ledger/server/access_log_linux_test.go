package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestStaffReadIsRefusedIfItsEntryCannotBeSynced(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	patient := c.newPatient(protocol.Ed25519)
	c.enrollPatients(patient)
	// The null device accepts every write, and fails every fsync.
	directory := filepath.Join(c.Ledgers[0].DataDirectory, accessLogDirectoryName, string(pki.RoleAuditor))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.Symlink(os.DevNull, filepath.Join(directory, "v1-0000000001.jsonl")))
	readAudit := func(index int) error {
		_, err := c.connectAs(pki.RoleAuditor, index).GetAudit(c.ctx, &fedfencev1.GetAuditRequest{Subject: &fedfencev1.GetAuditRequest_PatientId{PatientId: patient.id[:]}})
		return err
	}
	// A read can also get another error, from a replica without a leader.
	c.waitUntil(func() bool {
		err := readAudit(0)
		return err != nil && err.Error() == errAccessLog.Error()
	})
	require.NoError(t, readAudit(1))
}
