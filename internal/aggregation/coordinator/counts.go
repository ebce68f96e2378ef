package coordinator

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
)

const (
	// lossCountClusterVersion is the first cluster version whose RoundCounts have lost, accepted_alone and lost_shares.
	lossCountClusterVersion = 4
)

// uniteTallies includes the last replies of the aggregators that dropped out. The caller must not modify the result.
func (c *collection) uniteTallies() *roundcount.Tally {
	if c.tally != nil {
		return c.tally
	}
	var tallies []*fedfencev1.ShareTally
	var shares []roundcount.Share
	for index, p := range slices.Concat(c.partials, c.dropped) {
		// The share of an aggregator that dropped out also has updates that it never acknowledged.
		if tallies = append(tallies, p.response.GetTally()); index < len(c.partials) || p.response.GetTally() == nil {
			shares = append(shares, p.response)
		}
	}
	c.tally = roundcount.NewTally()
	c.tally.AddTallies(tallies...)
	_ = c.tally.AddShare(shares...) // Incomplete statistics must not prevent a publication.
	return c.tally
}

// countMandates returns the round's statistics for a manifest.
func (p *publication) countMandates(manifest *roaring.Bitmap) *fedfencev1.RoundCounts {
	c := p.collection
	tally := c.uniteTallies()
	omitted := roaring.AndNot(tally.Accepted, manifest)
	// An update without consent is excluded, whether or not an aggregator still has it. One beyond the cohort is lost.
	lost := roaring.AndNot(omitted, roaring.FastOr(roaring.AndNot(c.uniteAccepted(), c.surplus), tally.Excluded, c.uncovered))
	lost.AndNot(p.findUncovered(lost, p.round.GetCloseTimeMs()+p.getDelayMs()))
	counts, excluded := tally.CountMandates(), roaring.AndNot(omitted, lost)
	counts.Excluded, counts.Outliers = uint32(excluded.GetCardinality()), uint32(c.outliers.GetCardinality())
	counts.Expired, counts.Lost = p.countExpired(roaring.AndNot(excluded, c.outliers)), uint32(lost.GetCardinality())
	// An aggregator sends its first tally within two steps of the round's opening.
	roundAge := p.getRoundAge()
	for _, dropped := range c.dropped {
		presence := p.config.View.GetPresence()
		peer, isListed := presence.FindAggregator(dropped.peer.Name)
		// It may have resumed only after the collection.
		silence := max(peer.GetSilence(), dropped.peer.GetSilence()+p.collectionTime)
		mayHaveAccepted := isListed && silence+2*mirror.StepInterval < roundAge && !presence.AreCutOff(peer.Name, p.config.Name)
		// An aggregator of a release without mirrors sends no tally, and ends a drain only when it holds no update.
		isDrained := peer.ProcessID == 0 && peer.DeclinesCoordination && !peer.IsReady()
		if mayHaveAccepted && !isDrained && !slices.Contains(tally.AggregatorNames, peer.Name) {
			counts.LostShares = append(counts.LostShares, peer.Name)
		}
	}
	return counts
}

func hasLoss(counts *fedfencev1.RoundCounts) bool {
	return counts.GetLost() > 0 || len(counts.GetLostShares()) > 0
}

// getLedgerCounts returns the counts of the last collection, without the fields that the ledger's cluster version lacks.
func (p *publication) getLedgerCounts() *fedfencev1.RoundCounts {
	if p.counts == nil {
		return nil
	}
	counts := proto.CloneOf(p.counts)
	if counts.PublishAttempts = p.attemptCount; p.config.View.GetPresence().ClusterVersion < lossCountClusterVersion {
		counts.Lost, counts.AcceptedAlone, counts.LostShares = 0, 0, nil
	}
	return counts
}

// reportLoss must be called once for a round, after its end.
func (p *publication) reportLoss() {
	if !hasLoss(p.counts) {
		return
	}
	var names []string
	for _, dropped := range p.collection.dropped {
		names = append(names, dropped.peer.Name)
	}
	p.lostUpdateCount.Add(uint64(p.counts.GetLost()))
	p.lostShareCount.Add(uint64(len(p.counts.GetLostShares())))
	p.config.Logger.Warn("accepted updates were lost", "study_id", p.studyID, "round", p.round.GetNumber(),
		"lost_count", p.counts.GetLost(), "lost_shares", p.counts.GetLostShares(), "silent_aggregators", names)
}

// CountLostUpdates returns the sum of RoundCounts.lost over the rounds that this process has ended.
func (c *Coordinator) CountLostUpdates() uint64 { return c.lostUpdateCount.Load() }

// CountLostShares returns the number of RoundCounts.lost_shares in the rounds that this process has ended.
func (c *Coordinator) CountLostShares() uint64 { return c.lostShareCount.Load() }
