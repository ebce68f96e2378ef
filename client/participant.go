package client

import (
	"context"
	"errors"
	"time"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Errors of a device that declines to train.
var (
	ErrNoMandate      = errors.New("patient has no mandate for the study that names this device, or has revoked it")
	ErrMandateExpired = errors.New("patient's mandate for the study has expired")
	ErrNotPermitted   = errors.New("round has terms that the patient's mandate does not permit")
	ErrDeclined       = errors.New("device declined the round")
)

// Participant takes part in the rounds of one study, or of all of a patient's studies. It enforces the
// patient's own signed mandates, whatever a server asks for. Call its methods from one goroutine.
// Participants in different studies may share their Patient and Device.
type Participant[F any] struct {
	Patient *Patient
	Device  *Device
	Study   uint32
	// AllStudies replaces Study. One check-in then serves every mandate that names the device,
	// and the functions below that read data or train run concurrently for different studies.
	// Even in one study, a session's first read can overlap a call that the previous session has abandoned.
	AllStudies bool
	// ReadColumns returns the values of one data field that the mandate permits. Its Columns are followed by those of the criteria.
	// If F is a map by column, the library removes all but the field's own. Any other F must have only the listed columns.
	// The library refuses what it cannot check, at any depth: a function, a channel, or a struct with fields other than time.Time.
	// With criteria, F must map each column to a slice, and the library removes the rows that do not meet them.
	// In a private study it is also called before a session's first check-in. After its error, the device spends no budget.
	ReadColumns func(protocol.Field) (F, error)
	// ReadField can replace ReadColumns. It receives no columns, so the device skips every round of a study that has ever removed one.
	// Unless F is a map by column, it serves only a field whose one column has the field's name.
	ReadField func(name string) (F, error)
	// RecordFilter is set only for the built-in models and the phone library, which select the rows and columns themselves.
	RecordFilter *consent.RecordFilter
	// CheckStudy, if set, returns an error if the Trainer lacks the study's code, or cannot read its records. It precedes a session's
	// first check-in and each charge of the budget, and must not depend on a model. With AllStudies, a private study needs it or CheckRound.
	CheckStudy func(study uint32, terms *protocol.Terms) error
	// IsEligible, if set, reports whether the device has records that meet the signed terms. Terms with criteria require it.
	// It precedes any check-in, and its result holds for the whole grant. Without any record, return ErrNotReady to be asked again.
	IsEligible func(*protocol.Terms) (bool, error)
	// IsStudyEligible, if set, replaces IsEligible.
	IsStudyEligible func(study uint32, terms *protocol.Terms) (bool, error)
	Trainer         Trainer[F]
	// ReadRecords and EvaluateModel answer rounds of statistics and of evaluation, under the same
	// conditions as the Trainer. The device skips the rounds of one that is nil.
	ReadRecords   RecordReader[F]
	EvaluateModel ModelEvaluator[F]
	// DisconnectWhileTraining closes the check-in's connection before training.
	// That frees a socket, and costs the server another TLS handshake.
	DisconnectWhileTraining bool
	// CallOptions apply to every check-in and upload.
	CallOptions []CallOption
	// SkipsStudy, if set, reports whether to leave a study out of the check-ins for now.
	SkipsStudy func(study uint32) bool
	// DeclinesRound, if set, reports whether to give up a selection, before any data is read or any
	// budget is spent. It must not depend on the patient's data.
	DeclinesRound func(study uint32) bool
	// CheckRound, if set, returns an error to skip a round that the device cannot serve with any data. The same conditions apply.
	CheckRound func(*Selection) error
	// RoundingSeed, unless it is 0, makes the random rounding of uploads reproducible, for simulations. It must differ between devices.
	RoundingSeed uint64
	// LinkingReadInterval is that of SessionConfig.
	LinkingReadInterval time.Duration
	// OnMandate, if set, receives each mandate when the participant first sees it.
	OnMandate func(Mandate)
	// OnOutcome, if set, receives the results of Run and RunSession, one at a time.
	OnOutcome func(Outcome, error)

	schedule Schedule
	studies  map[uint32]*studyState
}

// Outcome describes one participation, also after an error.
type Outcome struct {
	// Study is 0 if the error concerns the ledger or the device's storage. Mandate is the mandate's index.
	Study, Mandate uint32
	// IsStopped reports that a participant with AllStudies has stopped serving the study, for the reason in the error.
	// Every participant reports ErrNotReady in this way.
	IsStopped bool
	// Round is 0 unless the device was selected. ParentVersion and QueryKind are then those of the round.
	Round, ParentVersion uint64
	QueryKind            string
	// Upload is the update without a signature, or nil if none was sent.
	Upload *protocol.Upload
	// Uploaded reports that an aggregator accepted the update.
	Uploaded bool
	// CheckInAttempts are those of the request that carried the check-in, and UploadAttempts those of Upload.
	CheckInAttempts, UploadAttempts []Attempt
	// NextCheckIn is the earliest time to participate again.
	NextCheckIn time.Time
}

// RunSession serves the rounds that fit before ctx's deadline, which is the end of the app's execution
// window, and returns the earliest useful time for the next session. It returns early if nothing more fits.
// It also sends pending revocations, and reads a linked patient's mandates when that is due.
// The process may end at any moment: the next session continues from the saved state.
//
// Without a deadline, RunSession does what is due now, and the exchange expects the device at the returned time.
// Its errors are those of Run, and a failure to save the state. Reaching the deadline is not an error.
func (p *Participant[F]) RunSession(ctx context.Context) (next time.Time, err error) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return p.runSession(ctx, untilDeadline, p.OnOutcome)
	}
	return p.runSession(ctx, untilIdle, p.OnOutcome)
}

// Run is one endless session, for a device that is always on. It returns the cause of ctx's end, ErrPairingMismatch or ErrDeviceUnlinked.
// Without AllStudies, it also returns ErrNoMandate, ErrMandateExpired, ErrNotEligible or ErrBudgetExhausted.
// An error within a round only skips it. If the patient replaces a mandate, Run continues under the new one.
func (p *Participant[F]) Run(ctx context.Context) error {
	_, err := p.runSession(ctx, untilCanceled, p.OnOutcome)
	return err
}

// Participate checks in at once, so call it no earlier than the last Outcome's NextCheckIn.
// It waits for an open round if necessary. If the device is selected, it trains and
// uploads. If not, it returns a *protocol.Refusal.
func (p *Participant[F]) Participate(ctx context.Context) (outcome Outcome, err error) {
	isFinal := false
	var keyErr error
	_, sessionErr := p.runSession(ctx, untilOutcome, func(latest Outcome, latestErr error) {
		if errors.Is(latestErr, ErrDeviceKeyReplaced) {
			keyErr = latestErr
		} else if !isFinal {
			outcome, err, isFinal = latest, latestErr, !transport.IsRefusal(latestErr, protocol.CodeNoOpenRound)
		}
	})
	if !isFinal {
		err = errors.Join(sessionErr, err)
	}
	if keyErr != nil {
		err = errors.Join(keyErr, err)
	}
	return outcome, err
}
