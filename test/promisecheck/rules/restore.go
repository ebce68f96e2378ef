package rules

import (
	"bytes"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// applyRestore only aborts the open rounds. Every other rule therefore spans the restore, which checks
// P11: the restored log has all that any client saw, and mandates and studies continue.
func (c *checker) applyRestore(record *v1.Record) {
	restore := record.GetCommand().GetRestore()
	if restore == nil {
		return
	}
	c.expectCondition("P11/log-is-complete", restore.GetLogComplete(), "position %d restores an incomplete log", record.GetPosition())
	for _, s := range c.studies {
		c.abortOpenRound(record, s)
	}
	c.restore = record
}

// namesLostCluster reports whether write was signed for the cluster that the restore replaced, and may have been answered by its successor.
func (c *checker) namesLostCluster(write trace.Write) bool {
	payload, err := protocol.ParsePayload(write.Payload)
	if err != nil || c.restore == nil || protocol.NamesExchange(payload) {
		return false
	}
	clusterID := payload.GetHeader().Cluster
	return bytes.Equal(clusterID[:], c.restore.GetCommand().GetRestore().GetPreviousClusterId()) && c.mayPrecede(c.restore.GetPosition(), write.Reply)
}
