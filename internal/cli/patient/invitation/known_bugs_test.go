package invitation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugLabelBetweenCodesIsInvited(t *testing.T) {
	list, err := ReadList(writeFile(t, "mrn,name\n1001,An\n1002,Binh\nWard B,\n1003,Hoa\n1004,Lan\n"), "mrn")
	const message = "if the label is now refused, update invite-all-invites-label-rows.md"
	require.NoError(t, err, message)
	require.Equal(t, 5, list.CountRows(), message)
}
