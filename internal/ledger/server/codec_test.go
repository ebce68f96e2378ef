package server

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestRequestWithTooManyValuesIsRefusedBeforeDecoding(t *testing.T) {
	c := startCluster(t)
	newBatch := func(count int, write *fedfencev1.SignedPayload) proto.Message {
		return &fedfencev1.WriteBatchRequest{Writes: slices.Repeat([]*fedfencev1.SignedPayload{write}, count)}
	}
	nested := &fedfencev1.CreateStudyRequest{Terms: &fedfencev1.Terms{Scope: &fedfencev1.Scope{Fields: make([]string, 100_000)}}}
	for _, codec := range []connect.Codec{binaryCodec{}, jsonCodec("json"), jsonCodec("json; charset=utf-8")} {
		postRequest := func(procedure string, message proto.Message) (statusCode int, body string) {
			data, err := codec.Marshal(message)
			require.NoError(t, err)
			response, err := c.httpClients[pki.RoleResearcher].Post(c.getURL(0)+procedure, "application/"+codec.Name(), bytes.NewReader(data))
			require.NoError(t, err)
			defer response.Body.Close()
			data, err = io.ReadAll(response.Body)
			require.NoError(t, err)
			return response.StatusCode, string(data)
		}
		for procedure, message := range map[string]proto.Message{
			rpc.PatientServiceWriteBatchProcedure: newBatch(100_000, new(fedfencev1.SignedPayload)), rpc.StudyServiceCreateStudyProcedure: nested,
		} {
			statusCode, body := postRequest(procedure, message)
			require.Equal(t, http.StatusBadRequest, statusCode)
			require.Contains(t, body, errTooManyValues.Error(), codec.Name())
		}
		statusCode, body := postRequest(rpc.PatientServiceWriteBatchProcedure, newBatch(1000, &fedfencev1.SignedPayload{Payload: make([]byte, 99), Signature: []byte{1}}))
		require.Equal(t, http.StatusOK, statusCode, body)
	}
}

// FuzzCountBinaryValues requires that no encoding decodes to more elements than were counted.
func FuzzCountBinaryValues(f *testing.F) {
	valid, err := proto.Marshal(&fedfencev1.CreateStudyRequest{Name: "a", Terms: &fedfencev1.Terms{Scope: &fedfencev1.Scope{Fields: make([]string, 9)}}})
	require.NoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		request := new(fedfencev1.CreateStudyRequest)
		count := countBinaryValues(data, request.ProtoReflect().Descriptor(), 0)
		// Decoding allocates also before it fails.
		_ = proto.Unmarshal(data, request)
		require.GreaterOrEqual(t, count, min(len(request.GetTerms().GetScope().GetFields()), maxRequestValueCount+1))
	})
}
