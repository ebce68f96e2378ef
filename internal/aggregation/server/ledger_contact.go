package server

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// contactTracker implements RecoveryService. It remembers the last answer of a ledger majority,
// from which a restore decides whether the cluster served after the end of its log archive.
type contactTracker struct {
	config   *node.Config
	view     *view.View
	runMeter node.RunMeter

	mutex   sync.Mutex
	contact *fedfencev1.LedgerContact
	answers node.ContactMeter
}

func newContactTracker(config *node.Config, consentView *view.View) *contactTracker {
	contact, err := config.LoadLedgerContact()
	if err != nil {
		config.Logger.Warn("saved ledger contact is unreadable", "error", err)
	}
	return &contactTracker{config: config, view: consentView, contact: contact}
}

func (t *contactTracker) recordAnswer(response *fedfencev1.HeartbeatResponse, requestTime, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.answers.RecordAnswer(response.GetTimeMs(), requestTime, now)
	t.contact.Position = max(t.contact.Position, response.GetPosition())
}

func (t *contactTracker) getContact(now time.Time) *fedfencev1.LedgerContact {
	position, studies := t.view.GetPosition(), t.view.ListLiveStudies()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.contact.Position = max(t.contact.Position, position)
	if timeMs, silenceMs, hasAnswer := t.answers.MeasureSilence(&t.runMeter, now); hasAnswer {
		t.contact.TimeMs, t.contact.SilenceMs, t.contact.HeadVersions = max(t.contact.TimeMs, timeMs), silenceMs, nil
		for _, study := range studies {
			t.contact.HeadVersions = append(t.contact.HeadVersions, &fedfencev1.LostModel{StudyId: study.GetId(), Version: study.GetHeadVersion()})
		}
	}
	t.contact.SuccessorId = t.config.GetSuccessorID()
	return proto.CloneOf(t.contact)
}

func (t *contactTracker) GetLedgerContact(context.Context, *fedfencev1.GetLedgerContactRequest) (*fedfencev1.GetLedgerContactResponse, error) {
	return &fedfencev1.GetLedgerContactResponse{Contact: t.getContact(time.Now())}, nil
}

// runSaves saves the contact periodically, and once more when ctx ends.
func (t *contactTracker) runSaves(ctx context.Context) {
	for isRunning, hasFailed := true, false; isRunning; {
		isRunning = sleepUntilSave(ctx) == nil
		err := t.config.SaveLedgerContact(t.getContact(time.Now()))
		if err != nil && !hasFailed {
			t.config.Logger.Warn("ledger contact was not saved", "error", err)
		}
		hasFailed = err != nil
	}
}
