package generator

import (
	"context"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var validityByDefect = [...]history.Validity{
	plan.DefectNone:        history.Valid,
	plan.DefectSignature:   history.CorruptSignature,
	plan.DefectBaseVersion: history.IncorrectBaseVersion,
	plan.DefectLength:      history.IncorrectLength,
	plan.DefectNorm:        history.NormAboveBound,
}

// participation is a device's part in a round that selected it.
type participation struct {
	*generator
	membership      *membership
	simulatedDevice *simulatedDevice
	activity        activity
	selection       *client.Selection
	behavior        plan.Behavior
	// trained is the result of SGD. A seeded update is generated when it is sent.
	trained []byte
}

func (p *participation) scheduleUpload() {
	s := p.membership.study
	p.behavior = p.plan.DrawBehavior(s.Study, p.selection.Round, p.membership.patient.index)
	if p.behavior.DropsOut {
		p.selection.Disconnect()
		return
	}
	if p.run.Train {
		if err := p.trainModel(); err != nil {
			p.failRun(err)
		}
	}
	// Both alias the response, which must not stay in memory until the upload.
	p.selection.Model, p.selection.Terms = nil, nil
	scheduled := p.selection.ReceiveTime.Add(p.behavior.UploadDelay)
	if p.behavior.IsStraggler {
		scheduled = p.getCloseTime().Add(p.behavior.UploadDelay - s.RoundSeconds.ConvertToDuration())
	}
	// The end of the execution window drops the connection, and the upload is neither sent nor eligible.
	if !p.activity.isAwakeAt(scheduled.Add(p.computeLinkAllowance())) {
		context.AfterFunc(p.activity.ctx, p.selection.Disconnect)
		return
	}
	p.deviceTasks.addTask(task{
		time: scheduled,
		run:  func() { p.uploadUpdate(scheduled) },
		discard: func() {
			p.selection.Disconnect()
			p.recorder.RecordEvent(p.newUploadEvent(scheduled))
		},
	})
}

func (p *participation) computeLinkAllowance() time.Duration {
	_, updateBytes := tensor.EstimateTransferSizes(int(p.selection.ParameterCount))
	return p.simulatedDevice.link.ComputeAllowance(updateBytes)
}

func (p *participation) getCloseTime() time.Time {
	return p.clock.ConvertToLocalTime(p.selection.CloseTimeMs)
}

func (p *participation) trainModel() error {
	model, err := tensor.ParseModel(tensor.DecodeDownload(p.selection.Model))
	if err != nil {
		return err
	}
	seed := p.plan.DeriveTrainingSeed(p.membership.study.Study, p.membership.patient.index)
	p.trained, _, err = model.EncodeUpdate(train.ComputeSyntheticDelta(model.Parameters, seed), p.selection.ClipNorm, 0, p.selection.Charge != 0)
	if err == nil {
		p.trained = p.selection.CompactPayload(p.trained, 0)
	}
	return err
}

func (p *participation) newUploadEvent(scheduled time.Time) *history.Upload {
	event := &history.Upload{
		Request:  p.newRequest(scheduled),
		Study:    p.selection.Study,
		Round:    p.selection.Round,
		Mandate:  p.selection.Mandate,
		Weight:   1,
		Validity: validityByDefect[p.behavior.Defect],
	}
	event.LinkAllowance = p.computeLinkAllowance()
	if p.trained != nil {
		event.AttachPayload(uint64(p.run.Workload.Seed), p.selection.ParentVersion, history.ExpandPayload(p.trained, int(p.selection.ParameterCount)))
	}
	return event
}

func (p *participation) uploadUpdate(scheduled time.Time) {
	upload := p.buildUpload()
	p.simulatedDevice.chargeBudget(p.membership)
	if resendTime := scheduled.Add(p.behavior.Duplicate.Delay); p.behavior.Duplicate.IsSent && p.activity.isAwakeAt(resendTime) {
		p.deviceTasks.addTask(task{time: resendTime, run: func() {
			event := p.newUploadEvent(resendTime)
			event.IsResend = true
			p.sendUpload(upload, event, client.StartAfter(p.selection.Server))
		}})
	}
	p.sendUpload(upload, p.newUploadEvent(scheduled))
}

// buildUpload returns an upload that has no defect but the planned one.
func (p *participation) buildUpload() *protocol.Upload {
	payload := p.trained
	if payload == nil {
		parameterCount := int(p.selection.ParameterCount)
		payload = make([]byte, 2*parameterCount)
		history.NewSeededUpdate(history.FormatVersion, uint64(p.run.Workload.Seed), p.selection.Study, p.selection.Round, p.selection.Mandate, parameterCount).FillPayload(payload)
		payload = p.selection.CompactPayload(payload, 0) // Seeded values are small enough to stay exact.
	}
	upload := p.selection.NewUpload(1, payload)
	switch p.behavior.Defect {
	case plan.DefectBaseVersion:
		upload.ParentModelHash[0] ^= 1
	case plan.DefectLength:
		upload.Payload = payload[:len(payload)-2]
	case plan.DefectNorm:
		// In both encodings the first value becomes the smallest int16, whose magnitude alone exceeds the bound.
		upload.Payload = append([]byte{0x00, 0x80, 1}, payload[min(3, len(payload)):]...)[:len(payload)]
	}
	return upload
}

// sendAsAnotherDevice authenticates upload with the wrong key: that of the connection, or else that of the signature.
func (p *participation) sendAsAnotherDevice(ctx context.Context, upload *protocol.Upload, options ...client.CallOption) error {
	p.selection.Disconnect()
	key, err := protocol.GenerateKey(upload.Key.Algorithm())
	if err != nil {
		return err
	}
	return p.simulatedDevice.clients.devices.NewDevice(key).Upload(ctx, upload, options...)
}

// sendUpload gives the first attempt its full timeout, also after the round's
// close, and retries only until the close.
func (p *participation) sendUpload(upload *protocol.Upload, event *history.Upload, options ...client.CallOption) {
	ctx, cancel := context.WithCancel(p.activity.ctx)
	defer cancel()
	var closeTimer *time.Timer
	send := p.selection.Upload
	if p.behavior.Defect == plan.DefectSignature {
		send = p.sendAsAnotherDevice
	}
	err := send(ctx, upload, append(options, client.Observe(func(attempt client.Attempt) {
		event.AppendAttempt(attempt, p.clock.ConvertToRunTime)
		if attempt.Err != nil && closeTimer == nil {
			closeTimer = time.AfterFunc(time.Until(p.getCloseTime()), cancel)
		}
	}))...)
	if closeTimer != nil {
		closeTimer.Stop()
	}
	if err == nil {
		p.population.applyUpload(p.membership, p.selection.Round)
		p.progress.countUpload(event.GetLastAttempt().Server)
	}
	p.recorder.RecordEvent(event)
}
