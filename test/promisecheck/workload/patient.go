package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

const (
	batchPatientCount = 100
	defaultLifetime   = 24 * time.Hour
)

// mandate is an acknowledged grant.
type mandate struct {
	header   protocol.Header
	index    uint32
	position uint64
}

// patient signs its own payloads, so that it can also send stale and forged ones.
type patient struct {
	*run
	id         protocol.PatientID
	client     *client.Client
	sender     *client.Patient
	deviceKeys [2]*protocol.PrivateKey
	// signed holds earlier writes, sent or not, for replay.
	signed []*v1.SignedPayload
	// signedVersions has the terms version of the latest grant for each study.
	signedVersions map[uint32]uint32
	// recoveryKeys are authorized in the current key generation, and endedRecoveryKey was in an earlier one.
	recoveryKeys     []*protocol.PrivateKey
	endedRecoveryKey *protocol.PrivateKey
	// keyPosition is that of key, and recoveryKeyPositions are those of recoveryKeys.
	keyPosition          uint64
	recoveryKeyPositions []uint64

	mutex         sync.Mutex
	key           *protocol.PrivateKey
	keyGeneration uint32
	// positions has the latest known write for each study and for protocol.AllStudies.
	positions map[uint32]uint64
	// mandates lists those of each study, ended ones included.
	mandates map[uint32][]mandate
}

func generateKey(index int) *protocol.PrivateKey {
	return requireNoError(protocol.GenerateKey([]protocol.Algorithm{protocol.Ed25519, protocol.P256}[index%2]))
}

func (r *run) newPatient(index int) *patient {
	p := &patient{
		run: r, id: protocol.NewID(), client: r.anonymous[index/2%2], key: generateKey(index), keyGeneration: 1,
		deviceKeys: [2]*protocol.PrivateKey{generateKey(0), generateKey(1)},
		positions:  map[uint32]uint64{}, mandates: map[uint32][]mandate{}, signedVersions: map[uint32]uint32{},
	}
	p.sender = p.client.NewPatient(p.id, p.key)
	return p
}

func (p *patient) runStep(ctx context.Context, random *rand.Rand) {
	for _, study := range p.trace.Studies {
		if id := study.GetId(); p.signedVersions[id] != p.currentTerms[id].Load().GetVersion() && random.IntN(2) == 0 {
			p.sendWrite(ctx, p.signGrant(id, baseScope, defaultLifetime))
		}
	}
	if random.IntN(10) == 0 {
		p.runKeyStep(ctx, random)
	}
	study := selectRandomElement(random, p.trace.Studies).GetId()
	switch percent := random.IntN(100); {
	case percent < 35:
		p.sendWrite(ctx, p.signGrant(study, baseScope, defaultLifetime))
	case percent < 45:
		p.sendWrite(ctx, p.signGrant(study, selectRandomElement(random, variedScopes), defaultLifetime))
	case percent < 55:
		p.sendWrite(ctx, p.signGrant(study, baseScope, time.Duration(random.IntN(6000))*time.Millisecond))
	case percent < 64:
		p.sendWrite(ctx, p.signRevocation(study))
	case percent < 67:
		p.readProof(ctx, p.sendWrite(ctx, p.signRevocation(study)))
	case percent < 69:
		p.readProof(ctx, p.sendWrite(ctx, p.signRevocation(protocol.AllStudies)))
	case percent < 73:
		delayedGrant := p.signGrant(study, baseScope, defaultLifetime)
		p.sendWrite(ctx, p.signRevocation(study))
		p.sendWrite(ctx, delayedGrant)
	case percent < 79:
		grant := p.signGrant(study, baseScope, defaultLifetime)
		var senders sync.WaitGroup
		for _, write := range []*v1.SignedPayload{grant, grant, p.signGrant(study, baseScope, time.Hour), p.signRevocation(study)} {
			senders.Go(func() { p.sendWrite(ctx, write) })
		}
		senders.Wait()
	case percent < 82:
		shortCtx, cancel := context.WithTimeout(ctx, time.Duration(500+random.IntN(5000))*time.Microsecond)
		defer cancel()
		p.sendEvent(shortCtx, p.signRevocation(study), trace.Write{Abandoned: true})
	case percent < 90:
		p.sendWrite(ctx, selectRandomElement(random, p.signed))
	case percent < 92:
		forged := requireNoError(client.Sign(&protocol.Revocation{Header: p.newHeader(), Study: study}, generateKey(percent)))
		p.sendEvent(ctx, forged, trace.Write{Forged: true})
	case percent < 93:
		p.callRegistrar(ctx, p.registrar.RevokePatient)
	case percent < 94:
		p.rotateKey(ctx, generateKey(random.IntN(2)))
	default:
		p.readAudit(ctx, p.sender, 1+random.IntN(3))
	}
}

func (p *patient) newHeader() protocol.Header {
	return protocol.Header{Cluster: p.client.Cluster().ID, Nonce: protocol.NewID(), Patient: p.id, KeyGeneration: p.keyGeneration}
}

// signPayload signs a third of the writes with a recovery key, if the patient has one.
func (p *patient) signPayload(payload protocol.Payload) (write *v1.SignedPayload) {
	if len(p.recoveryKeys) > 0 && len(p.signed)%3 == 0 {
		index := len(p.signed) / 3 % len(p.recoveryKeys)
		p.setValidity(payload, p.recoveryKeyPositions[index])
		write = signWithOtherKey(payload, p.recoveryKeys[index])
	} else {
		// The other half has the formats of cluster version 3.
		if len(p.signed)%2 == 0 {
			p.setValidity(payload, p.keyPosition)
		}
		write = requireNoError(client.Sign(payload, p.key))
	}
	p.signed = append(p.signed, write)
	return write
}

func (r *run) setValidity(payload protocol.Payload, keyPosition uint64) {
	if r.lacksValidity.Load() {
		return
	}
	validity := protocol.Validity{KeyPosition: keyPosition, ClusterVersion: protocol.ValidityClusterVersion, ExpiryMs: time.Now().Add(24 * time.Hour).UnixMilli()}
	switch payload := payload.(type) {
	case *protocol.Grant:
		payload.Validity = validity
	case *protocol.KeyAuthorization:
		payload.Validity = validity
	}
}

func (p *patient) signGrant(study uint32, scope protocol.Scope, lifetime time.Duration) *v1.SignedPayload {
	p.signedVersions[study] = p.currentTerms[study].Load().GetVersion()
	return p.signPayload(p.newGrant(study, scope, lifetime))
}

func (p *patient) newGrant(study uint32, scope protocol.Scope, lifetime time.Duration) *protocol.Grant {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	keys := []protocol.PublicKey{p.deviceKeys[0].PublicKey(), p.deviceKeys[1].PublicKey()}
	// One grant in eight omits the second key, which the device uses nevertheless.
	if len(p.signed)%8 == 7 {
		keys = keys[:1]
	}
	return &protocol.Grant{
		Header: p.newHeader(), Study: study, PreviousPosition: max(p.positions[study], p.positions[protocol.AllStudies]),
		Scope: scope, ExpiryMs: time.Now().Add(lifetime).UnixMilli(), DeviceKeys: keys,
		TermsHash: protocol.ComputeTermsHash(p.currentTerms[study].Load().GetDocument()),
	}
}

func (p *patient) listMandates(study uint32) []mandate {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.mandates[study]
}

func (p *patient) signRevocation(study uint32) *v1.SignedPayload {
	for _, named := range p.trace.Studies {
		if named.GetId() == study && len(p.signed)%2 == 0 && !p.lacksValidity.Load() {
			header := p.newHeader()
			header.Cluster = p.cluster.ID // The exchange's ID outlasts a restore.
			return p.signPayload(&protocol.NamedRevocation{Header: header, StudyName: named.GetName()})
		}
	}
	return p.signPayload(&protocol.Revocation{Header: p.newHeader(), Study: study})
}

func (p *patient) sendWrite(ctx context.Context, write *v1.SignedPayload) *v1.Receipt {
	return p.sendEvent(ctx, write, trace.Write{})
}

func (p *patient) sendEvent(ctx context.Context, write *v1.SignedPayload, event trace.Write) *v1.Receipt {
	event.Payload = write.GetPayload()
	event.Call = p.recordPatientCall(func(options ...client.CallOption) (err error) {
		event.Receipt, err = p.sender.Send(ctx, write, options...)
		return err
	})
	if event.AttemptCount > 0 {
		p.recordWrite(event)
	}
	return event.Receipt
}

// recordWrite adds event to the trace, and learns the next grant's previous position from it.
func (p *patient) recordWrite(event trace.Write) {
	event.Patient = p.id
	trace.AppendEvent(p.trace, &p.trace.Writes, event)
	study := protocol.AllStudies
	payload, _ := protocol.ParsePayload(event.Payload)
	switch payload := payload.(type) {
	case *protocol.KeyAuthorization:
		return
	case *protocol.Grant:
		study = payload.Study
	case *protocol.NamedRevocation:
		for _, named := range p.trace.Studies {
			if named.GetName() == payload.StudyName {
				study = named.GetId()
			}
		}
	case *protocol.Revocation:
		study = payload.Study
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if granted := event.Receipt.GetGranted(); granted != nil && event.Receipt.GetPosition() > p.positions[study] {
		p.mandates[study] = append(p.mandates[study], mandate{payload.GetHeader(), granted.GetIndex(), event.Receipt.GetPosition()})
	}
	p.positions[study] = max(p.positions[study], event.Receipt.GetPosition(), event.Rejection.GetCurrentPosition())
}

type registrarCall func(context.Context, protocol.PatientID, ...client.CallOption) (*v1.Receipt, error)

// callRegistrar reports whether call, which ends all mandates, succeeded.
func (p *patient) callRegistrar(ctx context.Context, call registrarCall) bool {
	var event trace.Write
	event.Call = p.recordCall(func(observe client.CallOption) (err error) {
		event.Receipt, err = call(ctx, p.id, observe)
		return err
	})
	p.recordWrite(event)
	return event.Outcome == trace.Succeeded
}

// rotateKey also sends a grant that was signed with the previous key.
func (p *patient) rotateKey(ctx context.Context, key *protocol.PrivateKey) {
	var response *v1.RotatePatientKeyResponse
	call := p.recordCall(func(observe client.CallOption) (err error) {
		response, err = p.registrar.RotatePatientKey(ctx, p.id, key.PublicKey(), observe)
		return err
	})
	p.recordWrite(trace.Write{Call: call, Receipt: response.GetReceipt()})
	if call.Outcome == trace.Succeeded {
		p.sendWrite(ctx, p.signGrant(p.trace.Studies[0].GetId(), baseScope, defaultLifetime))
		if len(p.recoveryKeys) > 0 {
			p.endedRecoveryKey = p.recoveryKeys[0]
		}
		p.key, p.keyGeneration, p.recoveryKeys = key, response.GetKeyGeneration(), nil
		p.keyPosition, p.recoveryKeyPositions = response.GetReceipt().GetPosition(), nil
		p.sender = requireNoError(p.client.RestorePatient(p.id, key, client.PatientState{KeyGeneration: p.keyGeneration}))
	}
}

func (p *patient) readProof(ctx context.Context, receipt *v1.Receipt) {
	if receipt == nil {
		return
	}
	event := trace.Proof{Patient: p.id, Position: receipt.GetPosition()}
	event.Call = p.recordPatientCall(func(options ...client.CallOption) error {
		response, err := p.sender.GetReceipt(ctx, event.Position, options...)
		event.File = response.GetReceipt()
		return err
	})
	trace.AppendEvent(p.trace, &p.trace.Proofs, event)
	p.lastProof.Store(&event)
}

// readAudit reads up to pageCount small pages of the first window with the key of sender.
func (p *patient) readAudit(ctx context.Context, sender *client.Patient, pageCount int) {
	const pageSize = 7
	event := trace.Audit{Patient: p.id}
	event.Call = p.recordPatientCall(func(options ...client.CallOption) (err error) {
		event.Response, err = sender.GetAuditPage(ctx, pageSize, nil, options...)
		return err
	})
	for audit := event.Response; pageCount > 1 && len(audit.GetNextPageToken()) > 0; pageCount-- {
		page, err := sender.GetAuditPage(ctx, pageSize, audit.GetNextPageToken())
		if err == nil && len(page.GetMandates())+len(page.GetRevocations()) == 0 {
			audit.Contributions, audit.NextPageToken = append(audit.Contributions, page.GetContributions()...), page.GetNextPageToken()
		}
	}
	trace.AppendEvent(p.trace, &p.trace.Audits, event)
}

// writeBatch sends one write for each batch patient. Its grants have 4 KB, so
// that the Raft log is compacted within two minutes and replicas need snapshots.
func (r *run) writeBatch(ctx context.Context, random *rand.Rand) {
	scope := baseScope
	scope.Fields = nil
	for i := range protocol.MaxFieldCount {
		scope.Fields = append(scope.Fields, fmt.Sprintf("f%063d", i))
	}
	writes, forged := make([]*v1.SignedPayload, len(r.batchPatients)), make([]bool, len(r.batchPatients))
	for i, p := range r.batchPatients {
		switch study, percent := selectRandomElement(random, r.trace.Studies).GetId(), random.IntN(100); {
		case percent < 85:
			writes[i] = p.signGrant(study, scope, time.Hour)
		case percent < 96:
			writes[i] = p.signRevocation(study)
		case percent < 98:
			writes[i], forged[i] = p.signRevocation(study), true
			writes[i].Signature[random.IntN(protocol.SignatureSize)] ^= 1
		default:
			header := p.newHeader()
			header.Cluster = protocol.NewID()
			writes[i], forged[i] = p.signPayload(&protocol.Revocation{Header: header, Study: study}), true
		}
	}
	var outcomes []*v1.WriteOutcome
	call := r.recordPatientCall(func(options ...client.CallOption) (err error) {
		outcomes, err = r.anonymous[0].WriteBatch(ctx, writes, options...)
		return err
	})
	for i, p := range r.batchPatients {
		event := trace.Write{Call: call, Payload: writes[i].GetPayload(), Forged: forged[i]}
		if i < len(outcomes) {
			if event.Receipt, event.Rejection = outcomes[i].GetReceipt(), outcomes[i].GetRejection(); event.Rejection != nil {
				event.Outcome, event.Error = trace.Refused, event.Rejection.String()
			}
		}
		p.recordWrite(event)
	}
}
