package statemachine

import (
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// unresolvedStudy is the consentStudy of a revocation whose study name has no match. No study has this ID.
const unresolvedStudy = math.MaxUint32

// listClusters returns the exchange ID, and then the ID of each successor through the current cluster.
func (o *Options) listClusters() []protocol.ClusterID {
	return append(slices.Clip(o.PreviousClusters), o.Cluster)
}

// resolveStudyName sets the consentStudy of a revocation by name. A patient must not learn the name of an unapproved study.
func (h *head) resolveStudyName(c *command) {
	if c.studyName == "" {
		return
	}
	if study := h.findStudyByName(c.studyName); study != nil && consent.IsPublic(study) {
		c.consentStudy = study.Id
	}
}

// listIdentityKeys returns the identityKey of c, and for a patient's revocation those of its other encodings.
func (h *head) listIdentityKeys(c *command) (keys []schema.Key) {
	study := h.getStudy(c.consentStudy)
	if h.ClusterVersion < ArchiveClusterVersion || c.GetRevocation() == nil || c.revokedGrantPosition != 0 || study == nil && c.consentStudy != protocol.AllStudies {
		return []schema.Key{c.identityKey}
	}
	for _, writeID := range protocol.ListRevocationWriteIDs(c.payload.GetHeader(), c.clusters, c.consentStudy, study.GetName()) {
		keys = append(keys, schema.WriteTable.NewKey().AddBytes(writeID[:]))
	}
	return keys
}

// getIdentityFilter is equal for all encodings of a revocation.
func (c *command) getIdentityFilter() identityFilter {
	if c.payload == nil {
		return newIdentityFilter(c.identityKey)
	}
	nonce := c.payload.GetHeader().Nonce
	return newIdentityFilter(nonce[:])
}

// GetExchangeID returns the ID that revocations of format 2 and device removals must name.
func (l *Ledger) GetExchangeID() protocol.ClusterID { return l.options.listClusters()[0] }
