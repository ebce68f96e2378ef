package ledgerapi

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
)

// FuzzParseHeader requires the fast path to frame a request as net/http does, because they share connections.
func FuzzParseHeader(f *testing.F) {
	path := newFastPath(new(server))
	f.Add(formatCall(rpc.PatientServiceWriteProcedure, "Connect-Timeout-Ms: 250\r\nConnection: close\r\n", []byte("body")))
	f.Add(formatCall(rpc.PatientServiceGetAuditProcedure, "User-Agent: a\r\nAccept: */*\r\nConnect-Protocol-Version: 1\r\n", nil))
	f.Fuzz(func(t *testing.T, stream string) {
		actual, isFast := path.parseHeader([]byte(stream))
		if !isFast {
			return
		}
		input := strings.NewReader(stream)
		reader := bufio.NewReader(input)
		expected, err := http.ReadRequest(reader)
		require.NoError(t, err)
		require.Equal(t, []any{expected.URL.Path, len(stream) - input.Len() - reader.Buffered(), int(expected.ContentLength), expected.Close},
			[]any{actual.procedure, actual.headerSize, actual.bodySize, actual.closesConnection})
	})
}
