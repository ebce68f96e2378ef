package invitation

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func issueCodes(patients []protocol.PatientID) ([]Invitation, error) {
	return slices.Repeat([]Invitation{{Code: "code", Expires: "2030-01-01T00:00:00Z"}}, len(patients)), nil
}

// completeText returns the output for a list that continues earlierOutput.
func completeText(t *testing.T, listText, earlierOutput string) (string, error) {
	list, err := ReadList(writeFile(t, listText), "mrn")
	require.NoError(t, err)
	path := writeFile(t, earlierOutput)
	_, err = list.CompleteOutput(path, issueCodes, func(int) {})
	data, readErr := os.ReadFile(path)
	require.NoError(t, readErr)
	return string(data), err
}

func TestInterruptedOutputKeepsItsWholeRows(t *testing.T) {
	const list = "mrn,name\n01,\"Vũ\nLan\"\n02,An\n"
	whole, err := completeText(t, list, "")
	require.NoError(t, err)
	firstRowEnd := strings.Index(whole, "\n02,")
	for size, keptSize := range map[int]int{2: 2, firstRowEnd - 1: 0, firstRowEnd: firstRowEnd, len(whole) - 2: firstRowEnd, len(whole): len(whole)} {
		resumed, err := completeText(t, list, whole[:size])
		require.NoError(t, err)
		require.Len(t, resumed, len(whole))
		require.Equal(t, whole[:keptSize], resumed[:keptSize])
	}
	extended, err := completeText(t, "mrn,name\n00,Bình\n02,An\n01,Lan\n", whole)
	require.NoError(t, err)
	require.Regexp(t, "^00,Bình,[^\n]*\n$", strings.TrimPrefix(extended, whole))
}

func TestRenewalReportsItsCancellations(t *testing.T) {
	list, err := ReadList(writeFile(t, "mrn,fedfence_patient_id\n01,"+protocol.NewInvitedID().String()+"\n02,\n"), "mrn")
	require.NoError(t, err)
	path := writeFile(t, "")
	_, err = list.CompleteOutput(path, func([]protocol.PatientID) ([]Invitation, error) { return nil, os.ErrDeadlineExceeded }, func(int) {})
	require.ErrorContains(t, err, "codes of 2 rows may be cancelled")
	_, err = list.CompleteOutput(path, func([]protocol.PatientID) ([]Invitation, error) { return nil, ErrBeforeCancellation }, func(int) {})
	require.NotContains(t, err.Error(), "cancelled")
	summary, err := list.CompleteOutput(path, issueCodes, func(int) {})
	require.NoError(t, err)
	require.Equal(t, Summary{InvitedCount: 2, CancelledCount: 1}, summary)
}

func TestForeignOutputIsRefusedAndUnchanged(t *testing.T) {
	const list = "mrn\n01\n"
	withoutLeadingZero, err := completeText(t, "mrn\n1\n", "")
	require.NoError(t, err)
	for output, expected := range map[string]string{list: "line 1 differs", withoutLeadingZero + "2,": `line 2 has "1"`} {
		unchanged, err := completeText(t, list, output)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "cancels their unused codes")
		require.Equal(t, output, unchanged)
	}
}

func TestRenewalKeepsPatientIDsUnderARespelledHeader(t *testing.T) {
	output, err := completeText(t, "mrn\n01\n02\n", "")
	require.NoError(t, err)
	for _, prefix := range []string{"FEDFENCE_", "Fedfence ", "Fedfence", "fedfence-", "fedfence."} {
		renewed, err := completeText(t, strings.ReplaceAll(output, "fedfence_", prefix), "")
		require.NoError(t, err)
		require.Equal(t, output, renewed)
	}
	_, err = ReadList(writeFile(t, "mrn,FEDFENCE_PATIENT_ID,Fedfence Patient Id\n01,,\n"), "mrn")
	require.ErrorContains(t, err, `more than one column is named "fedfence_patient_id"`)
	_, err = ReadList(writeFile(t, "mrn,fedfence_patient_id_x\n01,\n"), "mrn")
	require.ErrorContains(t, err, `column "fedfence_patient_id_x" may have patient IDs`)
	_, err = ReadList(writeFile(t, "mrn,fedfence_patient_id,fedfence_patient_id.1\n01,,\n"), "mrn")
	require.ErrorContains(t, err, `column "fedfence_patient_id.1" may have patient IDs`)
}

func TestFormulaStaysTextAndPhoneNumberStaysIntact(t *testing.T) {
	output, err := completeText(t, "mrn,=name,phone\n1,=HYPERLINK(A1),+84 (90) 123-4567\n", "")
	require.NoError(t, err)
	require.Regexp(t, "^\uFEFFmrn,'=name,phone,.*\n1,'=HYPERLINK\\(A1\\),\\+84 \\(90\\) 123-4567,", output)
}

func TestNameKeepsItsJoiners(t *testing.T) {
	const name = "حسن\u200cزاده"
	output, err := completeText(t, "mrn,name\n1,"+name+"\n", "")
	require.NoError(t, err)
	require.Contains(t, output, name)
}

func TestBadListNamesItsLine(t *testing.T) {
	id := protocol.NewID().String()
	for text, expected := range map[string]string{
		"mrn,name\n1,An\n1,Lan\n":                               `line 3: column "mrn" is "1", as on line 2`,
		"mrn,name\n,An\n":                                       `line 2: column "mrn" is empty`,
		"mrn,name\n1,V\xf9\n":                                   "line 2: cell 2 is not UTF-8",
		"id,name\n1,An\n":                                       `no header names the column "mrn"`,
		"mrn,fedfence_patient_id\n1,1.2E+31\n":                  "line 2: column \"fedfence_patient_id\" is \"1.2E+31\"",
		"mrn,fedfence_patient_id\n1," + id + "\n2," + id + "\n": id + ", as on line 2",
	} {
		_, err := ReadList(writeFile(t, text), "mrn")
		require.ErrorContains(t, err, expected)
	}
}

func TestDamagedIdentifierIsRefused(t *testing.T) {
	for _, id := range []string{"7.90881E+11", "7,90881E+11", "8E+11", "#N/A", "#REF!", "#DIV/0!", "#NAME?", "#####", "NULL", "unknown", "12-Mar", "\u200b"} {
		_, err := ReadList(writeFile(t, "mrn;name\n1;An\n"+id+";Lan\n"), "mrn")
		require.ErrorContains(t, err, "line 3", id)
		require.ErrorContains(t, err, "export the column again", id)
	}
}

func TestSpellingsOfOneIdentifierAreRefused(t *testing.T) {
	for first, second := range map[string]string{
		"00123": "123", "124": "124.0", "BN-001": "bn 1", "079 088 001": "079088001", "1234": "1.234", "'0125": "0125",
		`="0126"`: "0126", "127": "１２７", "128": "12\u200b8", "Vũ Hòa": "VŨ  HOÀ", "O'Neil": "O’Neil", "lan@example.org": "Lan@Example.org",
	} {
		_, err := ReadList(writeFile(t, "mrn;name\n"+first+";An\n"+second+";An\n"), "mrn")
		require.ErrorContains(t, err, "resembles", first)
	}
	list, err := ReadList(writeFile(t, "mrn\n1-23\n12-3\n1e5\n#15\nHòa\nHóa\n0\n"), "mrn")
	require.NoError(t, err)
	require.Equal(t, 7, list.CountRows())
}

func TestRepeatedHeaderIsNoPatient(t *testing.T) {
	list, err := ReadList(writeFile(t, "\uFEFFmã,name\r\n1,An\r\n\uFEFF\"Mã\",Name\r\n2,Lan\r\n"), "ma\u0303")
	require.NoError(t, err)
	require.Equal(t, 2, list.CountRows())
	_, err = ReadList(writeFile(t, "mrn,name\n1,An\nname,mrn\nLan,2\n"), "mrn")
	require.ErrorContains(t, err, "line 3: row is another header")
}

func TestSecondHeaderWithTheIdentifierInAnotherColumnIsRefused(t *testing.T) {
	for _, header := range []string{"mobile,mrn", "phone1,MRN"} {
		_, err := ReadList(writeFile(t, "mrn,phone\n101,0901\n"+header+"\n0903,103\n"), "mrn")
		require.ErrorContains(t, err, "line 3: row is another header", header)
	}
	_, err := ReadList(writeFile(t, "email,contact\nlan@example.org,email\n"), "email")
	require.NoError(t, err)
}

func TestLabelAboveOrBelowTheIdentifiersIsRefused(t *testing.T) {
	for _, rows := range []string{"1001,An\n1002,Binh\n", "BN 01,An\nBN-02,Binh\n", "an@example.org,An\nbinh@example.org,Binh\n"} {
		for _, label := range []string{"Mã BN,Họ tên", "(text),(text)", "Tổng số bệnh nhân: 2,", "TOTAL PATIENTS: 2,", "Exported 2027-01-08 by admin,", "(2 rows),"} {
			_, err := ReadList(writeFile(t, "mrn,name\n"+label+"\n"+rows), "mrn")
			require.ErrorContains(t, err, "line 2:", label)
			_, err = ReadList(writeFile(t, "mrn,name\n"+rows+label+"\n"), "mrn")
			require.ErrorContains(t, err, "line 4:", label)
		}
	}
}

func TestListsWithMixedIdentifiersAreAccepted(t *testing.T) {
	for _, ids := range [][]string{
		{"BN 1000", "1001", "1002", "tmp-7"},
		{"an.nguyen", "lan92", "minh3", "hoa"},
		{"Vũ Lan", "Nguyễn An", "Nguyễn An 2"},
		{"Vũ Lan", "1001", "Nguyễn An"},
		{"1001", "Baby of 1001", "1002"},
		{"Lan"},
		{"7KQ2XD", "B4TR9M", "H8WZ3P", "XKWQPT"},
		{"fdbeca", "3fa92c", "b81d07"},
	} {
		list, err := ReadList(writeFile(t, "mrn\n"+strings.Join(ids, "\n")), "mrn")
		require.NoError(t, err, ids)
		require.Equal(t, len(ids), list.CountRows())
	}
}

func TestTabSeparatesAColumnWithoutAName(t *testing.T) {
	_, err := ReadList(writeFile(t, "mrn\t\n1\tAn\n2\t\n1\tLan\n"), "mrn")
	require.ErrorContains(t, err, `line 4: column "mrn" is "1", as on line 2`)
}

func TestFooterWithTheLengthOfSerialIdentifiersIsRefused(t *testing.T) {
	for _, rows := range []string{"P1001\nP1002\nCOUNT", "M1001\nF1002\nCOUNT", "p-101\np-102\ncount", "1001A\n1002B\nCOUNT", "P01\nP02\nEND"} {
		_, err := ReadList(writeFile(t, "mrn\n"+rows), "mrn")
		require.ErrorContains(t, err, "line 4:", rows)
	}
}

func TestCodesAreNotWrittenToAPlantedFile(t *testing.T) {
	list, err := ReadList(writeFile(t, "mrn\n01\n"), "mrn")
	require.NoError(t, err)
	path := writeFile(t, "")
	if os.Geteuid() != 0 || os.Chown(path, 65534, 65534) != nil {
		t.Skip("the test needs root with the permission to change a file's owner")
	}
	require.NoError(t, os.Chmod(filepath.Dir(path), 0o770))
	_, err = list.CompleteOutput(path, issueCodes, func(int) {})
	require.ErrorContains(t, err, "shared directory")
	require.NoError(t, os.Chmod(filepath.Dir(path), 0o755))
	_, err = list.CompleteOutput(path, issueCodes, func(int) {})
	require.NoError(t, err)
}

func TestInnerIdentifierWithoutADigitIsAccepted(t *testing.T) {
	for _, rows := range []string{"PT_QVQ2Y8EE\nPT_XNBCBKKV\nPT_GX4HKJ9E", "1KAM W35G\nXNBC BKKV\nGX4H KJ9E", "JSMITH2\nALEE\nBTRAN1"} {
		list, err := ReadList(writeFile(t, "mrn\n"+rows+"\n"), "mrn")
		require.NoError(t, err, rows)
		require.Equal(t, 3, list.CountRows(), rows)
	}
}
