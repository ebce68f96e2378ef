package simulation

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	aggregatorCount     = 3
	parameterCount      = 4
	minContributorCount = 2
	roundDuration       = time.Second
	maintenanceInterval = 200 * time.Millisecond
	// progressTimeout bounds, in simulated time, every wait for something that must happen.
	progressTimeout = 40 * time.Second
)

var scope = protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Currency: "USD"}

// options are the size of an exchange. Zero values select 3 replicas, 1 study, 8 patients and a cohort of all.
type options struct {
	seed                                               uint64
	replicaCount, studyCount, patientCount, cohortSize int
	// sites, unless nil, has the site of the replica and the aggregator with each index.
	sites []string
	// jitterSeed varies the appointments and retry delays of devices.
	jitterSeed uint64
	// followsAppointments makes a refused device wait for retry_after_ms, instead of polling.
	followsAppointments bool
	// omitsProofs makes such a device check in without the proof of its appointment.
	omitsProofs bool
	// skewsWeights makes weights span orders of magnitude, so that most rounds cap them.
	skewsWeights bool
	// longRoundDuration, unless 0, replaces roundDuration in the studies.
	longRoundDuration time.Duration
}

func (o options) getMaxWeight() uint32 {
	if o.skewsWeights {
		return math.MaxUint16
	}
	return 5
}

// exchange is one simulated run.
type exchange struct {
	*replicasim.Cluster
	options
	observations
	t           *testing.T
	stores      map[*replicasim.Replica]*modelstore.Store
	processes   [aggregatorCount]*process
	patients    []*patient
	idCount     uint64
	termsHashes map[uint32]protocol.Hash

	// onStep, unless nil, runs before each call of a coordinator, and returns a delay for that call.
	onStep func(p *process, studyID uint32, s step) time.Duration
	// chooseAggregator returns the index of the aggregator for a device's next request.
	chooseAggregator    func() int
	losesPublishReplies bool
	// brokenStudy is a study whose models no replica stores, or 0.
	brokenStudy uint32
	// blockedCalls has the callers and targets between which a firewall drops calls. Unlike a blocked link, it passes replies to the opposite calls.
	blockedCalls map[[2]string]bool
	// linkDelays has, by sender and receiver, an additional delay for each request and reply of an aggregator's calls.
	linkDelays map[[2]string]time.Duration
	// getSumFailureDelay, unless nil, returns the time after which a call of p for a nonempty sum fails, or 0 if it succeeds.
	getSumFailureDelay func(p *process, call coordinator.CollectCall) time.Duration
}

func getAggregatorName(index int) string { return fmt.Sprint("aggregator-", index) }

func (e *exchange) findProcess(name string) *process {
	return e.processes[slices.IndexFunc(e.processes[:], func(p *process) bool { return p.name == name })]
}

func isAnswering(replica *replicasim.Replica) bool {
	return replica.GetStatus().GetServing() && !replica.IsPaused()
}

func getHolder(replica *replicasim.Replica) *fedfencev1.ModelHolder {
	member := replica.GetStatus().GetMember()
	return &fedfencev1.ModelHolder{RaftId: member.GetRaftId(), Incarnation: member.GetIncarnation()}
}

func (e *exchange) newRequestID() []byte {
	e.idCount++
	return binary.BigEndian.AppendUint64(make([]byte, 8), e.idCount)
}

// newExchange returns a healthy exchange in which every patient has a mandate for
// every study, and devices train. The test's cleanup checks the safety properties.
func newExchange(t *testing.T, o options) *exchange {
	o.seed, o.jitterSeed = o.seed+*seedOffset, o.jitterSeed+*seedOffset
	o.replicaCount, o.studyCount = max(o.replicaCount, 3), max(o.studyCount, 1)
	if o.patientCount == 0 {
		o.patientCount = 8
	}
	if o.cohortSize == 0 {
		o.cohortSize = o.patientCount
	}
	e := &exchange{options: o, observations: newObservations(), t: t, stores: make(map[*replicasim.Replica]*modelstore.Store)}
	e.termsHashes, e.blockedCalls = make(map[uint32]protocol.Hash), make(map[[2]string]bool)
	e.chooseAggregator = func() int { return e.Random.IntN(aggregatorCount) }
	e.Cluster = replicasim.New(replicasim.Options{Seed: o.seed, ReplicaCount: o.replicaCount, Sites: o.sites, OnStart: e.openModelStore})
	t.Cleanup(func() {
		defer e.closeCluster()
		if !t.Failed() {
			e.checkSafety()
		}
	})
	e.waitUntil("the ledger is healthy", e.IsHealthy)
	e.maintainModels()
	for range o.studyCount {
		e.createStudy()
	}
	for index := range o.patientCount {
		e.enrollPatient(index)
	}
	for index := range aggregatorCount {
		e.startAggregator(index)
	}
	return e
}

func (e *exchange) closeCluster() {
	for _, p := range e.processes {
		if p != nil {
			p.crashProcess()
		}
	}
	e.RunFor(0)
	require.NoError(e.t, e.Close())
}

func (e *exchange) waitUntil(description string, condition func() bool) {
	e.t.Helper()
	isMet := false
	for deadline := e.GetElapsedTime() + progressTimeout; !isMet && e.GetElapsedTime() < deadline; isMet = condition() {
		e.RunFor(10 * time.Millisecond)
	}
	require.True(e.t, isMet, "timeout at %v before %s", e.GetElapsedTime(), description)
}

// commitCommand sends a command to one replica after another until it has a result.
func (e *exchange) commitCommand(command *fedfencev1.Command, handle func(*fedfencev1.Result)) {
	isAnswered := false
	cancel := e.Replicas[e.Random.IntN(len(e.Replicas))].ProposeCommands([]*fedfencev1.Command{command}, func(results []*fedfencev1.Result) {
		if isAnswered = true; results[0].GetRecord() != nil {
			e.acknowledgements = append(e.acknowledgements, acknowledgement{results[0].GetRecord(), e.GetElapsedTime()})
		}
		handle(results[0])
	})
	timeout := time.Second
	if len(e.sites) > 0 {
		timeout = 10 * time.Second // A real client keeps a slow attempt open.
	}
	e.ScheduleAction(timeout, func() {
		if cancel(); !isAnswered {
			isAnswered = true
			e.commitCommand(command, handle)
		}
	})
}

// requireCommit runs the simulation until the ledger has accepted a command of an operator.
func (e *exchange) requireCommit(command *fedfencev1.Command) {
	if command.Actor = "operator"; command.GetEnroll() == nil {
		command.RequestId = e.newRequestID()
	}
	var result *fedfencev1.Result
	e.commitCommand(command, func(r *fedfencev1.Result) { result = r })
	e.waitUntil("a command is answered", func() bool { return result != nil })
	require.Nil(e.t, result.GetRejection())
}

func (e *exchange) createStudy() {
	name := fmt.Sprint("study", e.idCount)
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{parameterCount}}}, make([]float32, parameterCount), nil)
	require.NoError(e.t, err)
	create := &fedfencev1.CreateStudy{
		Name: name, Title: "Test study", Terms: e.newTerms(1, scope), ParameterCount: parameterCount, ModelHash: new(sha256.Sum256(model))[:],
		Config: &fedfencev1.RoundConfig{
			DurationMs: uint32(cmp.Or(e.longRoundDuration, roundDuration).Milliseconds()), CohortSize: uint32(e.cohortSize),
			MinContributorCount: minContributorCount, ClipNorm: 1, MaxWeight: e.getMaxWeight(),
		},
	}
	for _, replica := range e.Replicas {
		require.NoError(e.t, e.stores[replica].StageInitialModel(name, model))
		create.ModelHolders = append(create.ModelHolders, getHolder(replica))
	}
	e.requireCommit(&fedfencev1.Command{Kind: &fedfencev1.Command_CreateStudy{CreateStudy: create}})
	e.approveTerms(uint32(len(e.termsHashes)+1), create.Terms)
}

func (e *exchange) newTerms(version uint32, scope protocol.Scope) *fedfencev1.Terms {
	terms := clustertest.NewTerms(e.t, scope, minContributorCount)
	terms.Version = version
	return terms
}

func (e *exchange) approveTerms(study uint32, terms *fedfencev1.Terms) {
	e.requireCommit(&fedfencev1.Command{Kind: &fedfencev1.Command_Review{Review: &fedfencev1.Review{
		StudyId: study, Decision: fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, TermsHash: terms.Hash,
	}}})
	e.termsHashes[study] = protocol.Hash(terms.Hash)
}

// getStudy returns the study on the running replica that has applied the most.
func (e *exchange) getStudy(id uint32) *fedfencev1.Study {
	best := slices.MaxFunc(e.Replicas, func(a, b *replicasim.Replica) int {
		return int(a.GetStatus().GetPosition()) - int(b.GetStatus().GetPosition())
	})
	if !best.IsRunning() {
		return nil
	}
	study, _ := best.GetLedger().GetStudy(id)
	return study
}

// waitForVersions requires that each study publishes count more versions.
func (e *exchange) waitForVersions(count uint64) {
	e.t.Helper()
	targets := make(map[uint32]uint64)
	for id := uint32(1); id <= uint32(e.studyCount); id++ {
		targets[id] = max(e.getStudy(id).GetHeadVersion(), e.headVersions[id]) + count
	}
	for id := uint32(1); id <= uint32(e.studyCount); id++ {
		e.waitUntil(fmt.Sprintf("study %d has version %d", id, targets[id]), func() bool {
			return id == e.brokenStudy || e.getStudy(id).GetHeadVersion() >= targets[id]
		})
	}
}

func (e *exchange) openModelStore(replica *replicasim.Replica, disk vfs.FS) {
	store, err := modelstore.Open(modelstore.Config{
		FS: disk, Directory: "models", Ledger: replica.GetLedger(), Archive: replica.GetLedger(), Logger: slog.New(slog.DiscardHandler),
		ListPeers: func() []modelstore.Peer { return e.listModelPeers(replica) }, CheckDiskSpace: func(int64) error { return nil },
	})
	require.NoError(e.t, err)
	e.stores[replica], replica.ModelsMissing = store, true
}

func (e *exchange) canCall(caller, other *replicasim.Replica) bool {
	return other.IsRunning() && !other.IsPaused() && !e.Network.IsBlocked(caller.Name, other.Name) && !e.Network.IsBlocked(other.Name, caller.Name)
}

func (e *exchange) listModelPeers(replica *replicasim.Replica) (peers []modelstore.Peer) {
	for _, other := range e.Replicas {
		if other == replica {
			continue
		}
		peers = append(peers, func(_ context.Context, studyID uint32, version uint64) ([]byte, error) {
			if !e.canCall(replica, other) {
				return nil, errTimeout
			}
			return e.stores[other].ReadLocal(studyID, version)
		})
	}
	return peers
}

// maintainModels cleans and repairs each replica's store, and observes its chains, until the run ends.
func (e *exchange) maintainModels() {
	for _, replica := range e.Replicas {
		if isAnswering(replica) {
			e.checkNoError(e.stores[replica].DeleteEndedCandidates())
			replica.ModelsMissing = e.stores[replica].RepairHeadModels(context.Background()) != nil
			_ = e.stores[replica].RepairNewVersions(context.Background()) // The next pass retries.
			e.maintainSegments(replica)
			e.observeChains(replica)
		}
	}
	e.ScheduleAction(maintenanceInterval, e.maintainModels)
}

func (e *exchange) listNodeNames() (all []string) {
	for _, replica := range e.Replicas {
		all = append(all, replica.Name)
	}
	for _, p := range e.processes {
		all = append(all, p.name)
	}
	return all
}

// isolateNodes drops all traffic between the named nodes and all other nodes. Devices still reach them.
func (e *exchange) isolateNodes(names ...string) {
	for _, inside := range names {
		for _, outside := range e.listNodeNames() {
			if !slices.Contains(names, outside) {
				e.Network.BlockLink(inside, outside)
				e.Network.BlockLink(outside, inside)
			}
		}
	}
}
