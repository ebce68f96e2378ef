package rules

import (
	"bytes"
	"cmp"
	"slices"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

func (c *checker) applyRegistrarRecord(record *v1.Record) {
	command := record.GetCommand()
	if p := c.getPatient(command.GetRegistrarRevoke().GetPatientId()); p != nil {
		kind := v1.RevocationKind_REVOCATION_KIND_REGISTRAR
		if command.GetRegistrarRevoke().GetClosesAccount() {
			kind, p.closure = v1.RevocationKind_REVOCATION_KIND_ACCOUNT_CLOSURE, cmp.Or(p.closure, record)
		}
		c.applyRevocation(record, p, kind, protocol.AllStudies)
	}
	if p := c.getPatient(command.GetRotateKey().GetPatientId()); p != nil {
		kind := v1.RevocationKind_REVOCATION_KIND_KEY_ROTATION
		if bytes.Equal(command.GetRotateKey().GetPublicKey(), protocol.GetDisabledKey()) {
			kind = v1.RevocationKind_REVOCATION_KIND_KEY_DISABLED
		}
		c.applyRevocation(record, p, kind, protocol.AllStudies)
		p.keyPositions = append(p.keyPositions, record.GetPosition())
	}
	if p := c.getPatient(command.GetEnroll().GetPatientId()); p != nil {
		p.keyPositions = append(p.keyPositions, record.GetPosition())
	}
}

// checkSigner requires that signerKey is empty, or was authorized in the current key generation.
func (c *checker) checkSigner(record *v1.Record, p *patient, signerKey []byte) {
	if len(signerKey) == 0 {
		return
	}
	c.expectCondition("keys/authorized-signer", slices.ContainsFunc(p.authorizedKeys, func(key *v1.AuthorizedKey) bool {
		return bytes.Equal(key.GetPublicKey(), signerKey) && key.GetKeyGeneration() == p.getKeyGeneration(record.GetPosition())
	}), "position %d is signed by a key that its key generation has not authorized", record.GetPosition())
}

func (c *checker) applyDeviceRevocation(record *v1.Record, p *patient, revocation *protocol.Revocation) {
	m, signerKey := p.active[revocation.Study], record.GetCommand().GetRevocation().GetSignerKey()
	c.expectCondition("keys/device-revocation", m != nil && m.record.GetPosition() == revocation.GrantPosition && m.namesKey(signerKey),
		"position %d names the grant at %d, which is not active or lacks the signer", record.GetPosition(), revocation.GrantPosition)
	c.applyRevocation(record, p, v1.RevocationKind_REVOCATION_KIND_DEVICE, revocation.Study)
}

// checkAuditAccount requires the authorized keys and the closure as of the audit's position.
func (c *checker) checkAuditAccount(audit trace.Audit, p *patient) {
	position := audit.Response.GetPosition()
	keys := slices.DeleteFunc(slices.Clone(p.authorizedKeys), func(key *v1.AuthorizedKey) bool { return key.GetPosition() > position })
	c.expectCondition("audit/authorized-keys", areMessagesEqual(audit.Response.GetAuthorizedKeys(), keys),
		"%+v at position %d has %d authorized keys that differ from the %d of the log",
		audit.Call, position, len(audit.Response.GetAuthorizedKeys()), len(keys))
	var closureTimeMs int64
	if p.closure.GetPosition() <= position {
		closureTimeMs = p.closure.GetTimeMs()
	}
	c.expectCondition("audit/closure", audit.Response.GetClosureTimeMs() == closureTimeMs,
		"%+v at position %d has closure_time_ms %d, expected %d", audit.Call, position, audit.Response.GetClosureTimeMs(), closureTimeMs)
}
