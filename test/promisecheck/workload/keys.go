package workload

import (
	"context"
	"math/rand/v2"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// maxRecoveryCodeCount is the number of recovery codes that a patient creates in one key generation.
const maxRecoveryCodeCount = 4

// keySteps use other keys than the patient key. They need cluster version 2.
var keySteps = []func(*patient, context.Context, *rand.Rand){
	(*patient).useRecoveryCode, (*patient).revokeAsDevice, (*patient).signWithoutAuthorization,
}

// runKeyStep seldom disables the key, because that ends all mandates.
func (p *patient) runKeyStep(ctx context.Context, random *rand.Rand) {
	if random.IntN(30) == 0 {
		p.disableKey(ctx, random)
		return
	}
	selectRandomElement(random, keySteps)(p, ctx, random)
}

func signWithOtherKey(payload protocol.Payload, key *protocol.PrivateKey) *v1.SignedPayload {
	write := requireNoError(client.Sign(payload, key))
	write.SignerKey = key.PublicKey()
	return write
}

// useRecoveryCode authorizes the key of a new code, and reads the audit with the latest one.
func (p *patient) useRecoveryCode(ctx context.Context, _ *rand.Rand) {
	if len(p.recoveryKeys) < maxRecoveryCodeCount {
		key := requireNoError(protocol.GenerateKey(protocol.P256))
		receipt := p.sendWrite(ctx, p.signPayload(&protocol.KeyAuthorization{Header: p.newHeader(), Key: key.PublicKey()}))
		if receipt == nil {
			return
		}
		p.recoveryKeys, p.recoveryKeyPositions = append(p.recoveryKeys, key), append(p.recoveryKeyPositions, receipt.GetPosition())
	}
	p.readAudit(ctx, p.newRecoveredSender(p.recoveryKeys[len(p.recoveryKeys)-1], p.keyGeneration), 1)
}

func (p *patient) newRecoveredSender(key *protocol.PrivateKey, keyGeneration uint32) *client.Patient {
	return requireNoError(p.client.RestorePatient(p.id, key, client.PatientState{KeyGeneration: keyGeneration, UsesAuthorizedKey: true}))
}

// revokeAsDevice names one of the latest two grants for a study, first with a key that the grant lacks.
func (p *patient) revokeAsDevice(ctx context.Context, random *rand.Rand) {
	study := selectRandomElement(random, p.trace.Studies).GetId()
	mandates := p.listMandates(study)
	if len(mandates) == 0 {
		return
	}
	target := selectRandomElement(random, mandates[max(len(mandates)-2, 0):])
	sign := func(key *protocol.PrivateKey) *v1.SignedPayload {
		target.header.Nonce = protocol.NewID()
		return signWithOtherKey(&protocol.Revocation{Header: target.header, Study: study, GrantPosition: target.position}, key)
	}
	p.sendEvent(ctx, sign(generateKey(random.IntN(2))), trace.Write{Forged: true})
	write := sign(p.deviceKeys[0])
	p.signed = append(p.signed, write)
	p.sendWrite(ctx, write)
}

// signWithoutAuthorization signs a patient's write with a device key, or with a recovery key of an earlier generation.
func (p *patient) signWithoutAuthorization(ctx context.Context, random *rand.Rand) {
	key := p.deviceKeys[random.IntN(2)]
	if p.endedRecoveryKey != nil && random.IntN(2) == 0 {
		key = p.endedRecoveryKey
	}
	study := selectRandomElement(random, p.trace.Studies).GetId()
	payload := selectRandomElement(random, []protocol.Payload{
		p.newGrant(study, baseScope, defaultLifetime),
		&protocol.Revocation{Header: p.newHeader(), Study: study},
		&protocol.KeyAuthorization{Header: p.newHeader(), Key: generateKey(1).PublicKey()},
	})
	// Cluster version 4 gives no final answer to another write without a validity.
	if p.lacksValidity.Load() {
		payload = &protocol.Revocation{Header: p.newHeader(), Study: study}
	}
	p.setValidity(payload, p.keyPosition)
	p.sendEvent(ctx, signWithOtherKey(payload, key), trace.Write{Forged: true})
}

// disableKey tries the disabled keys in both generations, and then continues with a new key.
func (p *patient) disableKey(ctx context.Context, random *rand.Rand) {
	if !p.callRegistrar(ctx, p.registrar.DisablePatientKey) {
		return
	}
	readers := []*client.Patient{p.sender}
	for _, key := range p.recoveryKeys {
		readers = append(readers, p.newRecoveredSender(key, p.keyGeneration), p.newRecoveredSender(key, p.keyGeneration+1))
	}
	p.recordForbiddenCall(func(observe client.CallOption) error {
		_, err := selectRandomElement(random, readers).GetAuditPage(ctx, 1, nil, observe)
		return err
	})
	p.sendWrite(ctx, p.signRevocation(protocol.AllStudies))
	header := p.newHeader()
	header.KeyGeneration++
	p.sendEvent(ctx, requireNoError(client.Sign(&protocol.Revocation{Header: header}, p.key)), trace.Write{Forged: true})
	p.rotateKey(ctx, generateKey(random.IntN(2)))
}

// closeAccount races with the patient's own grants. A closure is permanent, so only a tenth of the patients are candidates.
func (r *run) closeAccount(ctx context.Context, random *rand.Rand) {
	selectRandomElement(random, r.patients[len(r.patients)*9/10:]).callRegistrar(ctx, r.registrar.CloseAccount)
}
