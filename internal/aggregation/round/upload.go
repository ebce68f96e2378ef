package round

import (
	"bytes"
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
	r, refusal := a.admitUpload(&upload, bodySize-len(prefix)+len(upload.Payload))
	if refusal == nil {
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
	r, refusal := a.admitUpload(upload, payload.GetSize())
	if refusal != nil {
		return refusal
	}
	r.unfinishedTransfers.removeMandate(upload.Mandate)
	upload.QueryKind = r.info.GetQuery().GetKind()
	isValid, isClipped := r.format.MeasureNorm(payload.GetParts(), upload.ScaleExponent)
	if !isValid {
		return newRefusal(protocol.CodeNormExceeded, "the update's L2 norm exceeds the study's bound of %d steps", int64(tensor.MaxQuantized)<<upload.ScaleExponent)
	}
	if !upload.IsAuthentic(a.config.Cluster, payload.GetParts(), a.VerifySignature) {
		return newRefusal(protocol.CodeBadSignature, "the signature does not match the update, or is absent on a connection that the key has not authenticated")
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

// admitUpload makes every check that does not need the payload's content.
func (a *Aggregator) admitUpload(upload *protocol.Upload, payloadSize int) (*round, *protocol.Refusal) {
	if _, refusal := a.CheckAdmission(); refusal != nil {
		return nil, refusal
	}
	device := upload.Key.Fingerprint()
	if refusal := a.checkTicket(upload, device); refusal != nil {
		return nil, refusal
	}
	timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock())
	study, r := a.getOpenRound(upload.Study)
	if refusal := checkRoundNumber(study, r, upload.Round); refusal != nil {
		return nil, refusal
	}
	switch {
	case timeMs >= r.info.GetCloseTimeMs():
		return nil, r.refuseRoundClosed(timeMs)
	case !bytes.Equal(upload.ParentModelHash[:], r.info.GetParentModelHash()):
		return nil, newRefusal(protocol.CodeWrongParent, "the parent model hash is not that of version %d", r.info.GetParentVersion())
	case upload.TermsVersion != r.info.GetTerms().GetVersion():
		return nil, newRefusal(protocol.CodeWrongTerms, "the update names terms version %d, but the round has %d", upload.TermsVersion, r.info.GetTerms().GetVersion())
	case !r.format.IsValidPayloadSize(payloadSize):
		return nil, refuseWrongLength(r.format, payloadSize)
	case upload.Weight == 0 || upload.Weight > r.format.MaxWeight:
		return nil, newRefusal(protocol.CodeBadWeight, "the weight is %d, expected 1 to %d", upload.Weight, r.format.MaxWeight)
	case upload.ScaleExponent > r.format.MaxScaleExponent:
		return nil, newRefusal(protocol.CodeMalformed, "the scale exponent is %d, expected at most %d", upload.ScaleExponent, r.format.MaxScaleExponent)
	case !a.config.View.AuthorizesDevice(upload.Study, upload.Mandate, device, r.coverage, timeMs):
		return nil, r.refuseNotCovered(timeMs)
	case a.isCutOff(study):
		return nil, newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator is cut off from the study's coordinator")
	}
	return r, nil
}

func refuseWrongLength(format tensor.UpdateFormat, payloadSize int) *protocol.Refusal {
	refusal := newRefusal(protocol.CodeWrongLength, "the payload has %d bytes, expected %d", payloadSize, format.GetPayloadSize())
	if format.AllowsCompact() {
		refusal.Message += fmt.Sprintf(", or %d if it is compact", format.GetCompactPayloadSize())
	}
	return refusal
}

// checkRoundNumber refuses a valid ticket for any round but the open one.
func checkRoundNumber(study *fedfencev1.Study, open *round, number uint64) *protocol.Refusal {
	switch {
	case open != nil && open.info.GetNumber() == number:
		return nil
	case number > study.GetLastRound().GetNumber():
		return newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator has not yet seen the round open")
	default:
		return newRefusal(protocol.CodeRoundClosed, "round %d has ended", number)
	}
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
