package backup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// LostHistory is what the members of a running cluster report as lost, accepted losses included.
type LostHistory struct {
	operator *client.Client
	// reporters has the names of the replicas that report each item.
	reporters map[statemachine.HistoryItem][]string
	// segmentTimes has the Reference.TimeMs of each lost segment.
	segmentTimes map[int64]bool
	// firstModels has the first model of each lost segment of models.
	firstModels map[statemachine.HistoryItem]*fedfencev1.LostModel
}

// ListLostHistory asks every member but the gateways, which count as no copy. With an error, it also returns what the others reported.
func ListLostHistory(ctx context.Context, operator *client.Client) (*LostHistory, error) {
	h := &LostHistory{operator, make(map[statemachine.HistoryItem][]string), make(map[int64]bool), make(map[statemachine.HistoryItem]*fedfencev1.LostModel)}
	status, err := operator.GetClusterStatus(ctx)
	for _, member := range status.GetMembers() {
		if !protocol.IsGateway(member.GetName()) {
			err = errors.Join(err, h.addItems(ctx, member.GetName()))
		}
	}
	return h, err
}

func (h *LostHistory) addItems(ctx context.Context, name string) error {
	const attemptCount = 3
	lost, err := h.operator.ListLostHistory(ctx, name, client.MaxAttempts(attemptCount))
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil // A replica of an earlier release fetches what the others are given.
	}
	for _, listed := range lost.GetSegments() {
		var item statemachine.HistoryItem
		copy(item.Hash[:], listed.GetHash())
		h.reporters[item], h.segmentTimes[listed.GetTimeMs()] = append(h.reporters[item], name), true
		h.firstModels[item] = listed.GetFirstModel()
	}
	for _, listed := range lost.GetModels() {
		item := statemachine.HistoryItem{StudyID: listed.GetStudyId(), Version: listed.GetVersion()}
		h.reporters[item] = append(h.reporters[item], name)
	}
	return err
}

// CountItems returns the number of segments and models.
func (h *LostHistory) CountItems() int { return len(h.reporters) }

// AcceptLoss commits the records that name every item as a HistoryLoss.
func (h *LostHistory) AcceptLoss(ctx context.Context) error {
	for items := range slices.Chunk(slices.Collect(maps.Keys(h.reporters)), statemachine.MaxHistoryLossCount/2) {
		loss := new(fedfencev1.HistoryLoss)
		for _, item := range items {
			if first := h.firstModels[item]; first != nil {
				loss.ModelBlocks = append(loss.ModelBlocks, first)
			}
			if item.StudyID == 0 {
				loss.SegmentHashes = append(loss.SegmentHashes, item.Hash[:])
			} else {
				loss.Models = append(loss.Models, &fedfencev1.LostModel{StudyId: item.StudyID, Version: item.Version})
			}
		}
		if err := h.operator.AcceptHistoryLoss(ctx, loss); err != nil {
			return err
		}
	}
	return nil
}
