package client_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestRevocationThatALostKeyDidNotSignFailsOnce(t *testing.T) {
	t.Parallel()
	for _, study := range []uint32{1, protocol.AllStudies} {
		p := newTestPhone(t)
		p.joinStudy(1)
		// The device has never read the mandate, so it signs no write.
		p.revokeOffline(study)
		path := p.getStatePath()
		p.deviceKey = generateKey(t)
		p.mock.serveHandler(connect.NewUnaryHandlerSimple(fedfencev1connect.DeviceServiceListDeviceMandatesProcedure,
			func(context.Context, *fedfencev1.ListDeviceMandatesRequest) (*fedfencev1.ListDeviceMandatesResponse, error) {
				return new(fedfencev1.ListDeviceMandatesResponse), nil
			}))
		for _, expectedErr := range []error{client.ErrDeviceKeyReplaced, nil} {
			linked, _ := p.startProcess(nil)
			linked.Patient.PersistAt(path)
			require.ErrorIs(t, linked.Patient.ResendRevocations(t.Context()), expectedErr)
		}
	}
}
