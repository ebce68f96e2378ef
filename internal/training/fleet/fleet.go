// Package fleet simulates patients' devices. It reaches the exchange only
// through the public client library, as an app on a phone does.
//
// A device has its own key, mandates, TLS session and data, and one goroutine.
// It is idle until its appointment, and holds a socket only from its check-in to its upload.
package fleet

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// batchLength is the number of enrollments or grants in one request.
	batchLength = 1000
	// batchTimeout bounds one request with its retries.
	batchTimeout = time.Minute
	// mandateLifetime lets the mandates of a finished simulation expire.
	mandateLifetime = 7 * 24 * time.Hour
)

// ChooseConnectionCount returns a MaxConnectionCount for this machine. Devices
// share its cores: with many more at work, their requests time out and are
// repeated, and fewer updates arrive.
func ChooseConnectionCount() int {
	const connectionsPerCore = 24
	return connectionsPerCore * runtime.GOMAXPROCS(0)
}

// Config describes a fleet.
type Config struct {
	// DeviceClient has no credential, and keeps its state client.InMemory. Registrar enrolls the patients, and
	// Reader is any client that may read the studies' rounds and models.
	DeviceClient, Registrar, Reader *client.Client

	Algorithm protocol.Algorithm
	// Seed determines start times, dropouts and the order of training rows. Keys are random.
	Seed uint64
	// DropoutFraction is the probability that a selected device never uploads.
	DropoutFraction float64
	// MaxConnectionCount bounds the devices that are between check-in and upload. It must be positive.
	MaxConnectionCount int

	// The callbacks are optional, and are called concurrently.

	// OnProgress receives the number of enrollments or grants that a request completed.
	OnProgress func(count int)
	// OnGrant receives each acknowledged grant with the attempts of its request.
	OnGrant func(*fedfencev1.SignedPayload, *fedfencev1.Receipt, []client.Attempt)
	// OnParticipation receives each check-in with what followed it.
	OnParticipation func(Participation)
}

// Study is a study that a fleet trains.
type Study struct {
	// Study is the state before the fleet's first round.
	*fedfencev1.Study
	Spec *train.Spec
	// ReadTable returns the eligible rows of a device. It is called concurrently, for each participation.
	ReadTable func(deviceIndex int) *train.Table
	// VersionCount, unless it is 0, is the number of versions after which the
	// fleet leaves the study. It also leaves at the study's version limit, unless AwaitsQueries is set.
	VersionCount  uint64
	AwaitsQueries bool
	// Evaluator, if set, scores each published version.
	Evaluator *train.Evaluator
}

// CheckTerms returns an error if the model reads a field or a column that the terms do not list.
func (s Study) CheckTerms() error {
	terms, err := client.ParseStudyTerms(s.Study)
	if err != nil {
		return err
	}
	signedColumns := map[string][]string{}
	for _, field := range terms.Fields {
		signedColumns[field.Name] = field.Columns
	}
	if err := s.Spec.CheckSignedColumns(signedColumns); err != nil {
		return fmt.Errorf("study %s: %w", s.GetName(), err)
	}
	return nil
}

// Fleet is a set of devices. Call EnrollDevices, then GrantMandates for each study, then RunTraining.
type Fleet struct {
	config      Config
	devices     []*device
	studies     map[uint32]*studyState
	connections *semaphore.Weighted
}

// studyState is a Study with the devices that granted it a mandate.
type studyState struct {
	Study
	members []*device
	// memberIndexes is in ascending order.
	memberIndexes []int
	// grantPosition is the position of the last grant. A mandate covers only
	// the rounds that open after it, so the fleet ignores earlier ones.
	grantPosition uint64
	latestRound   atomic.Pointer[openRound]
	// stoppedCount counts the members whose mandate or privacy budget has ended.
	stoppedCount atomic.Int64
	isFinished   atomic.Bool
	// publishedCount belongs to followRounds.
	publishedCount uint64
}

// EnrollDevices creates deviceCount devices, and enrolls a new patient for each.
func EnrollDevices(ctx context.Context, config Config, deviceCount int) (*Fleet, error) {
	f := &Fleet{
		config: config, devices: make([]*device, deviceCount), studies: map[uint32]*studyState{},
		connections: semaphore.NewWeighted(int64(config.MaxConnectionCount)),
	}
	for i := range f.devices {
		f.devices[i] = &device{index: i}
	}
	if err := f.runBatches(ctx, f.devices, f.enrollBatch); err != nil {
		return nil, fmt.Errorf("enroll patients: %w", err)
	}
	return f, nil
}

func (f *Fleet) enrollBatch(ctx context.Context, batch []*device) error {
	enrollments := make([]*fedfencev1.Enroll, len(batch))
	for i, d := range batch {
		key, err := protocol.GenerateKey(f.config.Algorithm)
		if err != nil {
			return err
		}
		d.patientID, d.publicKey = protocol.NewID(), key.PublicKey()
		d.patient, d.device = f.config.DeviceClient.NewPatient(d.patientID, key), f.config.DeviceClient.NewDevice(key)
		enrollments[i] = &fedfencev1.Enroll{PatientId: d.patientID[:], PublicKey: d.publicKey}
	}
	outcomes, err := f.config.Registrar.EnrollPatients(ctx, enrollments)
	if err != nil {
		return err
	}
	for i, d := range batch {
		d.keyPosition = outcomes[i].GetReceipt().GetPosition()
	}
	return findRejection(outcomes)
}

// GrantMandates has the patients with the given device indexes consent to the study's
// terms. Nil selects all of them.
func (f *Fleet) GrantMandates(ctx context.Context, study Study, deviceIndexes []int) error {
	if err := study.CheckTerms(); err != nil {
		return err
	}
	state := &studyState{Study: study}
	for _, index := range deviceIndexes {
		state.members = append(state.members, f.devices[index])
	}
	if deviceIndexes == nil {
		state.members = slices.Clone(f.devices)
	}
	cluster, err := f.config.DeviceClient.GetClusterInfo(ctx)
	if err != nil {
		return fmt.Errorf("read ledger time: %w", err)
	}
	request := client.NewGrantRequest(study.Study, cluster.GetTimeMs()+mandateLifetime.Milliseconds())
	err = f.runBatches(ctx, state.members, func(ctx context.Context, batch []*device) error { return f.grantBatch(ctx, request, batch) })
	if err != nil {
		return fmt.Errorf("grant mandates to study %s: %w", study.GetName(), err)
	}
	for _, d := range state.members {
		mandate, _ := d.patient.GetMandate(study.GetId())
		state.grantPosition = max(state.grantPosition, mandate.Position)
		state.memberIndexes = append(state.memberIndexes, d.index)
	}
	slices.Sort(state.memberIndexes)
	f.studies[study.GetId()] = state
	return nil
}

func (f *Fleet) grantBatch(ctx context.Context, request client.GrantRequest, batch []*device) error {
	cluster, err := f.config.DeviceClient.GetClusterInfo(ctx)
	if err != nil {
		return err
	}
	writes := make([]*fedfencev1.SignedPayload, len(batch))
	for i, d := range batch {
		request.DeviceKeys, request.Validity = []protocol.PublicKey{d.publicKey}, client.NewValidity(cluster, d.keyPosition)
		if writes[i], err = d.patient.SignGrant(request); err != nil {
			return err
		}
	}
	var attempts []client.Attempt
	outcomes, err := f.config.DeviceClient.WriteBatch(ctx, writes, CollectAttempts(&attempts))
	if err != nil {
		return err
	}
	if err := findRejection(outcomes); err != nil {
		return err
	}
	for i, d := range batch {
		if err := d.patient.RecordReceipt(writes[i], outcomes[i].GetReceipt()); err != nil {
			return err
		}
		if f.config.OnGrant != nil {
			f.config.OnGrant(writes[i], outcomes[i].GetReceipt(), attempts)
		}
	}
	return nil
}

// CollectAttempts appends each attempt of a call to attempts.
func CollectAttempts(attempts *[]client.Attempt) client.CallOption {
	return client.Observe(func(attempt client.Attempt) { *attempts = append(*attempts, attempt) })
}

func findRejection(outcomes []*fedfencev1.WriteOutcome) error {
	for _, outcome := range outcomes {
		if rejection := outcome.GetRejection(); rejection != nil {
			return &client.RejectionError{Rejection: rejection}
		}
	}
	return nil
}

func (f *Fleet) runBatches(ctx context.Context, devices []*device, send func(context.Context, []*device) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for batch := range slices.Chunk(devices, batchLength) {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, batchTimeout)
			defer cancel()
			if err := ctx.Err(); err != nil {
				return err
			}
			err := send(ctx, batch)
			if err == nil && f.config.OnProgress != nil {
				f.config.OnProgress(len(batch))
			}
			return err
		})
	}
	return group.Wait()
}

// GetPatient returns the patient of a device, who may revoke or audit at any time.
func (f *Fleet) GetPatient(deviceIndex int) (protocol.PatientID, *client.Patient) {
	return f.devices[deviceIndex].patientID, f.devices[deviceIndex].patient
}
