package server

import (
	"context"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

const serverListInterval = time.Second

// refreshServerList confirms the advertised list with a majority every serverListInterval, until ctx ends.
func (s *server) refreshServerList(ctx context.Context, source *node.ServerListSource) {
	for timeutil.SleepUntilMultiple(ctx, serverListInterval) == nil {
		if reply, err := s.sendHeartbeat(ctx, new(fedfencev1.HeartbeatRequest)); err == nil {
			source.ConfirmList(reply)
		}
	}
}
