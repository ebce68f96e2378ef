package protocol

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"
)

const exampleCheckpoint = "example.com/behind-the-sofa\n20852163\nCsUYapGGPo4dkMgIAUqom/Xajj7h2fB2MPA3j2jxq2I=\n"

func newSeededKey(seed byte) (ed25519.PublicKey, ed25519.PrivateKey) {
	key := ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))
	return key.Public().(ed25519.PublicKey), key
}

// signTestList lists the replicas r0, r1 and so on, with the keys of seeds.
func signTestList(t *testing.T, rootSeed byte, seeds ...byte) (*Witness, []byte) {
	list := WitnessList{Name: "clinic.example", Sequence: 1}
	for index, seed := range seeds {
		key, _ := newSeededKey(seed)
		list.Replicas = append(list.Replicas, WitnessReplica{Name: fmt.Sprint("r", index), CosigningKey: key})
	}
	content, err := json.Marshal(list)
	require.NoError(t, err)
	rootKey, root := newSeededKey(rootSeed)
	return &Witness{list.Name, rootKey}, append(ed25519.Sign(root, append([]byte(WitnessListDomain), content...)), content...)
}

// The expected bytes restate c2sp.org/tlog-cosignature and docs/reference/witness.md.
func TestCosignatureHasTheBytesOfTheSpecification(t *testing.T) {
	publicKey, key := newSeededKey(1)
	signed := (&WitnessList{Name: "clinic.example", Signed: []byte("list")}).CosignCheckpoint("r0", key, exampleCheckpoint, time.Unix(1679315147, 0))
	keyHash := sha256.Sum256(append([]byte("clinic.example/r0\n\x04"), publicKey...))
	signature := ed25519.Sign(key, []byte("cosignature/v1\ntime 1679315147\n"+exampleCheckpoint))
	expected := slices.Concat(keyHash[:4], []byte{0, 0, 0, 0, 0x64, 0x18, 0x50, 0xcb}, signature)
	binding := append(make([]byte, 4), ed25519.Sign(key, fmt.Appendf(nil, "fedfence/witness-binding/1\n%x\n%s", sha256.Sum256([]byte("list")), exampleCheckpoint))...)
	require.Equal(t, exampleCheckpoint+"\n— clinic.example/r0 "+base64.StdEncoding.EncodeToString(expected)+
		"\n— fedfence/witness-binding/1/r0 "+base64.StdEncoding.EncodeToString(binding)+"\n", signed)
	_, err := note.Open([]byte(signed), note.VerifierList())
	require.ErrorAs(t, err, new(*note.UnverifiedNoteError), "the note is well-formed")
}

func TestOnlyDistinctListedKeysFormAMajority(t *testing.T) {
	witness, signedList := signTestList(t, 9, 1, 2, 3)
	list, err := witness.OpenList(signedList)
	require.NoError(t, err)
	cosign := func(name string, seed byte, text string) string {
		_, key := newSeededKey(seed)
		return strings.TrimPrefix(list.CosignCheckpoint(name, key, text, time.Now()), text+"\n")
	}
	formatList := func(rootSeed byte, seeds ...byte) string {
		_, signed := signTestList(t, rootSeed, seeds...)
		return (&WitnessList{Signed: signed}).FormatLine()
	}
	first, second := cosign("r0", 1, exampleCheckpoint), cosign("r1", 2, exampleCheckpoint)
	// The later list replaces the key of r0.
	_, signedList = signTestList(t, 9, 4, 2, 3)
	_, secondKey := newSeededKey(2)
	laterSecond := strings.TrimPrefix((&WitnessList{Name: list.Name, Signed: signedList}).CosignCheckpoint("r1", secondKey, exampleCheckpoint, time.Now()), exampleCheckpoint+"\n")
	secondCosignature, secondBinding, _ := strings.Cut(second, "\n")
	for name, test := range map[string]struct {
		lines            string
		expectedReplicas []string
	}{
		"majority":           {first + second + list.FormatLine(), []string{"r0", "r1"}},
		"repeated line":      {first + first + list.FormatLine(), []string{"r0"}},
		"renamed line":       {first + cosign("r1", 1, exampleCheckpoint) + list.FormatLine(), []string{"r0"}},
		"unlisted key":       {first + cosign("r1", 4, exampleCheckpoint) + list.FormatLine(), []string{"r0"}},
		"other checkpoint":   {first + cosign("r1", 2, strings.Replace(exampleCheckpoint, "63", "64", 1)) + list.FormatLine(), []string{"r0"}},
		"truncated line":     {first + second[:50] + "\n" + list.FormatLine(), []string{"r0"}},
		"no binding":         {first + secondCosignature + "\n" + list.FormatLine(), []string{"r0"}},
		"only a binding":     {first + secondBinding + list.FormatLine(), []string{"r0"}},
		"earlier list":       {first + laterSecond + list.FormatLine(), []string{"r0"}},
		"later list":         {first + laterSecond + formatList(9, 4, 2, 3), []string{"r1"}},
		"no list":            {first + second, []string{}},
		"other root":         {first + second + formatList(8, 1, 2, 3), []string{}},
		"repeated key":       {first + cosign("r1", 1, exampleCheckpoint) + formatList(9, 1, 1, 3), []string{}},
		"list of five":       {first + second + formatList(9, 1, 2, 3, 4, 5), []string{}},
		"no signature lines": {"", []string{}},
	} {
		expected := Cosigning{witness.Name, name == "majority", test.expectedReplicas}
		require.Equal(t, expected, witness.CheckCosignatures(exampleCheckpoint+"\n"+test.lines), name)
	}
}
