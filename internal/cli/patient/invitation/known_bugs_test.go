package invitation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugLabelAmongNamesIsInvited(t *testing.T) {
	list, err := ReadList(writeFile(t, "name\nVũ Lan\nKhoa Nhi\nLê An\n"), "name")
	const message = "if the label is now refused, update invite-all-invites-label-rows.md"
	require.NoError(t, err, message)
	require.Equal(t, 3, list.CountRows(), message)
}
