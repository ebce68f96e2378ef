package client

import (
	"context"
	"errors"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// LinkDevice adds a device to the patient's audit, so that each of their clients can offer it. It requires cluster version 4.
func (p *Patient) LinkDevice(ctx context.Context, deviceKey protocol.PublicKey, options ...CallOption) (*fedfencev1.Receipt, error) {
	validity, err := p.FetchValidity(ctx, options...)
	if err != nil {
		return nil, err
	}
	return sendUntilUnexpired(validity, func(validity protocol.Validity) (*fedfencev1.Receipt, error) {
		return p.commitPayload(ctx, &protocol.DeviceLink{Header: p.newHeader(), Validity: validity, Key: deviceKey}, options)
	})
}

// ErrRemovalDeferred is the result of RemoveDevice below cluster version 4, which has no removal. The outbox keeps the removal.
var ErrRemovalDeferred = errors.New("no active mandate names the device")

// RemoveDevice is Revoke for every mandate that names deviceKey, also for its other
// devices. No later grant of the patient can name that key. Below cluster version 4 it revokes
// those mandates' studies instead, and returns ErrRemovalDeferred.
func (p *Patient) RemoveDevice(ctx context.Context, deviceKey protocol.PublicKey, options ...CallOption) (*fedfencev1.Receipt, error) {
	if deviceKey.Algorithm() == 0 {
		return nil, fmt.Errorf("device key: %w", deviceKey.Validate())
	}
	return p.revokeStudy(ctx, RevocationRequest{DeviceKey: deviceKey}, options)
}
