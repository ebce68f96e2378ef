package fleet

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// countingDialer records the largest number of open connections to one address.
type countingDialer struct {
	address              string
	mutex                sync.Mutex
	openCount, peakCount int
}

type countedConn struct {
	net.Conn
	release func()
}

func (c countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

func (d *countingDialer) addConnections(count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.openCount += count
	d.peakCount = max(d.peakCount, d.openCount)
}

func (d *countingDialer) dialAddress(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil || address != d.address {
		return conn, err
	}
	d.addConnections(1)
	return countedConn{conn, sync.OnceFunc(func() { d.addConnections(-1) })}, nil
}

// encodeTestTerms returns terms with a budget for two contributions.
func encodeTestTerms(t *testing.T, name string, columnsByField map[string][]string) *fedfencev1.Terms {
	const charge = protocol.MaxPrivacyBudget / 2
	terms := &protocol.Terms{
		Purpose: "test", Currency: "USD", MinContributorCount: 2, Privacy: protocol.Privacy{Budget: 2 * charge, Charge: charge},
		Texts: []protocol.Text{{Language: "en", Title: name, Description: name}},
	}
	for field, columns := range columnsByField {
		terms.Fields = append(terms.Fields, protocol.Field{Name: field, Columns: columns})
	}
	encoded, err := client.EncodeTerms(1, terms)
	require.NoError(t, err)
	return encoded
}

func TestFleetTrainsWithConsentingDevicesWithinBudgetAndConnectionLimit(t *testing.T) {
	const deviceCount, revokedCount = 40, 10
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	servers := clustertest.StartCluster(t, localcluster.Options{LedgerCount: 3, AggregatorCount: 1})
	dialer := &countingDialer{address: servers.Description.Aggregators[0].Address}
	var progress, uploadCount, dropoutCount atomic.Int64
	config := Config{
		DeviceClient: clustertest.NewClient(t, servers.Description, client.Options{Dial: dialer.dialAddress}),
		Registrar:    clustertest.NewRoleClient(t, servers, pki.RoleRegistrar),
		Reader:       clustertest.NewRoleClient(t, servers, pki.RoleResearcher),
		Algorithm:    protocol.P256, Seed: 1, DropoutFraction: 0.3, MaxConnectionCount: 2,
		OnProgress: func(count int) { progress.Add(int64(count)) },
		OnParticipation: func(p Participation) {
			if p.Uploaded {
				uploadCount.Add(1)
			} else if p.Round != 0 && p.Upload == nil {
				dropoutCount.Add(1)
			}
		},
	}
	spec, err := train.Definition{Architecture: "logistic", Preset: train.PresetBeats}.BuildSpec("")
	require.NoError(t, err)
	model, err := spec.BuildModel(1)
	require.NoError(t, err)
	createStudy := func(name string, columnsByField map[string][]string) Study {
		created, err := config.Reader.CreateStudy(ctx, &fedfencev1.CreateStudyRequest{
			Name: name, InitialModel: model, Paused: true, Terms: encodeTestTerms(t, name, columnsByField),
			Config: &fedfencev1.RoundConfig{DurationMs: 1500, CohortSize: deviceCount, ClipNorm: 1},
		})
		require.NoError(t, err)
		created, err = clustertest.NewRoleClient(t, servers, pki.RoleReviewer).ApproveStudy(ctx, created)
		require.NoError(t, err)
		return Study{Study: created, Spec: spec, ReadTable: GenerateBeats(1), Evaluator: spec.NewEvaluator(train.GenerateBeats(1, 100, 20, 32))}
	}

	devices, err := EnrollDevices(ctx, config, deviceCount)
	require.NoError(t, err)
	narrow := spec.ListFieldColumns()
	narrow["rr_intervals"] = []string{"rr_previous", "rr_next"}
	require.ErrorContains(t, devices.GrantMandates(ctx, createStudy("fewer-columns", narrow), nil), `model reads column "rr_local_mean"`)
	delete(narrow, "rr_intervals")
	require.ErrorContains(t, devices.GrantMandates(ctx, createStudy("fewer-fields", narrow), nil), `as field "rr_intervals"`)
	study := createStudy("beats", spec.ListFieldColumns())
	require.NoError(t, devices.GrantMandates(ctx, study, nil))
	require.EqualValues(t, 2*deviceCount, progress.Load())
	var revoked []uint32
	for index := range revokedCount {
		_, patient := devices.GetPatient(index)
		receipt, err := patient.Revoke(ctx, study.GetId())
		require.NoError(t, err)
		revoked = append(revoked, receipt.GetEnded()[0].GetIndex())
	}
	auditor := clustertest.NewRoleClient(t, servers, pki.RoleAuditor)
	_, err = config.Reader.SetStudyState(ctx, study.GetId(), fedfencev1.StudyState_STUDY_STATE_ACTIVE, 0)
	require.NoError(t, err)

	var published []*RoundResult
	require.ErrorIs(t, devices.RunTraining(ctx, func(result *RoundResult) error {
		if result.Version != nil {
			published = append(published, result)
		}
		return nil
	}), ErrTooFewDevices)
	contributionCounts := make([]int, deviceCount)
	for _, result := range published {
		version, err := auditor.GetVersion(ctx, study.GetId(), result.Version.GetNumber())
		require.NoError(t, err)
		manifest, err := client.ParseManifest(version)
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(revoked, manifest.Contains))
		require.NotEqual(t, result.Version.GetParentModelHash(), result.Version.GetModelHash())
		for _, mandate := range manifest.ToArray() {
			contributionCounts[mandate]++
		}
	}
	// The last versions have few contributors, and so much noise.
	require.Greater(t, min(published[0].Metrics.Accuracy, published[1].Metrics.Accuracy), 0.5)
	slices.Sort(contributionCounts)
	// The last device may be left without a second contributor.
	require.Equal(t, slices.Repeat([]int{2}, deviceCount-revokedCount-1), contributionCounts[revokedCount+1:])
	require.Positive(t, uploadCount.Load())
	require.Positive(t, dropoutCount.Load())
	require.Zero(t, dialer.openCount)
	require.Positive(t, dialer.peakCount)
	require.LessOrEqual(t, dialer.peakCount, config.MaxConnectionCount)
}

func TestDeviceOfAPausedStudyHoldsNoConnectionWhileItWaits(t *testing.T) {
	const deviceCount = 5
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	servers := clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	var refused sync.Map
	var refusedCount atomic.Int64
	config := Config{
		DeviceClient: clustertest.NewClient(t, servers.Description, client.Options{}),
		Registrar:    clustertest.NewRoleClient(t, servers, pki.RoleRegistrar),
		Reader:       clustertest.NewRoleClient(t, servers, pki.RoleResearcher),
		Algorithm:    protocol.Ed25519, MaxConnectionCount: 1,
		OnParticipation: func(p Participation) {
			refusal, isRefused := errors.AsType[*protocol.Refusal](p.Err)
			if !isRefused || refusal.Code != protocol.CodeNoOpenRound || !p.NextCheckIn.After(p.CheckInAttempts[0].StartTime) {
				return
			}
			if _, isRepeated := refused.Swap(p.DeviceIndex, true); !isRepeated && refusedCount.Add(1) == deviceCount {
				cancel()
			}
		},
	}
	spec, err := train.Definition{Architecture: "logistic", Preset: train.PresetBeats}.BuildSpec("")
	require.NoError(t, err)
	model, err := spec.BuildModel(1)
	require.NoError(t, err)
	created := clustertest.CreateApprovedStudy(t, servers, config.Reader, &fedfencev1.CreateStudyRequest{
		Name: "paused", InitialModel: model, Paused: true, Terms: encodeTestTerms(t, "paused", spec.ListFieldColumns()),
		Config: &fedfencev1.RoundConfig{DurationMs: 10_000, CohortSize: deviceCount, ClipNorm: 1},
	})
	devices, err := EnrollDevices(ctx, config, deviceCount)
	require.NoError(t, err)
	require.NoError(t, devices.GrantMandates(ctx, Study{Study: created, Spec: spec, ReadTable: GenerateBeats(1)}, nil))
	study := devices.studies[created.GetId()]
	study.latestRound.Store(new(openRound))
	var members sync.WaitGroup
	devices.startMembers(ctx, &members, study)
	members.Wait()
	require.EqualValues(t, deviceCount, refusedCount.Load())
}

func TestPartitionTableUsesEveryRow(t *testing.T) {
	table := train.GenerateBeats(1, 0, 1, 10)
	readIntervals := func(deviceCount int) (values []float32) {
		for index := range deviceCount {
			part := PartitionTable(table, deviceCount)(index)
			require.Positive(t, part.CountRows())
			values = append(values, part.ReadField("rr_intervals")["rr_next"]...)
		}
		return values
	}
	expected := table.ReadField("rr_intervals")["rr_next"]
	require.Equal(t, expected, readIntervals(3))
	require.Equal(t, expected, slices.Compact(readIntervals(25)))
}

func TestChooseDeviceCount(t *testing.T) {
	config := &fedfencev1.RoundConfig{CohortSize: 100, MinContributorCount: 20}
	for rowCount, expected := range map[int]int{10: 40, 80: 80, 1000: 125, 64_000: 2000} {
		require.Equal(t, expected, ChooseDeviceCount(config, rowCount), "rowCount %d", rowCount)
	}
}
