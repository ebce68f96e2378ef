package node

import (
	"net/http"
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
)

// ServerListSource holds the server list that a node advertises to clients. The zero
// value and nil advertise nothing. It is safe for concurrent use.
type ServerListSource struct {
	current atomic.Pointer[confirmedServerList]
	trust   atomic.Pointer[fedfencev1.NodeTrust]
}

type confirmedServerList struct {
	encoded, tag string
	confirmedAt  time.Time
}

// ConfirmList takes the members and the aggregators from the reply to a heartbeat.
func (s *ServerListSource) ConfirmList(reply *fedfencev1.HeartbeatResponse) {
	if reply.GetLeaderTenureMs() < minLeaderTenureMs {
		return
	}
	var list protocol.ServerList
	for _, member := range reply.GetMembers() {
		// A member without an incarnation has never started.
		if member.GetVoter() || member.GetIncarnation() != 0 {
			list.Ledgers = append(list.Ledgers, protocol.Server{Name: member.GetName(), Address: member.GetAddress()})
		}
	}
	for _, presence := range reply.GetAggregators() {
		list.Aggregators = append(list.Aggregators, protocol.Server{Name: presence.GetName(), Address: presence.GetDeviceAddress()})
	}
	revocations := s.trust.Load().GetRevocations()
	for _, revocation := range revocations[max(0, len(revocations)-maxListedRevocationCount):] {
		list.Revocations = append(list.Revocations, protocol.NodeRevocation{Name: revocation.GetName(), Signature: revocation.GetSignature()})
	}
	encoded := list.EncodeHeader()
	s.current.Store(&confirmedServerList{encoded, protocol.ComputeServerListTag(encoded), time.Now()})
}

// GetUpdate returns the encoded list for a client that sent clientTag, or "" if it gets none.
func (s *ServerListSource) GetUpdate(clientTag string) string {
	if s == nil || clientTag == "" {
		return ""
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
