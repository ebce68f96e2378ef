package demo

import (
	"cmp"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// convertAttempts returns a request that was scheduled for the time of its first attempt.
func convertAttempts(attempts []client.Attempt) history.Request {
	request := history.Request{Scheduled: history.ReadClock()}
	for _, attempt := range attempts {
		request.Scheduled = min(request.Scheduled, history.ConvertTime(attempt.StartTime))
		request.AppendAttempt(attempt, history.ConvertTime)
	}
	return request
}

func (d *demo) recordWrite(write *fedfencev1.SignedPayload, isRevocation bool, receipt *fedfencev1.Receipt, attempts []client.Attempt) {
	d.recorder.RecordEvent(&history.ConsentWrite{
		Request: convertAttempts(attempts), ID: protocol.ComputeWriteID(write.GetPayload()),
		IsRevocation: isRevocation, Position: receipt.GetPosition(),
	})
}

func (d *demo) recordGrant(write *fedfencev1.SignedPayload, receipt *fedfencev1.Receipt, attempts []client.Attempt) {
	d.recordWrite(write, false, receipt, attempts)
}

func (d *demo) recordParticipation(p fleet.Participation) {
	checkIn := &history.CheckIn{Study: p.Study, Round: cmp.Or(p.Round, p.LatestRound), Mandate: p.Mandate}
	checkIn.Scheduled = history.ConvertTime(p.CheckInAttempts[0].StartTime)
	// After a selection, Err is that of the training or the upload.
	refusal := p.Err
	if p.Round > 0 {
		refusal = nil
	}
	checkIn.SetCheckInAttempts(p.CheckInAttempts, refusal, history.ConvertTime)
	d.recorder.RecordEvent(checkIn)
	if p.Upload == nil {
		return
	}
	upload := &history.Upload{
		Request: convertAttempts(p.UploadAttempts), Study: p.Study, Round: p.Round, Mandate: p.Mandate,
		Weight: p.Upload.Weight, ScaleExponent: p.Upload.ScaleExponent,
	}
	upload.AttachPayload(d.options.Seed, p.ParentVersion, history.ExpandPayload(p.Upload.Payload, d.parameterCounts[slices.Index(d.studyIDs, p.Study)]))
	d.recorder.RecordEvent(upload)
	if p.Uploaded && p.Study == d.studyIDs[0] {
		d.storm.recordUpload(p.Round, p.DeviceIndex)
	}
}

func (d *demo) recordResult(result *fleet.RoundResult) {
	if result.Version != nil {
		d.recorder.RecordEvent(&history.VersionRead{
			Request: convertAttempts(result.VersionAttempts), Study: result.Study.GetId(),
			Number: result.Version.GetNumber(), Version: result.Version,
		})
	}
}
