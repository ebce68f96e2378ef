package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	segmentRangeBytes = 1 << 20
	// objectRangeBytes is larger, because each range costs a download of the whole object.
	objectRangeBytes = 16 << 20
)

// FetchSegment answers the call of that name in ModelTransferService.
func (m *Maintainer) FetchSegment(ctx context.Context, request *fedfencev1.FetchSegmentRequest) (*fedfencev1.FetchSegmentResponse, error) {
	if len(request.GetHash()) != len(segment.Hash{}) {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "hash has %d bytes, expected %d", len(request.GetHash()), len(segment.Hash{}))
	}
	if err := m.awaitArchivalOf(ctx, segment.Hash(request.GetHash())); err != nil {
		return nil, err
	}
	data, err := m.ledger.GetSegmentStore().ReadRange(segment.Hash(request.GetHash()), int64(request.GetOffset()), segmentRangeBytes)
	if errors.Is(err, fs.ErrNotExist) && m.relaysObjects(request.ObjectStoreId) {
		data, err = m.objects.ReadObject(ctx, segment.Hash(request.GetHash()))
		data = data[min(int(request.GetOffset()), len(data)):]
		data = data[:min(objectRangeBytes, len(data))]
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonNotFound, "segment %x is not on replica %s", request.GetHash(), m.name)
	} else if err != nil {
		return nil, err
	}
	return &fedfencev1.FetchSegmentResponse{Data: data}, nil
}

// awaitArchivalOf writes the due segments if hash is not one of this replica's, because its database may still have the rows.
func (m *Maintainer) awaitArchivalOf(ctx context.Context, hash segment.Hash) error {
	if m.ledger.GetSegmentStore().HasSegment(hash) ||
		slices.ContainsFunc(m.ledger.ListAllSegments(), func(reference segment.Reference) bool { return reference.Hash == hash }) {
		return nil
	}
	if err := m.config.AwaitBarrier(ctx); err != nil {
		return err
	}
	if err := m.ledger.AwaitArchival(ctx); err != nil && !m.ledger.GetSegmentStore().HasSegment(hash) {
		return rpcerror.NewUnavailable(fmt.Sprintf("replica may have the rows of segment %v, but has not archived them: %v", hash, err))
	}
	return nil
}

func (m *Maintainer) listSegmentPeers() (sources []segment.Source) {
	for _, member := range m.listOtherReplicas() {
		sources = append(sources, func(ctx context.Context, reference segment.Reference) ([]byte, error) {
			client, data := m.NewTransferClient(member), make([]byte, 0, reference.SizeBytes)
			for uint64(len(data)) < reference.SizeBytes {
				// Consent writes and reads get the cores first.
				if err := m.config.AwaitBulkTurn(ctx); err != nil {
					return nil, err
				}
				rangeCtx, cancel := node.WithProgressTimeout(ctx, limits.ShortTimeout)
				response, err := client.FetchSegment(rangeCtx, &fedfencev1.FetchSegmentRequest{Hash: reference.Hash[:], Offset: uint32(len(data)), ObjectStoreId: m.getObjectStoreID()})
				if cancel(); connect.CodeOf(err) == connect.CodeNotFound {
					return nil, fs.ErrNotExist
				} else if err != nil {
					return nil, fmt.Errorf("replica %s: %w", member.GetName(), err)
				}
				if len(response.GetData()) == 0 {
					break // The peer's file is truncated.
				}
				data = append(data, response.GetData()...)
			}
			return data, nil
		})
	}
	return sources
}

// RunWithSegments repeats read, which must have no effect if it fails, after fetching each segment that it lacks.
// It does so after a failed fetch too, because some reads then proceed without the segment.
func (m *Maintainer) RunWithSegments(ctx context.Context, read func() error) error {
	for fetchErrors := make(map[segment.Hash]error); ; {
		err := read()
		missing, isMissing := errors.AsType[*segment.MissingError](err)
		if !isMissing {
			return err
		}
		if fetchErr, wasFetched := fetchErrors[missing.Reference.Hash]; wasFetched {
			return cmp.Or(fetchErr, err)
		}
		fetchErr := m.awaitSegment(ctx, missing)
		if fetchErr != nil && ctx.Err() != nil {
			return fetchErr
		}
		fetchErrors[missing.Reference.Hash] = fetchErr
	}
}

func (m *Maintainer) awaitSegment(ctx context.Context, missing *segment.MissingError) error {
	reference := missing.Reference
	var lostTimeout <-chan time.Time
	// A peer that does not answer must not use up the timeout of each read of a consent history.
	if missing.IsUnavailable && reference.TimeMs == segment.PinnedTimeMs || m.segments.IsLost(reference) {
		lostTimeout = time.After(lostReadTimeout)
	}
	// The fetch outlives the call, so that the client's retry does not begin it again.
	select {
	case result := <-m.segmentFetches.DoChan(reference.Hash.String(), func() (any, error) {
		return nil, m.segments.RepairSegment(m.draining, reference)
	}):
		if result.Err == nil {
			return nil
		}
	case <-lostTimeout:
	case <-ctx.Done():
	}
	if m.segments.IsLost(reference) {
		return connect.NewError(connect.CodeDataLoss, fmt.Errorf("fetch segment %v: %w", reference.Hash, segment.ErrLost))
	}
	return rpcerror.NewUnavailable(fmt.Sprintf("replica has not obtained an intact copy of segment %v", reference.Hash))
}

// listSegments returns the segments that this node keeps. A gateway keeps no models.
func (m *Maintainer) listSegments() []segment.Reference {
	if protocol.IsGateway(m.name) {
		return m.ledger.ListSegments()
	}
	return m.ledger.ListAllSegments()
}

func (m *Maintainer) maintainSegments(ctx context.Context) error {
	if !m.canFetchHistory() {
		return rpcerror.ErrRecovering
	}
	references := m.listSegments()
	err := m.segments.RepairSegments(ctx, references, func() func(segment.Hash) int {
		lackingCounts := make(map[uint64]int)
		for _, response := range m.surveyPeers(ctx) {
			for _, prefix := range response.GetSegmentHashPrefixes() {
				lackingCounts[prefix]++
			}
		}
		return func(hash segment.Hash) int { return lackingCounts[getHashPrefix(hash)] }
	})
	return errors.Join(err, m.segments.ScrubSegments(references))
}

// canFetchHistory is true as soon as the state names the peers, which is before a wiped replica serves.
func (m *Maintainer) canFetchHistory() bool {
	return m.replica.IsServing() || len(m.listOtherReplicas()) > 0
}
