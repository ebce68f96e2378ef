package core

import (
	"maps"
	"slices"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// The ledger recognizes the repetition of an accepted command, but a rejection leaves no record, so a
// resent copy could be accepted after its caller saw the rejection. Three rules prevent that: a copy is
// valid in one term, a leader repeats its rejections, and a sender takes one only for its latest term.

// senderHistory is what a leader remembers of one process that sends it requests.
type senderHistory struct {
	settledID uint64
	// rejected has the results of each request after settledID that included a rejection.
	rejected map[uint64][]*v1.Result
}

func hasRejection(response *peerv1.Response) bool {
	return slices.ContainsFunc(response.Results, func(result *v1.Result) bool { return result.Rejection != nil })
}

// newRequestCopy returns the copy of a pending request for the current leader.
func (t *requestTable) newRequestCopy(pending *pendingRequest) *peerv1.Request {
	for t.settledID < t.lastID && t.pending[t.settledID+1] == nil && t.waiting[t.settledID+1] == nil {
		t.settledID++
	}
	pending.term = t.leader.term
	return &peerv1.Request{
		BootId: pending.request.BootId, Id: pending.request.Id, Kind: pending.request.Kind, Credential: pending.request.Credential,
		Term: pending.term, SettledId: t.settledID,
	}
}

// updateSenderHistory returns the history of the sender of request.
func (l *leadership) updateSenderHistory(request *peerv1.Request) *senderHistory {
	history := l.senders[request.BootId]
	if history == nil {
		history = &senderHistory{rejected: map[uint64][]*v1.Result{}}
		l.senders[request.BootId] = history
	}
	history.settledID = max(history.settledID, request.SettledId)
	return history
}

func (l *leadership) deleteSettledRejections() {
	for _, history := range l.senders {
		maps.DeleteFunc(history.rejected, func(id uint64, _ []*v1.Result) bool { return id <= history.settledID })
	}
}
