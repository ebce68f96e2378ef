package round

import (
	"bytes"
	"cmp"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ScreenUpload returns the refusal that an upload gets whatever its payload
// holds, given the first protocol.MaxUploadHeaderSize bytes of its body. A server
// calls it before it reads a large body, so only selected devices can occupy memory.
func (a *Aggregator) ScreenUpload(prefix []byte, bodySize int) *protocol.Refusal {
	upload, err := protocol.ParseUpload(prefix)
	if err != nil {
		return newRefusal(protocol.CodeMalformed, "%v", err)
	}
	r, _, refusal := a.admitUpload(&upload, bodySize-len(prefix)+len(upload.Payload))
	if refusal == nil && r != nil {
		r.unfinishedTransfers.addMandate(upload.Mandate)
	}
	return a.recordUploadRefusal(&upload, refusal)
}

// HandleUpload verifies an upload request body, adds its update to the round's sum, and waits for its mirror.
// Any refusal but ErrOutcomeUnknown changes nothing. body is not used after the call.
func (a *Aggregator) HandleUpload(body []byte) *protocol.Refusal {
	upload, err := protocol.ParseUpload(body)
	if err != nil {
		return newRefusal(protocol.CodeMalformed, "%v", err)
	}
	return a.HandleParsedUpload(&upload, retention.WrapBytes(upload.Payload))
}

// HandleParsedUpload is HandleUpload for a payload that was received apart from its header. It ignores header.Payload.
func (a *Aggregator) HandleParsedUpload(header *protocol.Upload, payload *retention.Buffer) *protocol.Refusal {
	return a.recordUploadRefusal(header, a.acceptUpload(header, payload))
}

func (a *Aggregator) acceptUpload(upload *protocol.Upload, payload *retention.Buffer) *protocol.Refusal {
	r, published, refusal := a.admitUpload(upload, payload.GetSize())
	if refusal != nil {
		return refusal
	} else if published != nil {
		signatureRefusal := a.checkSignature(published.info, upload, payload)
		_, admissionRefusal := a.CheckAdmission() // Verification can wait.
		return cmp.Or(signatureRefusal, admissionRefusal, published.checkResend(upload, payload.GetParts()))
	}
	r.unfinishedTransfers.removeMandate(upload.Mandate)
	isValid, isClipped := r.format.MeasureNorm(payload.GetParts(), upload.ScaleExponent)
	if !isValid {
		return newRefusal(protocol.CodeNormExceeded, "the update's L2 norm exceeds the study's bound of %d steps", int64(tensor.MaxQuantized)<<upload.ScaleExponent)
	}
	if refusal := a.checkSignature(r.info, upload, payload); refusal != nil {
		return refusal
	}
	statisticMagnitude, err := a.measureStatistics(r, payload.GetParts())
	if err != nil {
		return newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator cannot load the round's model")
	}
	// Verification can wait, and the view may have become stale meanwhile. A mandate
	// that ended meanwhile is harmless: collection checks every contributor again.
	timeMs, refusal := a.CheckAdmission()
	if refusal != nil {
		return refusal
	}
	if !a.replicator.CanMirror() {
		return newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator cannot reach another one to mirror the update")
	}
	header := &fedfencev1.UpdateHeader{
		StudyId: upload.Study, Round: upload.Round, MandateIndex: upload.Mandate, Weight: upload.Weight, ScaleExponent: uint32(upload.ScaleExponent),
		IsClipped: isClipped, StatisticMagnitude: statisticMagnitude, PayloadSize: uint32(payload.GetSize()),
	}
	if isAcknowledged, refusal := r.addUpload(header, payload, timeMs); isAcknowledged || refusal != nil {
		return refusal
	}
	return a.confirmUpload(r, mirror.Copy{Header: header, PayloadParts: payload.GetParts()})
}

func (a *Aggregator) checkSignature(info *fedfencev1.Round, upload *protocol.Upload, payload *retention.Buffer) *protocol.Refusal {
	if upload.QueryKind = info.GetQuery().GetKind(); !upload.IsAuthentic(a.config.Cluster, payload.GetParts(), a.VerifySignature) {
		return newRefusal(protocol.CodeBadSignature, "the signature does not match the update, or is absent on a connection that the key has not authenticated")
	}
	return nil
}

// admitUpload makes every check that does not need the payload's content. Without a refusal, it returns either an open or a published round.
func (a *Aggregator) admitUpload(upload *protocol.Upload, payloadSize int) (*round, *publishedRound, *protocol.Refusal) {
	if _, refusal := a.CheckAdmission(); refusal != nil {
		return nil, nil, refusal
	}
	device := upload.Key.Fingerprint()
	if refusal := a.checkTicket(upload, device); refusal != nil {
		return nil, nil, refusal
	}
	switch study, r := a.getOpenRound(upload.Study); {
	case r != nil && r.info.GetNumber() == upload.Round:
		return r, nil, a.checkOpenRound(study, r, upload, device, payloadSize)
	case upload.Round > study.GetLastRound().GetNumber():
		return nil, nil, newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator has not yet seen the round open")
	}
	published, refusal := a.screenResend(upload, payloadSize)
	return nil, published, refusal
}

func (a *Aggregator) checkOpenRound(study *fedfencev1.Study, r *round, upload *protocol.Upload, device protocol.ID, payloadSize int) *protocol.Refusal {
	timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock())
	if timeMs >= r.info.GetCloseTimeMs() {
		if refusal := a.checkLateUpload(r, upload.Mandate, timeMs); refusal != nil {
			return refusal
		}
	}
	if refusal := checkUploadFields(r.info, r.format, upload, payloadSize); refusal != nil {
		return refusal
	}
	switch isAuthorized := a.config.View.AuthorizesDevice(upload.Study, upload.Mandate, device, r.coverage, timeMs); {
	case !isAuthorized && r.hasEndedIn(a.config.View.GetStudy(upload.Study)):
		return refuseEndingRound() // The round's version may have spent the mandate's budget.
	case !isAuthorized:
		return r.refuseNotCovered(timeMs)
	case a.isCutOff(study):
		return newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator is cut off from the study's coordinator")
	}
	return nil
}

func checkUploadFields(info *fedfencev1.Round, format tensor.UpdateFormat, upload *protocol.Upload, payloadSize int) *protocol.Refusal {
	switch {
	case !bytes.Equal(upload.ParentModelHash[:], info.GetParentModelHash()):
		return newRefusal(protocol.CodeWrongParent, "the parent model hash is not that of version %d", info.GetParentVersion())
	case upload.TermsVersion != info.GetTerms().GetVersion():
		return newRefusal(protocol.CodeWrongTerms, "the update names terms version %d, but the round has %d", upload.TermsVersion, info.GetTerms().GetVersion())
	case !format.IsValidPayloadSize(payloadSize):
		return refuseWrongLength(format, payloadSize)
	case upload.Weight == 0 || upload.Weight > format.MaxWeight:
		return newRefusal(protocol.CodeBadWeight, "the weight is %d, expected 1 to %d", upload.Weight, format.MaxWeight)
	case upload.ScaleExponent > format.MaxScaleExponent:
		return newRefusal(protocol.CodeMalformed, "the scale exponent is %d, expected at most %d", upload.ScaleExponent, format.MaxScaleExponent)
	}
	return nil
}

func refuseWrongLength(format tensor.UpdateFormat, payloadSize int) *protocol.Refusal {
	refusal := newRefusal(protocol.CodeWrongLength, "the payload has %d bytes, expected %d", payloadSize, format.GetPayloadSize())
	if format.AllowsCompact() {
		refusal.Message += fmt.Sprintf(", or %d if it is compact", format.GetCompactPayloadSize())
	}
	return refusal
}

// recordUploadRefusal notes, for the round's counts, a refused upload of a selected device. It returns refusal.
func (a *Aggregator) recordUploadRefusal(upload *protocol.Upload, refusal *protocol.Refusal) *protocol.Refusal {
	if refusal == nil || refusal == ErrOutcomeUnknown {
		return refusal
	}
	r := a.getRound(upload.Study)
	if r == nil || r.info.GetNumber() != upload.Round || !a.hasValidTicket(upload, upload.Key.Fingerprint()) {
		return refusal
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tally.AddRefusal(string(refusal.Code), upload.Mandate)
	return refusal
}
