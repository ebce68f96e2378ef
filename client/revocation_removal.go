package client

import (
	"context"
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// isFormatRefused is true of the answer of a ledger below cluster version 4. A replica of an earlier release reports an unknown domain tag.
func isFormatRefused(err error) bool {
	return IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_CLUSTER_VERSION) || IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT)
}

// commitRemoval sends a device removal. If the ledger has no such write yet, it revokes each study whose active
// mandate names the device, and returns an error for which isFormatRefused is true.
func (p *Patient) commitRemoval(ctx context.Context, removal *protocol.DeviceRemoval, options []CallOption) (*fedfencev1.Receipt, error) {
	receipt, refusalErr := p.commitPayload(ctx, removal, options)
	if !isFormatRefused(refusalErr) {
		return receipt, refusalErr
	}
	audit, err := p.fetchConsentHistory(ctx, options)
	if err != nil {
		return nil, err
	}
	var revocations []RevocationRequest
	for _, listed := range audit.GetMandates() {
		namesDevice := slices.ContainsFunc(listed.GetDeviceKeys(), func(key []byte) bool { return slices.Equal(key, removal.Key) })
		if namesDevice && listed.GetState() == fedfencev1.MandateState_MANDATE_STATE_ACTIVE {
			revocations = append(revocations, p.addRevocation(RevocationRequest{Study: listed.GetMandate().GetStudyId(), StudyName: listed.GetStudyName()}))
		}
	}
	p.saveBeforeSending()
	for _, request := range revocations {
		if _, err := p.sendRevocation(ctx, request, options); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w (%d ended now), and the next grant or revocation at cluster version 4 makes its removal permanent: %w", ErrRemovalDeferred, len(revocations), refusalErr)
}
