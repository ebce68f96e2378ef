package server

import (
	"crypto/tls"
	"errors"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var errHedgeBudget = errors.New("the budget of hedges is spent")

// limitHedges makes config decline a handshake with protocol.HedgeALPN beyond the budget, before any cryptography.
// Devices share no state, so only the server can keep their retry budget.
func limitHedges(config *tls.Config) *tls.Config {
	var budget admission.HedgeBudget
	getConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, protocol.HedgeALPN) {
			budget.RecordRequest()
		} else if !budget.TryAcquireHedge() {
			return nil, errHedgeBudget
		}
		return getConfig(hello)
	}
	return config
}
