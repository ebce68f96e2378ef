// Package evidence reads from a running cluster what the checker needs beyond
// the recorded traffic: the ledger's records, every version and model from every
// replica, and a sample of audits.
package evidence

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// auditSampleSize is the number of audits of granting patients, and of revoking patients.
	auditSampleSize = 200
	// concurrency bounds the studies, or the audits, that are read at once.
	concurrency = 16
	// progressTimeout ends a collection in which no reply has arrived for that long.
	progressTimeout = 30 * time.Second
)

type collector struct {
	recorder      *history.Recorder
	auditor       *client.Client
	progressTimer *time.Timer
	// headVersions holds the number of versions that the export shows for each study.
	headVersions       map[uint32]uint64
	granters, revokers sample
}

// sample is a reservoir of signed writes.
type sample struct {
	writes    []*fedfencev1.SignedPayload
	seenCount int
}

func (s *sample) offerWrite(write *fedfencev1.SignedPayload) {
	if s.seenCount++; len(s.writes) < auditSampleSize {
		s.writes = append(s.writes, write)
	} else if i := rand.IntN(s.seenCount); i < auditSampleSize {
		s.writes[i] = write
	}
}

// RecordStudies records the evidence for the given studies. auditor must have the
// auditor role, every replica must be running, and the run's traffic must have ended.
func RecordStudies(ctx context.Context, recorder *history.Recorder, auditor *client.Client, studyIDs []uint32) error {
	c := &collector{recorder: recorder, auditor: auditor, headVersions: make(map[uint32]uint64)}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.progressTimer = time.AfterFunc(progressTimeout, func() { cancel(fmt.Errorf("no replica has replied for %v", progressTimeout)) })
	defer c.progressTimer.Stop()
	position, err := c.exportRecords(ctx, 0)
	if err != nil {
		return err
	}
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrency)
	for _, write := range append(c.granters.writes, c.revokers.writes...) {
		reads.Go(func() error { return c.readAudit(readCtx, write) })
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	// The export must reach the position of every audit.
	if _, err := c.exportRecords(ctx, position); err != nil {
		return err
	}
	reads, readCtx = errgroup.WithContext(ctx)
	reads.SetLimit(concurrency)
	for _, studyID := range studyIDs {
		reads.Go(func() error { return c.readChain(readCtx, studyID) })
	}
	return reads.Wait()
}

func (c *collector) recordReply(event history.Event) {
	c.progressTimer.Reset(progressTimeout)
	c.recorder.RecordEvent(event)
}

// exportRecords returns the position of the last record.
func (c *collector) exportRecords(ctx context.Context, position uint64) (uint64, error) {
	err := c.auditor.ExportRecords(ctx, position, func(record *fedfencev1.Record) error {
		c.recordReply(&history.LedgerRecord{Record: record})
		position = record.GetPosition()
		switch command := record.GetCommand().GetKind().(type) {
		case *fedfencev1.Command_Grant:
			c.granters.offerWrite(command.Grant)
		case *fedfencev1.Command_Revocation:
			c.revokers.offerWrite(command.Revocation)
		case *fedfencev1.Command_Publish:
			c.headVersions[command.Publish.GetStudyId()]++
		case *fedfencev1.Command_Rollback:
			c.headVersions[command.Rollback.GetStudyId()]++
		}
		return nil
	})
	if err != nil {
		return 0, fmt.Errorf("export records after position %d: %w", position, err)
	}
	return position, nil
}

// StartRequest sets the scheduled time of request to now, and returns the option
// that appends a call's attempts to it.
func StartRequest(request *history.Request) client.CallOption {
	request.Scheduled = history.ReadClock()
	return client.Observe(func(attempt client.Attempt) { request.AppendAttempt(attempt, history.ConvertTime) })
}

func (c *collector) readAudit(ctx context.Context, write *fedfencev1.SignedPayload) error {
	payload, err := protocol.ParsePayload(write.GetPayload())
	if err != nil {
		return fmt.Errorf("parse exported write: %w", err)
	}
	audit := &history.Audit{Patient: payload.GetHeader().Patient}
	if audit.Response, err = c.auditor.GetPatientAudit(ctx, audit.Patient, StartRequest(&audit.Request)); err != nil {
		return fmt.Errorf("read audit: %w", err)
	}
	c.recordReply(audit)
	return nil
}

func (c *collector) readChain(ctx context.Context, studyID uint32) error {
	for number := range c.headVersions[studyID] + 1 {
		for i, replica := range c.auditor.Cluster().Ledgers {
			if err := c.readVersion(ctx, replica.Name, studyID, number, i == 0); err != nil {
				return fmt.Errorf("read version %d of study %d from %s: %w", number, studyID, replica.Name, err)
			}
		}
	}
	return nil
}

func (c *collector) readVersion(ctx context.Context, replicaName string, studyID uint32, number uint64, keepModel bool) (err error) {
	read := &history.VersionRead{Study: studyID, Number: number}
	if read.Version, err = c.auditor.GetVersion(ctx, studyID, number, client.OnlyAt(replicaName), StartRequest(&read.Request)); err != nil {
		return err
	}
	if c.recordReply(read); read.Version.GetSkipped() {
		return nil
	}
	response, err := c.auditor.GetModel(ctx, studyID, number, client.OnlyAt(replicaName))
	if err != nil {
		return err
	}
	model := &history.ModelRead{Server: replicaName, Study: studyID, Version: number, Hash: sha256.Sum256(response.GetModel())}
	if keepModel {
		model.Model = response.GetModel()
	}
	c.recordReply(model)
	return nil
}
