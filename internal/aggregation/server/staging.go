package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// stageModel sends the request to every voter and returns once a majority has
// fsynced the model. The other transfers continue, which spares their repair.
// Of a request with a derivation it sends only that, to the voters that have the earlier terms.
func (l *ledgerLink) stageModel(
	ctx context.Context, members []*fedfencev1.Member, timeouts node.Timeouts, request *fedfencev1.StageModelRequest,
) ([]*fedfencev1.ModelHolder, error) {
	type outcome struct {
		holder *fedfencev1.ModelHolder
		err    error
	}
	voters := slices.DeleteFunc(slices.Clone(members), func(member *fedfencev1.Member) bool { return !member.GetVoter() })
	outcomes := make(chan outcome, len(voters))
	derivation := request.GetDerivation()
	timeout := getTransferTimeout(timeouts, len(request.GetModel())+len(derivation.GetLastTerm()))
	if derivation != nil {
		request = &fedfencev1.StageModelRequest{StudyId: request.GetStudyId(), Round: request.GetRound(), Derivation: derivation, Manifest: request.GetManifest()}
	}
	for _, voter := range voters {
		isVoter := func(holder *fedfencev1.ModelHolder) bool { return holder.GetRaftId() == voter.GetRaftId() }
		if len(derivation.GetTermHashes()) > 1 && !slices.ContainsFunc(derivation.GetTermHolders(), isVoter) {
			outcomes <- outcome{err: fmt.Errorf("%s lacks the earlier terms", voter.GetName())}
			continue
		}
		go func() {
			response, err := l.stageAtReplica(ctx, voter.GetAddress(), request, timeout)
			outcomes <- outcome{response.GetHolder(), err}
		}()
	}
	var holders []*fedfencev1.ModelHolder
	var errs []error
	for 2*len(holders) <= len(voters) {
		if 2*len(errs) >= len(voters) {
			return nil, fmt.Errorf("%d of %d voters did not store the model: %w", len(errs), len(voters), errors.Join(errs...))
		}
		if o := <-outcomes; o.err != nil {
			errs = append(errs, o.err)
		} else {
			holders = append(holders, o.holder)
		}
	}
	return holders, nil
}

// stageAtReplica also counts the replica's answers to keepalives as progress, because no byte moves during its fsyncs.
func (l *ledgerLink) stageAtReplica(
	ctx context.Context, address string, request *fedfencev1.StageModelRequest, timeout time.Duration,
) (*fedfencev1.StageModelResponse, error) {
	// maxSyncTime lets two stagings fail, and a successor publish, within the shortest publication window.
	const keepaliveInterval, maxSyncTime = 500 * time.Millisecond, 8 * time.Second
	stageContext, stop := node.WithProgressTimeout(ctx, timeout)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, maxSyncTime)
	defer cancel()
	go func() {
		for timeutil.Sleep(ctx, keepaliveInterval) == nil && sendKeepalive(ctx, l.httpClient, address) == nil {
			node.RecordProgress(stageContext)
		}
	}()
	return l.getReplica(address).rounds.StageModel(stageContext, request)
}

// getTransferTimeout allows a replica the timeout of a call, plus 1 s for every 10 MB, to read or store a model.
func getTransferTimeout(timeouts node.Timeouts, sizeBytes int) time.Duration {
	return timeouts.GetLedgerTimeout() + time.Duration(sizeBytes)*100*time.Nanosecond
}
