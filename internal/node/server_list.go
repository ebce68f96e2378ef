package node

import (
	"math"
	"net/http"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// serverListLifetime is how long a node without a majority still advertises its list.
	serverListLifetime = 5 * time.Second
	// minLeaderTenureMs is the time that a new leader needs to hear of every running aggregator.
	minLeaderTenureMs = 2000
	// maxListedRevocationCount of the latest revocations take half of protocol.MaxServerListSize.
	maxListedRevocationCount = 30
	// successorSequence makes every client of a replaced cluster fetch the statement.
	successorSequence = math.MaxInt64
)

// ServerListSource holds the server list that a node advertises to clients. The zero
// value and nil advertise nothing. It is safe for concurrent use.
type ServerListSource struct {
	current atomic.Pointer[confirmedServerList]
	trust   atomic.Pointer[fedfencev1.NodeTrust]
	// sequence is that of the node's statement, or successorSequence.
	sequence atomic.Uint64
}

type confirmedServerList struct {
	list         protocol.ServerList
	encoded, tag string
	confirmedAt  time.Time
}

// ConfirmList takes the members and the aggregators from the reply to a heartbeat.
func (s *ServerListSource) ConfirmList(reply *fedfencev1.HeartbeatResponse) {
	if reply.GetLeaderTenureMs() < minLeaderTenureMs {
		return
	}
	list := protocol.ServerList{Sequence: s.sequence.Load(), Aggregators: make([]protocol.Server, 0, len(reply.GetAggregators()))}
	for _, member := range reply.GetMembers() {
		// A member without an incarnation has never started.
		if member.GetVoter() || member.GetIncarnation() != 0 {
			list.Ledgers = append(list.Ledgers, protocol.Server{Name: member.GetName(), Address: member.GetAddress(), Site: member.GetSite()})
		}
	}
	for _, presence := range reply.GetAggregators() {
		list.Aggregators = append(list.Aggregators, protocol.Server{Name: presence.GetName(), Address: presence.GetDeviceAddress(), Site: presence.GetSite()})
	}
	revocations := s.trust.Load().GetRevocations()
	for _, revocation := range revocations[max(0, len(revocations)-maxListedRevocationCount):] {
		list.Revocations = append(list.Revocations, protocol.NodeRevocation{Name: revocation.GetName(), Signature: revocation.GetSignature()})
	}
	confirmed := &confirmedServerList{list: list, confirmedAt: time.Now()}
	if previous := s.current.Load(); previous != nil && areListsEqual(previous.list, list) {
		confirmed.encoded, confirmed.tag = previous.encoded, previous.tag
	} else {
		confirmed.encoded = list.EncodeHeader()
		confirmed.tag = protocol.ComputeServerListTag(confirmed.encoded)
	}
	s.current.Store(confirmed)
}

func areListsEqual(a, b protocol.ServerList) bool {
	return a.Sequence == b.Sequence && slices.Equal(a.Ledgers, b.Ledgers) && slices.Equal(a.Aggregators, b.Aggregators) && reflect.DeepEqual(a.Revocations, b.Revocations)
}

// GetUpdate returns the encoded list for a client that sent clientTag, or "" if it gets none.
func (s *ServerListSource) GetUpdate(clientTag string) string {
	if s == nil || clientTag == "" {
		return ""
	}
	if s.sequence.Load() == successorSequence {
		return protocol.ServerList{Sequence: successorSequence}.EncodeHeader()
	}
	if list := s.current.Load(); list != nil && list.tag != clientTag && time.Since(list.confirmedAt) < serverListLifetime {
		return list.encoded
	}
	return ""
}

// WrapHandler adds the result of GetUpdate to each response of next.
func (s *ServerListSource) WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if encoded := s.GetUpdate(request.Header.Get(protocol.ServerListHeader)); encoded != "" {
			writer.Header().Set(protocol.ServerListHeader, encoded)
		}
		next.ServeHTTP(writer, request)
	})
}
