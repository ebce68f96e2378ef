package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/patient"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestFirstInvitationCanBeCancelledButAMistypedIDIsRefused(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	redeemCode := func(invitation patient.InvitationRecord) error {
		_, err := clustertest.NewClient(t, started.Description, client.Options{}).RedeemEnrollmentCode(t.Context(), invitation.Code, key.PublicKey())
		return err
	}
	replaced, closed := decodeRemoteJSON[patient.InvitationRecord](cli, "patient", "invite"), decodeRemoteJSON[patient.InvitationRecord](cli, "patient", "invite")
	mistyped := replaced.PatientID
	mistyped[len(mistyped)-1]++
	cli.requireFailure("not_found", "patient", "invite", "--patient", mistyped.String())
	cli.requireFailure("not_found", "patient", "close", mistyped.String(), "--yes")

	replacement := decodeRemoteJSON[patient.InvitationRecord](cli, "patient", "invite", "--patient", replaced.PatientID.String())
	cli.requireSuccess("patient", "close", closed.PatientID.String(), "--yes")
	require.ErrorContains(t, redeemCode(replaced), "code_cancelled")
	require.ErrorContains(t, redeemCode(closed), "code_cancelled")
	require.NoError(t, redeemCode(replacement))
}

func TestInvitationForAClosedAccountSaysThatItStaysClosed(t *testing.T) {
	t.Parallel()
	const expectedNotice = "The account is closed"
	cli, _ := startRemoteCLI(t, 1)
	id := decodeRemoteJSON[patient.InvitationRecord](cli, "patient", "invite").PatientID.String()
	require.NotContains(t, cli.requireSuccess("patient", "invite", "--patient", id), expectedNotice)
	cli.requireSuccess("patient", "close", id, "--yes")
	require.Contains(t, cli.requireSuccess("patient", "invite", "--patient", id), expectedNotice)
}
