package server

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/disclosure"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestEveryResponseToAResearcherIsFiltered(t *testing.T) {
	// These describe only the patient whose signature or enrollment code authorizes the call.
	patientProcedures := []string{
		rpc.PatientServiceWriteProcedure, rpc.PatientServiceWriteBatchProcedure, rpc.PatientServiceGetAuditProcedure, rpc.PatientServiceGetKeyPositionProcedure,
		rpc.ReceiptServiceGetReceiptProcedure, rpc.DeviceServiceListDeviceMandatesProcedure, rpc.EnrollmentServiceRedeemEnrollmentCodeProcedure,
	}
	for procedure, p := range limits.Policies {
		if (p.Public || slices.Contains(p.Roles, pki.RoleResearcher)) && !slices.Contains(patientProcedures, procedure) {
			method, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(procedure[1:], "/", ".")))
			require.NoError(t, err)
			require.True(t, disclosure.IsClassified(method.(protoreflect.MethodDescriptor).Output()), "classify the response of %s in package disclosure", procedure)
		}
	}
}
