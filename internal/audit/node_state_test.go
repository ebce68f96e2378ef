package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestReplayChecksRotationsAndClosures(t *testing.T) {
	f := newFixture(t)
	f.clusterVersion = reviewFormatVersion
	f.commitCommand("registrar revoke 3", &fedfencev1.Command{Kind: &fedfencev1.Command_RegistrarRevoke{
		RegistrarRevoke: &fedfencev1.RegistrarRevoke{PatientId: f.patients[3].id[:]},
	}})
	f.commitCommand("regrant 3", f.signGrant(f.patients[3], f.positions["registrar revoke 3"], newScope(70, "VND"), distantExpiryMs))
	f.commitCommand("rotation", &fedfencev1.Command{Kind: &fedfencev1.Command_RotateSecret{RotateSecret: &fedfencev1.RotateSecret{
		Role: "aggregator", Generation: 1, SealedSecrets: []*fedfencev1.SealedSecret{{NodeName: "recipient"}},
		Revocation: &fedfencev1.NodeRevocation{Name: "stolen"},
	}}})
	f.commitCommand("second epoch", &fedfencev1.Command{Kind: &fedfencev1.Command_AcquireEpoch{
		AcquireEpoch: &fedfencev1.AcquireEpoch{StudyId: fixtureStudyID, CurrentEpoch: 1},
	}})
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)
	for _, test := range []struct {
		altered, faulty, expected string
		alter                     func(*fedfencev1.Command)
	}{
		{"rotation", "rotation", "generation", func(c *fedfencev1.Command) { c.GetRotateSecret().Generation = 2 }},
		{"rotation", "rotation", "encrypted to the revoked", func(c *fedfencev1.Command) { c.GetRotateSecret().Revocation.Name = "recipient" }},
		{"rotation", "second epoch", "is a revoked node", func(c *fedfencev1.Command) { c.GetRotateSecret().Revocation.Name = "actor" }},
		{"registrar revoke 3", "regrant 3", "closure", func(c *fedfencev1.Command) { c.GetRegistrarRevoke().ClosesAccount = true }},
	} {
		leaves := f.alterLeaves(test.altered, func(record *fedfencev1.Record) { test.alter(record.Command) })
		f.requireFault(f.forgeExport(leaves), f.positions[test.faulty], test.expected)
	}
}
