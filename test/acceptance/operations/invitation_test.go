package operations

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func readCSV(t *testing.T, path string) [][]string {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	require.NoError(t, err)
	return rows
}

func TestInvitedPatientsEnrollAndTheOthersGetNewCodes(t *testing.T) {
	testprogram.RunInParallel(t)
	const patientCount, idIndex, codeIndex, linkIndex = 2500, 2, 3, 4
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	listPath, list := filepath.Join(t.TempDir(), "patients.csv"), []byte("Mã BN;Họ tên\r\n")
	for i := range patientCount {
		list = fmt.Appendf(list, "%06d;Nguyễn Thị Ánh\r\n", i)
	}
	require.NoError(t, os.WriteFile(listPath, list, 0o600))
	outputPath := e.saveOutput("patient", "invite-all", listPath, "--id-column", "Mã BN", "--portal-url", "https://consent.example")
	rows := readCSV(t, outputPath)
	require.Len(t, rows, 1+patientCount)
	require.Equal(t, []string{"002499", "Nguyễn Thị Ánh"}, rows[patientCount][:idIndex])
	require.Equal(t, "https://consent.example/#code="+rows[1][codeIndex], rows[1][linkIndex])
	require.Empty(t, e.exportRecords())
	redeemCode := func(row []string) {
		key, err := protocol.GenerateKey(protocol.Ed25519)
		require.NoError(t, err)
		enrolled, err := e.Public.RedeemEnrollmentCode(e.Context, row[codeIndex], key.PublicKey())
		require.NoError(t, err)
		require.Equal(t, row[idIndex], fmt.Sprintf("%x", enrolled.GetPatientId()))
	}
	redeemCode(rows[patientCount])

	clustertest.RequireOutput(t, e.Directory, "node", "rotate-secret", "ledger", "--yes")
	renewed := readCSV(t, e.saveOutput("patient", "invite-all", outputPath, "--id-column", "Mã BN"))
	require.Equal(t, rows[0], renewed[0])
	require.Equal(t, []string{rows[patientCount][idIndex], "", "", "", "enrolled"}, renewed[patientCount][idIndex:])
	require.Equal(t, rows[1][idIndex], renewed[1][idIndex])
	redeemCode(renewed[1])

	// A renewal cancels the earlier codes, also those of an output that is not its input.
	patients := []protocol.PatientID{{}}
	require.NoError(t, patients[0].UnmarshalText([]byte(rows[2][idIndex])))
	probe, err := e.Registrar.IssueEnrollmentCodes(e.Context, patients, time.Hour)
	require.NoError(t, err)
	latest := readCSV(t, e.saveOutput("patient", "invite-all", outputPath, "--id-column", "Mã BN"))
	// Neither the delayed request of an earlier renewal nor a rejected renewal cancels the latest codes.
	require.NoError(t, e.Registrar.CancelInvitations(e.Context, patients, probe.GetReadPosition()))
	clustertest.RequireFailure(t, "lifetime_ms", e.Directory,
		"patient", "invite-all", outputPath, "--id-column", "Mã BN", "--expires", "60d", "--output", filepath.Join(t.TempDir(), "rejected.csv"))
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	for _, index := range []int{2, patientCount - 1} {
		_, err = e.Public.RedeemEnrollmentCode(e.Context, renewed[index][codeIndex], key.PublicKey())
		require.ErrorContains(t, err, "cancelled by a renewal")
		redeemCode(latest[index])
	}
	clustertest.RequireOutput(t, e.Directory, "verify", e.saveOutput("ledger", "export"))
}
