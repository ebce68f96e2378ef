package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ErrNoWitness is the error of GetCosigning and CheckCosigning in an exchange without a witness.
var ErrNoWitness = errors.New("the exchange has no witness")

// CosignedRecord is the record that a receipt proves, and the witness replicas that have cosigned a checkpoint with it.
type CosignedRecord struct {
	protocol.Cosigning
	Record *fedfencev1.Record
}

// ListRevokedStudies returns the IDs of the studies for which the record ends consent. That is
// protocol.AllStudies alone if it ends all, and none for a grant. A dishonest ledger may name the position of another write.
func (r *CosignedRecord) ListRevokedStudies() (studyIDs []uint32) {
	command := r.Record.GetCommand()
	payload, _ := protocol.ParsePayload(command.GetRevocation().GetPayload())
	switch revocation, hasStudyID := payload.(*protocol.Revocation); {
	case hasStudyID:
		return []uint32{revocation.Study}
	case command.GetRevocation() != nil:
		return []uint32{r.Record.GetRevokedStudyId()}
	case command.GetRegistrarRevoke() != nil, command.GetRotateKey() != nil:
		return []uint32{protocol.AllStudies}
	case command.GetDeviceRemoval() != nil:
		for _, ended := range r.Record.GetEnded() {
			studyIDs = append(studyIDs, ended.GetStudyId())
		}
	}
	return studyIDs
}

// GetCosigning fetches the receipt of the patient's write at position, and returns the result of CheckCosigning.
// Show a revocation as unconfirmed until IsCosigned is set, which usually takes less than a second.
func (p *Patient) GetCosigning(ctx context.Context, position uint64, options ...CallOption) (*CosignedRecord, error) {
	response, err := p.GetReceipt(ctx, position, options...)
	if err != nil {
		return nil, err
	}
	return p.client.CheckCosigning(response.GetReceipt(), p.newHeader().Patient, position)
}

// CheckCosigning verifies that receipt proves a record of patient at position, and checks the cosignatures
// of GetWitness. It opens no connection, and trusts no key of the ledger.
func (c *Client) CheckCosigning(receipt string, patient protocol.PatientID, position uint64) (*CosignedRecord, error) {
	witness := c.GetWitness()
	if witness == nil {
		return nil, ErrNoWitness
	}
	proof, err := protocol.ParseProof([]byte(receipt))
	var record *fedfencev1.Record
	if err == nil {
		record, err = openProvenRecord(c.Cluster(), proof)
	}
	if err != nil {
		return nil, fmt.Errorf("receipt is invalid: %w", err)
	}
	if proof.Index+1 != position || !namesPatient(record.GetCommand(), patient) {
		return nil, fmt.Errorf("receipt proves the record at position %d, expected a write of this patient at position %d", proof.Index+1, position)
	}
	return &CosignedRecord{witness.CheckCosignatures(string(proof.SignedCheckpoint)), record}, nil
}

// openProvenRecord returns the record that proof places in a checkpoint of the exchange.
func openProvenRecord(cluster *protocol.Cluster, proof protocol.Proof) (*fedfencev1.Record, error) {
	text, _, _ := strings.Cut(string(proof.SignedCheckpoint), "\n\n")
	origin, size, root, isCheckpoint := protocol.ParseCheckpoint(text + "\n")
	if !isCheckpoint || !slices.ContainsFunc(append(slices.Clip(cluster.PreviousIDs), cluster.ID), func(id protocol.ClusterID) bool { return protocol.FormatOrigin(id) == origin }) {
		return nil, fmt.Errorf("expected a checkpoint of the exchange %v", cluster.GetExchangeID())
	}
	// The second line of the note is the content.
	_, encoded, _ := bytes.Cut(proof.Extra, []byte("\n"))
	encoded, _, _ = bytes.Cut(encoded, []byte("\n"))
	data, err := base64.StdEncoding.AppendDecode(nil, encoded)
	content, record := new(fedfencev1.ReceiptContent), new(fedfencev1.Record)
	if err := cmp.Or(err, proto.Unmarshal(data, content)); err != nil {
		return nil, fmt.Errorf("extra line: %w", err)
	}
	return record, cmp.Or(proof.CheckInclusion(tlog.RecordHash(content.GetRecord()), size, root), proto.Unmarshal(content.GetRecord(), record))
}

// namesPatient is also true of a restore, which concerns every patient.
func namesPatient(command *fedfencev1.Command, patient protocol.PatientID) bool {
	signed := cmp.Or(command.GetRevocation(), command.GetDeviceRemoval(), command.GetGrant(), command.GetDeviceLink(), command.GetKeyAuthorization())
	if payload, err := protocol.ParsePayload(signed.GetPayload()); err == nil {
		return payload.GetHeader().Patient == patient
	}
	return command.GetRestore() != nil || bytes.Equal(command.GetRegistrarRevoke().GetPatientId(), patient[:]) || bytes.Equal(command.GetRotateKey().GetPatientId(), patient[:])
}
