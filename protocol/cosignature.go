package protocol

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// cosignatureAlgorithm identifies Ed25519 cosignature/v1 in a key ID of c2sp.org/signed-note.
	cosignatureAlgorithm = 0x04
	keyIDSize            = 4
	timestampSize        = 8
	// witnessListLineName names the signature line that holds a signed WitnessList, after a key ID of zero. Other verifiers ignore it.
	witnessListLineName = "fedfence/witness-replicas/1"
	// bindingDomain begins the line name and the message of a binding: a replica's signature of a checkpoint together with its WitnessList.
	// A cosignature/v1 message has no field for the list, and would also count under an earlier one, beside a replaced key.
	bindingDomain = "fedfence/witness-binding/1"
)

// Cosigning says which replicas of a witness have cosigned a checkpoint.
type Cosigning struct {
	// Witness is the name of the witness.
	Witness string `json:"witness"`
	// IsCosigned is set if Replicas are a majority. A revocation in the checkpoint is then confirmed.
	IsCosigned bool     `json:"cosigned"`
	Replicas   []string `json:"replicas"`
}

func formatSignatureLine(name string, signature []byte) string {
	return fmt.Sprintf("— %s %s\n", name, base64.StdEncoding.EncodeToString(signature))
}

// splitNote returns the text of a signed note with its last newline, and the well-formed signatures by key name.
func splitNote(signed string) (text string, signatures map[string][][]byte) {
	text, lines, _ := strings.Cut(signed, "\n\n")
	signatures = make(map[string][][]byte)
	for line := range strings.Lines(lines) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[0] == "—" {
			if signature, err := base64.StdEncoding.DecodeString(fields[2]); err == nil && len(signature) > keyIDSize {
				signatures[fields[1]] = append(signatures[fields[1]], signature)
			}
		}
	}
	return text + "\n", signatures
}

// describeKey returns the key name and the key ID of a replica's cosignatures.
func (l *WitnessList) describeKey(replica WitnessReplica) (name string, id []byte) {
	name = l.Name + "/" + replica.Name
	hash := sha256.Sum256(slices.Concat([]byte(name), []byte{'\n', cosignatureAlgorithm}, replica.CosigningKey))
	return name, hash[:keyIDSize]
}

func encodeCosignedMessage(timestamp uint64, text string) []byte {
	return fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", timestamp, text)
}

// describeBinding returns the line name and the signed message of a replica's binding of the checkpoint text to l.
func (l *WitnessList) describeBinding(replicaName, text string) (name string, message []byte) {
	return bindingDomain + "/" + replicaName, fmt.Appendf(nil, "%s\n%x\n%s", bindingDomain, sha256.Sum256(l.Signed), text)
}

// CosignCheckpoint returns a note with the checkpoint text, and two lines by the named replica's key: a c2sp.org/tlog-cosignature, and its binding to l.
func (l *WitnessList) CosignCheckpoint(replicaName string, key ed25519.PrivateKey, text string, now time.Time) string {
	name, id := l.describeKey(WitnessReplica{Name: replicaName, CosigningKey: key.Public().(ed25519.PublicKey)})
	timestamp := uint64(now.Unix())
	bindingName, bindingMessage := l.describeBinding(replicaName, text)
	return text + "\n" + formatSignatureLine(name, append(bigEndian.AppendUint64(id, timestamp), ed25519.Sign(key, encodeCosignedMessage(timestamp, text))...)) +
		formatSignatureLine(bindingName, append(make([]byte, keyIDSize), ed25519.Sign(key, bindingMessage)...))
}

// FindBoundCosignature returns the text of a signed checkpoint, and the two lines with which replica counts toward a majority of l, or "".
func (l *WitnessList) FindBoundCosignature(replica WitnessReplica, signed string) (text, lines string) {
	text, line := l.FindCosignature(replica, signed)
	_, signatures := splitNote(signed)
	name, message := l.describeBinding(replica.Name, text)
	for _, signature := range signatures[name] {
		if line != "" && ed25519.Verify(replica.CosigningKey, message, signature[keyIDSize:]) {
			return text, line + formatSignatureLine(name, signature)
		}
	}
	return text, ""
}

// FindCosignature returns the text of a signed checkpoint, and the valid cosignature line of replica under any list, or "" if it has none.
func (l *WitnessList) FindCosignature(replica WitnessReplica, signed string) (text, line string) {
	text, signatures := splitNote(signed)
	name, id := l.describeKey(replica)
	for _, signature := range signatures[name] {
		if content, hasID := bytes.CutPrefix(signature, id); hasID && len(content) == timestampSize+ed25519.SignatureSize &&
			ed25519.Verify(replica.CosigningKey, encodeCosignedMessage(bigEndian.Uint64(content), text), content[timestampSize:]) {
			return text, formatSignatureLine(name, signature)
		}
	}
	return text, ""
}

// FormatLine returns the signature line with which a checkpoint's cosignatures verify under the witness's root key alone.
func (l *WitnessList) FormatLine() string {
	return formatSignatureLine(witnessListLineName, append(make([]byte, keyIDSize), l.Signed...))
}

// CheckCosignatures ignores each line of a signed checkpoint that is invalid or not by w. It does not check the ledger's signature.
func (w *Witness) CheckCosignatures(signed string) Cosigning {
	cosigning := Cosigning{Witness: w.Name, Replicas: []string{}}
	_, signatures := splitNote(signed)
	if len(signatures[witnessListLineName]) == 0 {
		return cosigning
	}
	list, err := w.OpenList(signatures[witnessListLineName][0][keyIDSize:])
	if err != nil {
		return cosigning
	}
	for _, replica := range list.Replicas {
		if _, lines := list.FindBoundCosignature(replica, signed); lines != "" {
			cosigning.Replicas = append(cosigning.Replicas, replica.Name)
		}
	}
	cosigning.IsCosigned = len(cosigning.Replicas) >= WitnessMajority
	return cosigning
}
