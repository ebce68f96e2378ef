package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A researcher creates a study. A patient grants consent, trains until a
// version includes their update, revokes, and reads their audit.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	directory, stopCluster := startExampleCluster(ctx) // As "fedfence up" does.
	defer stopCluster()
	researcher, registrar, phone := newExampleClient(directory, "researcher"), newExampleClient(directory, "registrar"), newExampleClient(directory, "")
	study := createExampleStudy(ctx, directory)

	id, patientKey, deviceKey := protocol.NewID(), mustSucceed(protocol.GenerateKey(protocol.P256)), mustSucceed(protocol.GenerateKey(protocol.P256))
	mustSucceed(registrar.EnrollPatient(ctx, id, patientKey.PublicKey()))
	patient := phone.NewPatient(id, patientKey)
	// The app shows client.ParseStudyTerms(study). The expiry counts from ledger time, because the phone's clock may be wrong.
	expiry := time.UnixMilli(mustSucceed(phone.GetClusterInfo(ctx)).GetTimeMs()).AddDate(1, 0, 0)
	mustSucceed(patient.Grant(ctx, client.NewGrantRequest(study, expiry.UnixMilli(), deviceKey.PublicKey())))

	data := map[string]float32{"pulse": 0.25, "location": 0.5}
	participant := client.Participant[float32]{
		Patient: patient, Device: phone.NewDevice(deviceKey), Study: study.GetId(),
		ReadField: func(name string) (float32, error) { return data[name], nil },
		Trainer: client.TrainerFunc[float32](func(_ context.Context, task *client.TrainingTask[float32]) (client.Update, error) {
			// task.Data has the pulse only, because the terms ask for nothing else.
			return client.Update{Delta: []float32{task.Data["pulse"] - task.Parameters[0], 0}}, nil
		}),
	}
	stopped := make(chan error)
	go func() { stopped <- participant.Run(ctx) }()

	errPublished := errors.New("published")
	fmt.Println(researcher.WatchRounds(ctx, 0, func(round *fedfencev1.Round) error {
		if round.GetState() == fedfencev1.RoundState_ROUND_STATE_PUBLISHED {
			return errPublished
		}
		return nil
	}))
	version := mustSucceed(researcher.GetVersion(ctx, study.GetId(), client.HeadVersion))
	fmt.Println("version", version.GetNumber(), "has", version.GetContributorCount(), "contributor")

	mustSucceed(patient.Revoke(ctx, protocol.AllStudies))
	fmt.Println("training stopped:", errors.Is(<-stopped, client.ErrNoMandate))
	mandate := mustSucceed(patient.GetAudit(ctx)).GetMandates()[0]
	fmt.Println(mandate.GetState(), "contributions:", mandate.GetContributionCount(), "earned:", mandate.GetEarned())
	// Output:
	// published
	// version 1 has 1 contributor
	// training stopped: true
	// MANDATE_STATE_REVOKED contributions: 1 earned: 5
}

// A grant cannot undo a revocation that the patient's device has not seen.
func ExamplePatient_AcceptConflict() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	directory, stopCluster := startExampleCluster(ctx)
	defer stopCluster()
	registrar, study := newExampleClient(directory, "registrar"), createExampleStudy(ctx, directory)
	id, key := protocol.NewID(), mustSucceed(protocol.GenerateKey(protocol.Ed25519))
	mustSucceed(registrar.EnrollPatient(ctx, id, key.PublicKey()))
	mustSucceed(registrar.RevokePatient(ctx, id))

	patient := newExampleClient(directory, "").NewPatient(id, key)
	request := client.NewGrantRequest(study, time.Now().AddDate(1, 0, 0).UnixMilli(), key.PublicKey())
	_, err := patient.Grant(ctx, request)
	rejection := client.GetRejection(err)
	fmt.Println(rejection.GetReason())

	// The patient has seen the revocation, and wants to grant anyway.
	patient.AcceptConflict(study.GetId(), rejection.GetCurrentPosition())
	fmt.Println("granted mandate", mustSucceed(patient.Grant(ctx, request)).GetGranted().GetIndex())
	// Output:
	// REJECTION_REASON_GRANT_CONFLICT
	// granted mandate 0
}

// newExampleClient returns a client with the credential of role, or with none.
func newExampleClient(directory, role string) *client.Client {
	var options client.Options
	if role != "" {
		options.Credential = mustSucceed(client.LoadCredential(filepath.Join(directory, "credentials", role+".pem")))
	}
	options.StateDirectory = directory
	return mustSucceed(client.New(mustSucceed(protocol.LoadCluster(filepath.Join(directory, "cluster.json"))), options))
}

// createExampleStudy returns an approved study. With one contributor, it has no noise.
func createExampleStudy(ctx context.Context, directory string) *fedfencev1.Study {
	study := mustSucceed(newExampleClient(directory, "researcher").CreateStudy(ctx, &fedfencev1.CreateStudyRequest{
		Name: "resting-pulse",
		Terms: mustSucceed(client.EncodeTerms(1, &protocol.Terms{
			Purpose: "pulse_research", Fields: []protocol.Field{{Name: "pulse", Columns: []string{"pulse"}}},
			Compensation: 5, Currency: "USD", MinContributorCount: 1,
			Texts: []protocol.Text{{Language: "en", Title: "Mean resting pulse", Description: "Your device contributes to an average of resting pulses."}},
		})),
		Config:       &fedfencev1.RoundConfig{DurationMs: 1000, CohortSize: 10, MinContributorCount: 1, ClipNorm: 1, VersionLimit: 1},
		InitialModel: mustSucceed(os.ReadFile("../examples/device/initial.safetensors")),
	}))
	return mustSucceed(newExampleClient(directory, "reviewer").ApproveStudy(ctx, study))
}

// TestMain keeps the build, which takes minutes with a cold cache, out of the examples' timeouts.
func TestMain(m *testing.M) {
	mustSucceed(clustertest.BuildSharedBinary())
	m.Run()
}

func startExampleCluster(ctx context.Context) (directory string, stop func()) {
	directory = mustSucceed(os.MkdirTemp("", "fedfence-example"))
	started := mustSucceed(localcluster.StartNodes(ctx, localcluster.Options{Executable: mustSucceed(clustertest.BuildSharedBinary()), Directory: directory, LedgerCount: 3, AggregatorCount: 1, GOMAXPROCS: 2}))
	return directory, func() {
		if err := errors.Join(started.StopNodes(), os.RemoveAll(directory)); err != nil {
			panic(err)
		}
	}
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
