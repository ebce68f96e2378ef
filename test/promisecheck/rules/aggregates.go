package rules

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// maxCombinationCount bounds the search over conflicting updates. The workload
// stays far below it, unless a forked ledger ran one round number twice.
const maxCombinationCount = 4096

type uploadKey struct {
	study, mandate uint32
	round          uint64
}

// checkAggregates recomputes every version from the updates that devices sent.
func (c *checker) checkAggregates() {
	// candidates holds the distinct valid updates that an aggregator may have kept.
	candidates := map[uploadKey][]trace.Upload{}
	accepted := map[uploadKey]bool{}
	for _, upload := range c.Uploads {
		key := uploadKey{upload.Study, upload.Mandate, upload.Round}
		if upload.Defect != "" || upload.Outcome == trace.Refused && upload.AttemptCount == 1 {
			continue
		}
		accepted[key] = accepted[key] || upload.Outcome == trace.Succeeded
		if !slices.ContainsFunc(candidates[key], func(other trace.Upload) bool { return other.Seed == upload.Seed }) {
			candidates[key] = append(candidates[key], upload)
		}
	}
	for _, s := range c.studies {
		for _, version := range s.versions[1:] {
			var choices [][]trace.Upload
			combinationCount := 1
			for _, index := range parseManifest(version.GetManifest()) {
				key := uploadKey{s.GetId(), index, version.GetRound()}
				c.expectCondition("P6/contributor-uploaded", candidates[key] != nil, "study %d version %d includes mandate %d, which has no valid upload", s.GetId(), version.GetNumber(), index)
				choices = append(choices, candidates[key])
				combinationCount = min(combinationCount*len(candidates[key]), maxCombinationCount)
				delete(accepted, key)
			}
			// A version that was published after the last read has no child, so its hash suffices.
			parent := c.Models[protocol.Hash(version.GetParentModelHash())]
			if version.GetCharge() > 0 {
				// Which of two conflicting updates was kept changes the variance by less than 0.1%.
				var uploads []trace.Upload
				for _, choice := range choices {
					uploads = append(uploads, getElement(choice, 0))
				}
				c.checkNoise(s, version, parent, uploads)
				continue
			}
			c.expectCondition("P6/bit-exact", parent != nil && 0 < combinationCount && combinationCount < maxCombinationCount && matchesAnyChoice(s, version, parent, choices, nil),
				"study %d version %d is not the aggregate of its manifest's updates (parent model of %d bytes, %d combinations)",
				s.GetId(), version.GetNumber(), len(parent), combinationCount)
		}
	}
	for key, isAccepted := range accepted {
		s := c.studies[key.study]
		round, m := getElement(s.rounds, key.round-1), getElement(s.mandates, uint64(key.mandate))
		if isAccepted && m != nil && round.GetState() == v1.RoundState_ROUND_STATE_PUBLISHED {
			if m.coversRound(round, round.GetEndPosition(), round.GetEndTimeMs()) {
				c.report.Counts["updates/accepted-then-lost"]++
			} else {
				c.report.Counts["updates/accepted-then-fenced"]++
			}
		}
	}
}

// matchesAnyChoice reports whether version results from selected and one upload of each element of choices.
func matchesAnyChoice(s *study, version *v1.Version, parent []byte, choices [][]trace.Upload, selected []trace.Upload) bool {
	if len(choices) == 0 {
		model, totalWeight := computeModel(s, parent, selected)
		hash := sha256.Sum256(model)
		return totalWeight == version.GetTotalWeight() && bytes.Equal(hash[:], version.GetModelHash())
	}
	return slices.ContainsFunc(choices[0], func(upload trace.Upload) bool {
		return matchesAnyChoice(s, version, parent, choices[1:], append(selected, upload))
	})
}

// computeWeightCap implements "Clipping and weights" of docs/training.md.
func computeWeightCap(uploads []trace.Upload, maxShare float64) uint32 {
	for weightCap := uint32(1 << 16); ; weightCap /= 2 {
		var total float64
		for _, upload := range uploads {
			total += float64(min(upload.Weight, weightCap))
		}
		if !slices.ContainsFunc(uploads, func(upload trace.Upload) bool {
			weight := float64(min(upload.Weight, weightCap))
			return weight > maxShare*total && weight*float64(len(uploads)) > 3*total
		}) {
			return weightCap
		}
	}
}

// computeModel implements "The aggregate" of docs/architecture.md and "Server
// optimizers" of docs/training.md. The float64 conversions prevent fused multiply-add instructions.
func computeModel(s *study, parent []byte, uploads []trace.Upload) (model []byte, totalWeight uint64) {
	sums, maxExponent := make([]int64, s.GetParameterCount()), uint8(s.GetConfig().GetMaxScaleExponent())
	if s.GetTerms().GetPrivacy() != nil {
		maxExponent = 0
	}
	weightCap := computeWeightCap(uploads, cmp.Or(s.GetConfig().GetMaxWeightShare(), 0.1))
	for _, upload := range uploads {
		upload.Weight = min(upload.Weight, weightCap)
		totalWeight += uint64(upload.Weight)
		for i, value := range trace.GenerateUpdate(upload.Seed, len(sums)) {
			sums[i] += int64(upload.Weight) * int64(value) << (maxExponent - upload.ScaleExponent)
		}
	}
	// FedAdam appends its two moments to the parameters.
	adam, count, rowCount := s.GetConfig().GetFedAdam(), len(sums), 1
	if adam != nil {
		rowCount = 3
	}
	model = slices.Clone(parent)
	data, step := model[len(model)-4*rowCount*count:], math.Ldexp(s.GetConfig().GetClipNorm()/math.MaxInt16, -int(maxExponent))
	// update stores the float32 nearest to decay * value + change, and returns it.
	update := func(index int, decay, change float64) float64 {
		previous := float64(math.Float32frombits(binary.LittleEndian.Uint32(data[4*index:])))
		next := float32(float64(decay*previous) + change)
		binary.LittleEndian.PutUint32(data[4*index:], math.Float32bits(next))
		return float64(next)
	}
	for i, sum := range sums {
		change := float64(float64(sum)*step) / float64(totalWeight)
		if adam != nil {
			first := update(count+i, adam.GetBeta1(), float64((1-adam.GetBeta1())*change))
			second := update(2*count+i, adam.GetBeta2(), float64((1-adam.GetBeta2())*float64(change*change)))
			change = float64(adam.GetLearningRate()*first) / (math.Sqrt(second) + adam.GetTau())
		}
		update(i, 1, change)
	}
	return model, totalWeight
}
