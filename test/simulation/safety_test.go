package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The promised bounds are restated, so that a change to the servers cannot relax the check.
const (
	freshnessBound = 2 * time.Second
	expiryMarginMs = 250
)

type acknowledgement struct {
	record *fedfencev1.Record
	at     time.Duration
}

type admission struct {
	upload *protocol.Upload
	at     time.Duration
}

type updateKey struct {
	study   uint32
	round   uint64
	mandate uint32
}

type mandateKey struct{ study, index uint32 }

type versionKey struct {
	study  uint32
	number uint64
}

// observations are what clients saw during a run.
type observations struct {
	acknowledgements []acknowledgement
	admissions       []admission
	// updates holds every update that a device computed.
	updates map[updateKey][]*protocol.Upload
	// modelHashes holds each version that any replica showed at any time.
	modelHashes     map[versionKey][]byte
	headVersions    map[uint32]uint64
	rejectionCounts map[fedfencev1.RejectionReason]int
	// violations are reported at the end, because a coroutine cannot stop the test.
	violations []string
}

func newObservations() observations {
	return observations{
		updates: make(map[updateKey][]*protocol.Upload), modelHashes: make(map[versionKey][]byte),
		headVersions: make(map[uint32]uint64), rejectionCounts: make(map[fedfencev1.RejectionReason]int),
	}
}

func (e *exchange) addViolation(format string, arguments ...any) {
	e.violations = append(e.violations, fmt.Sprint(e.GetElapsedTime(), ": ", fmt.Sprintf(format, arguments...)))
}

func (e *exchange) checkNoError(err error) {
	if err != nil {
		e.addViolation("%v", err)
	}
}

func (e *exchange) checkFreshness(p *process) {
	if age := e.GetElapsedTime() - p.confirmedAt; age >= freshnessBound {
		e.addViolation("%s admitted a device %v after its last quorum-confirmed read", p.name, age)
	}
}

func (e *exchange) observeChains(replica *replicasim.Replica) {
	for _, study := range replica.GetLedger().ListStudies() {
		key := versionKey{study.GetId(), study.GetHeadVersion()}
		if earlier, ok := e.modelHashes[key]; ok && !bytes.Equal(earlier, study.GetHeadModelHash()) {
			e.addViolation("%s shows a fork at %v", replica.Name, key)
		}
		e.modelHashes[key], e.headVersions[key.study] = study.GetHeadModelHash(), max(e.headVersions[key.study], key.number)
	}
}

// listRecords returns the log of a replica that has every acknowledged record.
func (e *exchange) listRecords() []*fedfencev1.Record {
	ledger := e.FindLeader().GetLedger()
	records, err := ledger.ListRecords(0, ledger.GetState().Position, math.MaxInt)
	require.NoError(e.t, err)
	return records
}

// checkSafety ends all faults, and compares the final log and models with the observations.
func (e *exchange) checkSafety() {
	e.RunWithFaults(0)
	for _, p := range e.processes {
		p.crashProcess()
	}
	e.waitUntil("the ledger is healthy", e.IsHealthy)
	e.requireCommit(&fedfencev1.Command{Kind: &fedfencev1.Command_RegistrarRevoke{RegistrarRevoke: &fedfencev1.RegistrarRevoke{PatientId: make([]byte, 16)}}})
	e.waitUntil("the ledger is healthy", e.IsHealthy)
	records, acknowledgements := e.listRecords(), e.acknowledgements
	e.waitUntil("every replica has the log and the models", func() bool {
		return !slices.ContainsFunc(e.Replicas, func(r *replicasim.Replica) bool { return r.GetStatus().GetPosition() < uint64(len(records)) })
	})
	e.RunFor(2 * maintenanceInterval)
	require.Empty(e.t, e.violations)

	endTimes := make(map[mandateKey]time.Duration)
	for _, a := range acknowledgements {
		require.LessOrEqual(e.t, a.record.GetPosition(), uint64(len(records)), "an acknowledged record is lost")
		require.True(e.t, proto.Equal(a.record, records[a.record.GetPosition()-1]), "acknowledged record %v changed", a.record)
		for _, ended := range a.record.GetEnded() {
			endTimes[mandateKey{ended.GetStudyId(), ended.GetIndex()}] = a.at
		}
	}
	for _, a := range e.admissions {
		if endTime, ok := endTimes[mandateKey{a.upload.Study, a.upload.Mandate}]; ok {
			require.Less(e.t, a.at-endTime, freshnessBound, "an upload was accepted after the end of its mandate was acknowledged")
		}
	}
	for id := uint32(1); id <= uint32(e.studyCount); id++ {
		e.replayStudy(id, records)
	}
}

// replayedMandate is a mandate as the log shows it, without the ledger's indexes.
type replayedMandate struct {
	*protocol.Grant
	position uint64
}

// replayStudy checks each Publish of a study against the records before it.
func (e *exchange) replayStudy(id uint32, records []*fedfencev1.Record) {
	var mandates []replayedMandate
	lastPositions := make(map[protocol.PatientID]uint64)
	var epoch, head, openPosition uint64
	pendingTerms, terms, roundTerms := scope.Fields, scope.Fields, scope.Fields
	for _, record := range records {
		switch command := record.GetCommand(); {
		case command.GetGrant() != nil || command.GetRevocation() != nil:
			payload, err := protocol.ParsePayload(append(command.GetGrant().GetPayload(), command.GetRevocation().GetPayload()...))
			require.NoError(e.t, err)
			if grant, ok := payload.(*protocol.Grant); ok && grant.Study == id {
				mandates, lastPositions[grant.Patient] = append(mandates, replayedMandate{grant, record.GetPosition()}), record.GetPosition()
			} else if revocation, ok := payload.(*protocol.Revocation); ok && (revocation.Study == id || revocation.Study == protocol.AllStudies) {
				lastPositions[revocation.Patient] = record.GetPosition()
			}
		case command.GetAmendTerms().GetStudyId() == id:
			pendingTerms = command.GetAmendTerms().GetTerms().GetScope().GetFields()
		case command.GetReview().GetStudyId() == id:
			terms = pendingTerms
		case command.GetAcquireEpoch().GetStudyId() == id:
			epoch++
		case command.GetOpenRound().GetStudyId() == id:
			require.Equal(e.t, epoch, command.GetOpenRound().GetEpoch())
			openPosition, roundTerms = record.GetPosition(), terms
		case command.GetPublish().GetStudyId() == id:
			publish, manifest := command.GetPublish(), roaring.New()
			require.NoError(e.t, manifest.UnmarshalBinary(publish.GetManifest()))
			require.Equal(e.t, []uint64{epoch, head}, []uint64{publish.GetEpoch(), publish.GetParentVersion()}, "epoch and parent of a Publish")
			require.GreaterOrEqual(e.t, manifest.GetCardinality(), uint64(minContributorCount))
			for index := range roaring.Values(manifest) {
				m := mandates[index]
				require.True(e.t, m.position < openPosition && lastPositions[m.Patient] == m.position && record.GetTimeMs()+expiryMarginMs < m.ExpiryMs &&
					!slices.ContainsFunc(roundTerms, func(field string) bool { return !slices.Contains(m.Scope.Fields, field) }),
					"mandate %d of study %d does not cover the version at position %d", index, id, record.GetPosition())
			}
			head, openPosition = head+1, 0
			if observed, ok := e.modelHashes[versionKey{id, head}]; ok {
				require.Equal(e.t, observed, publish.GetModelHash(), "a replica showed another version %d", head)
			}
			e.checkModel(publish, manifest.ToArray())
		}
	}
}

// readParameters requires the same model on every replica, and returns its data section.
func (e *exchange) readParameters(study uint32, version uint64) []byte {
	var model []byte
	for _, replica := range e.Replicas {
		var err error
		model, err = e.stores[replica].ReadLocal(study, version)
		require.NoError(e.t, err, "%s, version %d of study %d", replica.Name, version, study)
	}
	return model[len(model)-4*parameterCount:]
}

// computeWeightCap returns the highest power of two at which no weight exceeds both a tenth of the total and three times the mean.
func computeWeightCap(updates []*protocol.Upload) int64 {
	for weightCap := int64(1 << 16); ; weightCap /= 2 {
		var largest, total int64
		for _, update := range updates {
			weight := min(int64(update.Weight), weightCap)
			largest, total = max(largest, weight), total+weight
		}
		if 10*largest <= total || int64(len(updates))*largest <= 3*total {
			return weightCap
		}
	}
}

// checkModel requires the model to be the aggregate of one update of each contributor.
func (e *exchange) checkModel(publish *fedfencev1.Publish, manifest []uint32) {
	parent, actual := e.readParameters(publish.GetStudyId(), publish.GetParentVersion()), e.readParameters(publish.GetStudyId(), publish.GetParentVersion()+1)
	// At most one contributor has two different updates.
	var candidates [2][]byte
	for choice := range candidates {
		var sums [parameterCount]int64
		var totalWeight int64
		var included []*protocol.Upload
		for _, mandate := range manifest {
			updates := e.updates[updateKey{publish.GetStudyId(), publish.GetRound(), mandate}]
			require.NotEmpty(e.t, updates, "mandate %d sent no update", mandate)
			included = append(included, updates[choice%len(updates)])
		}
		weightCap := computeWeightCap(included)
		for _, update := range included {
			weight := min(int64(update.Weight), weightCap)
			totalWeight += weight
			for i := range sums {
				sums[i] += weight * int64(int16(binary.LittleEndian.Uint16(update.Payload[2*i:])))
			}
		}
		for i, sum := range sums {
			mean := float64(float64(float64(sum)*(1.0/32767)) / float64(totalWeight))
			next := float32(float64(math.Float32frombits(binary.LittleEndian.Uint32(parent[4*i:]))) + mean)
			candidates[choice] = binary.LittleEndian.AppendUint32(candidates[choice], math.Float32bits(next))
		}
	}
	require.Contains(e.t, candidates[:], actual, "version %d of study %d is not the aggregate of its manifest", publish.GetParentVersion()+1, publish.GetStudyId())
}
