package limits

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestKnownBugSlowBodiesOfTwoResearchersBlockAThird(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all Pools
		sendBody := func(ctx context.Context, name string, body io.Reader) error {
			return receiveBody(ctx, &all, rpc.StudyServiceCreateStudyProcedure, pki.Identity{Role: pki.RoleResearcher, Name: name}, body)
		}
		for _, name := range []string{"first", "second"} {
			go func() { _ = sendBody(t.Context(), name, &slowBody{t.Context(), ModelRequestBytes - 1<<20}) }()
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.Error(t, sendBody(ctx, "third", bytes.NewReader(make([]byte, ModelRequestBytes))),
			"if the third body is now received, update slow-bodies-hold-command-memory.md")
	})
}
