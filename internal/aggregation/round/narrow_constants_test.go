package round

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestEarlierDeviceSkipsAModelWithNarrowConstants(t *testing.T) {
	const valueCount, header = 17_000_000, `{"mask":{"dtype":"BOOL","shape":[17000000],"data_offsets":[0,17000000]}}`
	f := newFixture(t, t.TempDir(), valueCount/4)
	f.model = slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), make([]byte, valueCount))
	_, r := f.getOpenRound(1)
	for encodings, expectedKind := range map[protocol.Encodings]string{protocol.AllEncodings: "", 0: upgradeRequiredKind} {
		task, err := f.loadTask(t.Context(), r, encodings)
		require.NoError(t, err)
		prefix := (&protocol.StudyOutcome{Assignment: new(protocol.Assignment)}).AppendPrefix(new(protocol.SessionReply).AppendHeader(nil), len(task))
		reply, err := protocol.ParseSessionReply(append(prefix, task...))
		require.NoError(t, err)
		assignment := reply.Outcomes[0].Assignment
		require.Equal(t, expectedKind, assignment.QueryKind)
		require.Equal(t, expectedKind == "", len(assignment.Model) > valueCount)
	}
}
