package server

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const replicaListInterval = time.Second

// runReplicaList saves the replicas' addresses for the next start, until ctx ends. While the view
// is stale it reads them and the cluster file again, because all replicas may have moved.
func (s *server) runReplicaList(ctx context.Context) {
	var saved []protocol.Server
	warnings := rate.Sometimes{Interval: time.Minute}
	for isLast := false; !isLast; _ = timeutil.Sleep(ctx, replicaListInterval) {
		isLast = ctx.Err() != nil
		var err error
		if _, isFresh := s.view.GetTime(time.Now()); !isFresh {
			var ledgers []protocol.Server
			ledgers, err = s.config.LoadReplicaList()
			for _, ledger := range ledgers {
				s.ledger.getReplica(ledger.Address)
			}
		} else if current := s.listReplicas(); !slices.Equal(current, saved) {
			if err = s.config.SaveReplicaList(current); err == nil {
				saved = current
			}
		}
		if err != nil {
			warnings.Do(func() { s.config.Logger.Warn("list of replicas not updated", "error", err) })
		}
	}
}

func (s *server) listReplicas() (ledgers []protocol.Server) {
	for _, member := range s.view.GetPresence().Replicas {
		if !protocol.IsGateway(member.GetName()) {
			ledgers = append(ledgers, protocol.Server{Name: member.GetName(), Address: member.GetAddress()})
		}
	}
	return ledgers
}
