package server

import (
	"bytes"
	"context"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type deviceService struct {
	*server
	statuses *statusQueue
}

type deviceRequest interface {
	GetPatientId() []byte
	GetDeviceKey() []byte
	GetSignature() []byte
}

func (s deviceService) authenticateDevice(ctx context.Context, request deviceRequest) (protocol.PatientID, protocol.PublicKey, error) {
	patient, err := protocol.IDFromBytes(request.GetPatientId())
	if err != nil {
		return patient, nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "patient_id: %v", err)
	}
	key := protocol.PublicKey(request.GetDeviceKey())
	if err := key.Validate(); err != nil {
		return patient, nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "device_key: %v", err)
	}
	if !key.Verify(protocol.EncodeMandateRequest(s.cluster, patient, key), request.GetSignature()) {
		return patient, nil, rpcerror.RejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE, "signature is not device_key's signature of this request for cluster %v", s.cluster)
	}
	return patient, key, limits.GetCall(ctx).ChargeCaller(string(patient[:]) + string(key))
}

func (s deviceService) ListDeviceMandates(ctx context.Context, request *fedfencev1.ListDeviceMandatesRequest) (*fedfencev1.ListDeviceMandatesResponse, error) {
	patient, key, err := s.authenticateDevice(ctx, request)
	if err != nil {
		return nil, err
	}
	response, err := readMandates(ctx, s.server, func(nowMs int64) (*fedfencev1.ListDeviceMandatesResponse, error) {
		return readWithinMemory(ctx, s.server, func(r *reader.Reader) (*fedfencev1.ListDeviceMandatesResponse, error) {
			return r.ListDeviceMandates(patient, key, nowMs)
		})
	}, listGrantExpiries)
	if !request.GetReadsValidity() && err == nil {
		err = removeValidities(response)
	}
	for _, mandate := range response.GetMandates() {
		terms := mandate.GetSignedTerms()
		if slices.ContainsFunc(request.GetKnownTermsHashes(), func(hash []byte) bool { return bytes.Equal(hash, terms.GetHash()) }) {
			mandate.SignedTerms = &fedfencev1.Terms{Version: terms.GetVersion(), Hash: terms.GetHash()}
		}
	}
	return response, err
}

func listGrantExpiries(response *fedfencev1.ListDeviceMandatesResponse) (expiriesMs []int64) {
	for _, mandate := range response.GetMandates() {
		payload, _ := protocol.ParsePayload(mandate.GetGrant().GetPayload()) // The reader has parsed it.
		if grant, isGrant := payload.(*protocol.Grant); isGrant {
			expiriesMs = append(expiriesMs, grant.ExpiryMs)
		}
	}
	return expiriesMs
}
