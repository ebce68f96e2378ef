package server

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type deviceService struct{ *server }

func (s deviceService) ListDeviceMandates(ctx context.Context, request *fedfencev1.ListDeviceMandatesRequest) (response *fedfencev1.ListDeviceMandatesResponse, err error) {
	patient, err := protocol.IDFromBytes(request.GetPatientId())
	if err != nil {
		return nil, rejectRequest(reasonInvalidArgument, "patient_id: %v", err)
	}
	key := protocol.PublicKey(request.GetDeviceKey())
	if err := key.Validate(); err != nil {
		return nil, rejectRequest(reasonInvalidArgument, "device_key: %v", err)
	}
	if !key.Verify(protocol.EncodeMandateRequest(s.cluster, patient, key), request.GetSignature()) {
		return nil, rejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE, "signature is not device_key's signature of this request for cluster %v", s.cluster)
	}
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	err = runInSlot(ctx, s.scanSlots, func() (err error) {
		nowMs, _ := s.replica.GetLedgerTime()
		response, err = s.ledger.ListDeviceMandates(ctx, patient, key, nowMs)
		return err
	})
	return response, err
}
