package checker

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// updatesPerTask balances the cores against the cost of merging one partial sum per task.
const updatesPerTask = 512

type seededUpdate struct {
	mandate    uint32
	multiplier int64
}

// aggregate is the expected weighted sum of a version's updates.
type aggregate struct {
	// sums has one element per checked coordinate: all of them if isComplete,
	// otherwise those of history.SampleCoordinates.
	sums        []int64
	isComplete  bool
	weightSum   uint64
	updateCount uint64
	// seededUpdates await regenerateSums.
	seededUpdates []seededUpdate
}

func readValue(payload []byte, index int) int64 {
	return int64(int16(binary.LittleEndian.Uint16(payload[2*index:])))
}

func addPayload(sums []int64, payload []byte, weight int64) {
	for ; len(sums) >= 4 && len(payload) >= 8; sums, payload = sums[4:], payload[8:] {
		word := binary.LittleEndian.Uint64(payload)
		sums[0] += weight * int64(int16(word))
		sums[1] += weight * int64(int16(word>>16))
		sums[2] += weight * int64(int16(word>>32))
		sums[3] += weight * int64(int16(word>>48))
	}
	for i := range sums {
		sums[i] += weight * readValue(payload, i)
	}
}

// getMaxScaleExponent returns the power of two by which the round's sums are finer than the quantization step.
func (r *round) getMaxScaleExponent() uint8 {
	if r.terms.charge != 0 {
		return 0
	}
	return uint8(r.config.GetMaxScaleExponent())
}

func (r *round) getMaxWeight() uint32 {
	if r.terms.charge != 0 {
		return 1
	}
	return max(1, r.config.GetMaxWeight())
}

func isWithinNormBound(payload []byte, scaleExponent uint8) bool {
	// No payload reaches the bound of this exponent, and a higher one would overflow.
	const maxEffectiveExponent = 16
	var squareSum int64
	for i := range len(payload) / 2 {
		squareSum += readValue(payload, i) * readValue(payload, i)
	}
	return squareSum <= history.MaxNorm*history.MaxNorm<<(2*min(scaleExponent, maxEffectiveExponent))
}

func (v *version) allocateSums(isComplete bool) {
	count := v.round.study.parameterCount
	if v.isComplete = isComplete; !isComplete {
		count = min(count, history.SampleCount)
	}
	v.sums = make([]int64, count)
}

// addIncludedUpdate is called once for each update in the manifest of v.
func (c *checker) addIncludedUpdate(v *version, upload *history.Upload) {
	multiplier := int64(upload.Weight) << (v.round.getMaxScaleExponent() - upload.ScaleExponent)
	if c.run.RecordedUpdates {
		if v.sums == nil {
			v.allocateSums(v.round.parentVersion == 0)
		}
		if upload.HasAllValues != v.isComplete || len(upload.Values) != 2*len(v.sums) {
			return // The update count then shows that evidence is missing.
		}
		addPayload(v.sums, upload.Values, multiplier)
	} else {
		v.seededUpdates = append(v.seededUpdates, seededUpdate{upload.Mandate, multiplier})
	}
	v.weightSum += uint64(upload.Weight)
	v.updateCount++
}

// regenerateSums computes the sums of all versions on all cores. In each study,
// the version with the most excluded updates, which is the most likely to hold a
// residue, gets every coordinate.
func regenerateSums(formatVersion uint8, seed uint64, studies []*study) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mergeMutex sync.Mutex
	for _, s := range studies {
		var designated *version
		for _, v := range s.listTrainedVersions() {
			if designated == nil || v.round.acceptedUncovered.GetCardinality() > designated.round.acceptedUncovered.GetCardinality() {
				designated = v
			}
		}
		for _, v := range s.listTrainedVersions() {
			v.allocateSums(v == designated)
			for updates := range slices.Chunk(v.seededUpdates, updatesPerTask) {
				group.Go(func() error {
					partialSums := sumSeededUpdates(formatVersion, seed, v, updates)
					mergeMutex.Lock()
					defer mergeMutex.Unlock()
					for i, sum := range partialSums {
						v.sums[i] += sum
					}
					return nil
				})
			}
			v.seededUpdates = nil
		}
	}
	_ = group.Wait() // No task fails.
}

func sumSeededUpdates(formatVersion uint8, seed uint64, v *version, updates []seededUpdate) []int64 {
	r, s := v.round, v.round.study
	coordinates := history.SampleCoordinates(seed, s.id, r.number, s.parameterCount)
	sums, payload := make([]int64, len(v.sums)), make([]byte, 2*len(v.sums))
	for _, included := range updates {
		update := history.NewSeededUpdate(formatVersion, seed, s.id, r.number, included.mandate, s.parameterCount)
		if v.isComplete {
			update.FillPayload(payload)
			addPayload(sums, payload, included.multiplier)
			continue
		}
		for i, coordinate := range coordinates {
			sums[i] += included.multiplier * int64(update.GetValue(coordinate))
		}
	}
	return sums
}
