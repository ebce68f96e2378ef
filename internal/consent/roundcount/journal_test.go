package roundcount

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestCopyOfAJournalInAnyPartsHasItsTally(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		journal, copied, copiedSize, expected := NewJournal("first"), new(Journal), 0, NewTally()
		expected.AggregatorNames = []string{"first", "second"}
		journal.AddTally(NewJournal("second").ConvertToProto(1, 2))
		mandates := rapid.OneOf(rapid.Uint32Range(0, 5), rapid.Uint32())
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				set, mandate := rapid.SampledFrom([]Set{Selected, Accepted, Excluded, AcceptedAlone}).Draw(t, "set"), mandates.Draw(t, "mandate")
				journal.AddMandate(set, mandate)
				map[Set]func(uint32){
					Selected: expected.Selected.Add, Accepted: expected.Accepted.Add, Excluded: expected.Excluded.Add, AcceptedAlone: expected.AcceptedAlone.Add,
				}[set](mandate)
			},
			"refuse": func(t *rapid.T) {
				code, mandate, size := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "code"), mandates.Draw(t, "mandate"), len(journal.GetEntries(0))
				journal.AddRefusal(code, mandate)
				require.Equal(t, getOrAddBitmap(expected.refused, code).CheckedAdd(mandate), len(journal.GetEntries(size)) > 0)
			},
			"copy": func(t *rapid.T) {
				entries := journal.GetEntries(copiedSize)
				copied.AddEntries(entries)
				// After a lost reply, the next part includes this one.
				if rapid.Bool().Draw(t, "is_answered") {
					copiedSize += len(entries)
				}
				for _, actual := range []*Journal{journal, copied} {
					require.True(t, proto.Equal(expected.ConvertToProto(1, 2), actual.ConvertToProto(1, 2)))
				}
			},
		})
	})
}
