package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// device acts for one patient in one study. It ignores revocations, expiries
// and scopes, so only the servers keep its updates out of versions.
type device struct {
	*patient
	study, roundMs uint32
	devices        [2]*client.Device
	// uploadedRounds has a key for each round for which the device has uploaded.
	uploadedRounds sync.Map
}

// defect makes an upload invalid, before or after it is signed.
type defect struct {
	name         string
	afterSigning bool
	apply        func(upload *protocol.Upload, maxWeight uint32)
}

var defects = []defect{
	{"signature", true, func(u *protocol.Upload, _ uint32) { u.Signature[5] ^= 1 }},
	{"altered payload", true, func(u *protocol.Upload, _ uint32) { clear(u.Payload) }},
	{"ticket", false, func(u *protocol.Upload, _ uint32) { u.Ticket[0] ^= 1 }},
	{"another mandate", false, func(u *protocol.Upload, _ uint32) { u.Mandate ^= 1 }},
	{"next round", false, func(u *protocol.Upload, _ uint32) { u.Round++ }},
	{"parent", false, func(u *protocol.Upload, _ uint32) { u.ParentModelHash[0] ^= 1 }},
	{"terms", false, func(u *protocol.Upload, _ uint32) { u.TermsVersion++ }},
	{"zero weight", false, func(u *protocol.Upload, _ uint32) { u.Weight = 0 }},
	{"excess weight", false, func(u *protocol.Upload, maxWeight uint32) { u.Weight = maxWeight + 1 }},
	{"short payload", false, func(u *protocol.Upload, _ uint32) { u.Payload = u.Payload[2:] }},
	{"long payload", false, func(u *protocol.Upload, _ uint32) { u.Payload = append(u.Payload, 0, 0) }},
	{"excess scale exponent", false, func(u *protocol.Upload, _ uint32) { u.ScaleExponent = 32 }},
	{"query kind", false, func(u *protocol.Upload, _ uint32) { u.QueryKind = "evaluation/1" }},
}

// normDefects do not apply to a query without privacy, whose values have no bound.
var normDefects = []defect{
	{"squared norm exceeded by 1", false, func(u *protocol.Upload, _ uint32) {
		clear(u.Payload)
		binary.LittleEndian.PutUint16(u.Payload, math.MaxInt16)
		u.Payload[len(u.Payload)-2] = 1
	}},
	{"squared norm of 2^32", false, func(u *protocol.Upload, _ uint32) {
		clear(u.Payload)
		copy(u.Payload, []byte{0, 0x80, 0, 0x80, 0, 0x80, 0, 0x80})
	}},
}

func selectDefect(random *rand.Rand, selection *client.Selection) *defect {
	applicable := slices.Clone(defects)
	if !isExactQuery(selection) {
		applicable = append(applicable, normDefects...)
	}
	return new(selectRandomElement(random, applicable))
}

func isExactQuery(selection *client.Selection) bool {
	return selection.QueryKind != "" && selection.Charge == 0
}

func (p *patient) newDevice(study *v1.Study) *device {
	return &device{patient: p, study: study.GetId(), roundMs: study.GetConfig().GetDurationMs(), devices: [2]*client.Device{
		p.client.NewDevice(p.deviceKeys[0]), p.client.NewDevice(p.deviceKeys[1]),
	}}
}

func (d *device) runStep(ctx context.Context, random *rand.Rand) {
	mandates := d.listMandates(d.study)
	if len(mandates) == 0 {
		return
	}
	mandate := mandates[len(mandates)-1].index
	switch random.IntN(20) {
	case 0:
		mandate = selectRandomElement(random, mandates).index
	case 1:
		mandate = random.Uint32N(mandate + 2)
	}
	keyIndex := random.IntN(2)
	event := trace.CheckIn{Study: d.study, Mandate: mandate, Key: d.deviceKeys[keyIndex].PublicKey()}
	var selection *client.Selection
	var err error
	event.Call = d.recordCall(func(observe client.CallOption) error {
		defer d.acquireSlot()()
		selection, err = d.devices[keyIndex].CheckIn(ctx, d.study, mandate, observe, client.MaxAttempts(1))
		return err
	})
	if d.recordCheckIn(event, selection, err); selection != nil {
		d.runTurn(ctx, random, d.devices[keyIndex], selection)
	}
}

func (r *run) recordCheckIn(event trace.CheckIn, selection *client.Selection, err error) {
	switch refusal, isRefusal := errors.AsType[*protocol.Refusal](err); {
	case selection != nil:
		event.Task, event.Appointment = selection.Task, selection.Appointment
		event.Task.Model, event.LedgerTimeMs = nil, selection.TimeMs
	case isRefusal && !refusal.IsRetryable() && !strings.Contains(refusal.Message, "declined the appointment's handshake"):
		if event.RefusalCode = refusal.Code; refusal.Appointment != nil {
			event.Appointment = *refusal.Appointment
		}
	case event.IsInSession:
		event.Outcome = trace.Unknown // A retryable refusal, or a declined handshake, which has no reply.
	}
	trace.AppendEvent(r.trace, &r.trace.CheckIns, event)
}

func (d *device) runTurn(ctx context.Context, random *rand.Rand, signer *client.Device, selection *client.Selection) {
	defer selection.Disconnect()
	if _, hasUploaded := d.uploadedRounds.LoadOrStore(selection.Round, true); hasUploaded {
		return
	}
	sleepUnlessCanceled(ctx, time.Duration(1.1*random.Float64()*float64(time.Until(selection.GetDeadline()))))

	seed, otherServer := random.Uint64(), client.StartAt(selectRandomElement(random, d.cluster.Aggregators).Name)
	upload := func(seed uint64, invalid *defect, options ...client.CallOption) {
		d.sendUpload(ctx, signer, selection, seed, invalid, options)
	}
	switch percent := random.IntN(100); {
	case percent < 8:
		upload(seed, selectDefect(random, selection))
	case percent < 12:
		upload(seed+1, selectDefect(random, selection))
		upload(seed, nil)
	case percent < 25:
		upload(seed, nil)
		upload(seed, nil, otherServer)
	case percent < 45 && d.hasConflictingUpdates():
		upload(seed, nil)
		upload(seed+1, nil, otherServer)
	case percent < 95:
		upload(seed, nil)
	}
}

// hasConflictingUpdates holds for few patients, because the checker tries every combination of their updates.
func (d *device) hasConflictingUpdates() bool {
	return d.patient == d.patients[0] || d.patient == d.patients[1] || d.patient == d.patients[2]
}

func (d *device) sendUpload(ctx context.Context, signer *client.Device, selection *client.Selection, seed uint64, invalid *defect, options []client.CallOption) {
	valueCount := int(selection.ParameterCount)
	if isExactQuery(selection) {
		valueCount *= trace.DigitCount
	}
	payload := requireNoError(binary.Append(nil, binary.LittleEndian, trace.GenerateUpdate(seed, valueCount)))
	upload := selection.NewUpload(1+uint32(seed%uint64(selection.MaxWeight)), payload)
	if d.study == d.managedStudy {
		// Weights that span orders of magnitude get capped.
		upload.Weight = max(upload.Weight>>(seed>>60), 1)
	}
	if invalid == nil {
		upload.ScaleExponent = uint8(seed>>32) % (selection.MaxScaleExponent + 1)
	} else if !invalid.afterSigning {
		invalid.apply(upload, selection.MaxWeight)
	}
	if err := signer.SignUpload(upload); err != nil {
		panic(err)
	}
	if invalid != nil && invalid.afterSigning {
		invalid.apply(upload, selection.MaxWeight)
	}
	event := trace.Upload{Study: d.study, Round: upload.Round, Mandate: upload.Mandate, Weight: upload.Weight, ScaleExponent: upload.ScaleExponent, Seed: seed, Key: upload.Key}
	if invalid != nil {
		event.Defect = invalid.name
	}
	event.Call = d.recordCall(func(observe client.CallOption) error {
		return selection.Upload(ctx, upload, append(options, observe, client.MaxAttempts(3))...)
	})
	trace.AppendEvent(d.trace, &d.trace.Uploads, event)
}
