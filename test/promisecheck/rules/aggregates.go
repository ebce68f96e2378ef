package rules

import (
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
	for _, upload := range c.Uploads {
		key := uploadKey{upload.Study, upload.Mandate, upload.Round}
		if upload.Defect != "" || upload.Outcome == trace.Refused && upload.AttemptCount == 1 {
			continue
		}
		if !slices.ContainsFunc(candidates[key], func(other trace.Upload) bool { return other.Seed == upload.Seed }) {
			candidates[key] = append(candidates[key], upload)
		}
	}
	for _, s := range c.studies {
		for _, version := range s.versions[1:] {
			if version.SourceVersion != nil {
				continue
			}
			var choices [][]trace.Upload
			for _, index := range parseManifest(version.GetManifest()) {
				key := uploadKey{s.GetId(), index, version.GetRound()}
				c.expectCondition("P6/contributor-uploaded", candidates[key] != nil,
					"study %d version %d includes mandate %d, which has no valid upload", s.GetId(), version.GetNumber(), index)
				choices = append(choices, candidates[key])
			}
			switch {
			case version.GetQueryKind() != "":
				c.checkQuery(s, version, choices)
			case version.GetCharge() > 0:
				c.checkPrivateModel(s, version, selectFirstChoices(choices))
			default:
				c.checkExactModel(s, version, choices)
			}
		}
	}
}

// getServedModels returns the files of version and its parent. Only the last version may have been published after the last read.
func (c *checker) getServedModels(s *study, version *v1.Version) (actual, parent []byte, isServed bool) {
	actual, parent = c.Models[protocol.Hash(version.GetModelHash())], c.Models[protocol.Hash(version.GetParentModelHash())]
	if actual == nil && version == s.versions[len(s.versions)-1] {
		return nil, nil, false
	}
	_, actualData := splitModel(actual)
	_, parentData := splitModel(parent)
	c.expectCondition("queries/result-is-not-inherited", version.GetQueryKind() != "" || parseQuerySums(actual) == nil,
		"study %d version %d has the result of an earlier query", s.GetId(), version.GetNumber())
	return actual, parent, c.expectCondition("P6/model-intact", parent != nil && len(actualData) == len(parentData),
		"study %d version %d or its parent was never served", s.GetId(), version.GetNumber())
}

// checkExactModel needs only the hash of version, unless its header differs from that of its parent.
func (c *checker) checkExactModel(s *study, version *v1.Version, choices [][]trace.Upload) {
	parent := c.Models[protocol.Hash(version.GetParentModelHash())]
	if parseQuerySums(parent) != nil {
		actual, _, isServed := c.getServedModels(s, version)
		if !isServed {
			return
		}
		header, _ := splitModel(actual)
		_, data := splitModel(parent)
		parent = slices.Concat(header, data)
	}
	c.expectCondition("P6/bit-exact", parent != nil && matchesAnyChoice(choices, nil, func(uploads []trace.Upload) bool {
		model, totalWeight := computeModel(s, version, parent, uploads)
		return totalWeight == version.GetTotalWeight() && sha256.Sum256(model) == protocol.Hash(version.GetModelHash())
	}), "study %d version %d is not the aggregate of its manifest's updates (parent model of %d bytes)",
		s.GetId(), version.GetNumber(), len(parent))
}

// selectFirstChoices suits a private version: which of two conflicting updates was kept changes the variance by less than 0.1%.
func selectFirstChoices(choices [][]trace.Upload) (uploads []trace.Upload) {
	for _, choice := range choices {
		uploads = append(uploads, getElement(choice, 0))
	}
	return uploads
}

// matchesAnyChoice reports whether matches holds for selected and one upload of each element of choices.
func matchesAnyChoice(choices [][]trace.Upload, selected []trace.Upload, matches func([]trace.Upload) bool) bool {
	if len(choices) == 0 {
		return matches(selected)
	}
	combinationCount := 1
	for _, choice := range choices {
		combinationCount = min(combinationCount*len(choice), maxCombinationCount)
	}
	return combinationCount < maxCombinationCount && slices.ContainsFunc(choices[0], func(upload trace.Upload) bool {
		return matchesAnyChoice(choices[1:], append(selected, upload), matches)
	})
}

// computeWeightCap implements "Clipping and weights" of docs/reference/training.md.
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

// computeModel implements "The aggregate" of docs/reference/architecture.md and "Server
// optimizers" of docs/reference/training.md. The float64 conversions prevent fused multiply-add instructions.
func computeModel(s *study, version *v1.Version, parent []byte, uploads []trace.Upload) (model []byte, totalWeight uint64) {
	config := version.GetConfig()
	sums, maxExponent := make([]int64, s.GetParameterCount()), uint8(config.GetMaxScaleExponent())
	if s.GetTerms().GetPrivacy() != nil {
		maxExponent = 0
	}
	weightCap := computeWeightCap(uploads, cmp.Or(config.GetMaxWeightShare(), 0.1))
	for _, upload := range uploads {
		upload.Weight = min(upload.Weight, weightCap)
		totalWeight += uint64(upload.Weight)
		for i, value := range trace.GenerateUpdate(upload.Seed, len(sums)) {
			sums[i] += int64(upload.Weight) * int64(value) << (maxExponent - upload.ScaleExponent)
		}
	}
	// FedAdam appends its two moments to the parameters.
	adam, count, rowCount := config.GetFedAdam(), len(sums), 1
	if adam != nil {
		rowCount = 3
	}
	totalWeight = cmp.Or(uint64(version.GetContributorEstimate().GetValue()), totalWeight)
	learningRate := adam.GetLearningRate()
	if adam.GetDecayVersions() > 0 {
		learningRate *= max(1-float64(version.GetNumber()-1)/float64(adam.GetDecayVersions()), 0.1)
	}
	model = slices.Clone(parent)
	data, step := model[len(model)-4*rowCount*count:], math.Ldexp(config.GetClipNorm()/math.MaxInt16, -int(maxExponent))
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
			increment, minDivisor := float64((1-adam.GetBeta2())*float64(change*change)), 0.0
			if adam.GetDampsReversals() {
				increment, minDivisor = max(0, float64(-change*update(count+i, 1, 0))), math.Abs(float64(float32(change)))
			}
			first := update(count+i, adam.GetBeta1(), float64((1-adam.GetBeta1())*change))
			second := update(2*count+i, adam.GetBeta2(), increment)
			change = float64(learningRate*first) / max(minDivisor, math.Sqrt(second)+adam.GetTau())
		}
		update(i, 1, change)
	}
	return model, totalWeight
}
