package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const segmentRangeBytes = 1 << 20

func (s modelTransferService) FetchSegment(_ context.Context, request *fedfencev1.FetchSegmentRequest) (*fedfencev1.FetchSegmentResponse, error) {
	if len(request.GetHash()) != len(segment.Hash{}) {
		return nil, rejectRequest(reasonInvalidArgument, "hash has %d bytes, expected %d", len(request.GetHash()), len(segment.Hash{}))
	}
	data, err := s.ledger.GetSegmentStore().ReadRange(segment.Hash(request.GetHash()), int64(request.GetOffset()), segmentRangeBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, rejectRequest(reasonNotFound, "segment %x is not on replica %s", request.GetHash(), s.name)
	} else if err != nil {
		return nil, err
	}
	return &fedfencev1.FetchSegmentResponse{Data: data}, nil
}

func (s *server) listSegmentPeers() (sources []segment.Source) {
	for _, member := range s.listOtherReplicas() {
		sources = append(sources, func(ctx context.Context, reference segment.Reference) ([]byte, error) {
			client, data := s.newTransferClient(member), make([]byte, 0, reference.SizeBytes)
			for offset := uint64(0); offset < reference.SizeBytes; offset += segmentRangeBytes {
				rangeCtx, cancel := context.WithTimeout(ctx, shortTimeout)
				response, err := client.FetchSegment(rangeCtx, &fedfencev1.FetchSegmentRequest{Hash: reference.Hash[:], Offset: uint32(offset)})
				if cancel(); err != nil {
					return nil, fmt.Errorf("replica %s: %w", member.GetName(), err)
				}
				data = append(data, response.GetData()...)
			}
			return data, nil
		})
	}
	return sources
}

// runWithSegments repeats read, which must have no effect if it fails, after fetching each segment that it lacks.
func (s *server) runWithSegments(ctx context.Context, read func() error) error {
	for fetched := make(map[segment.Hash]bool); ; {
		err := read()
		missing, isMissing := errors.AsType[*segment.MissingError](err)
		if !isMissing || fetched[missing.Reference.Hash] {
			return err
		}
		fetched[missing.Reference.Hash] = true
		// The fetch outlives the call, so that the client's retry does not begin it again.
		select {
		case result := <-s.segmentFetches.DoChan(missing.Reference.Hash.String(), func() (any, error) {
			return nil, s.segments.RepairSegment(s.draining, missing.Reference)
		}):
			if result.Err == nil {
				continue
			}
		case <-ctx.Done():
		}
		return newUnavailableError(fmt.Sprintf("replica has not obtained an intact copy of segment %v", missing.Reference.Hash))
	}
}

// fetchMissingSegments is an interceptor outside scheduleCalls, so that a call holds no CPU slot while it waits.
func (s *server) fetchMissingSegments(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		err = s.runWithSegments(ctx, func() (err error) {
			response, err = next(ctx, request)
			return err
		})
		return response, err
	}
}

// listSegments returns the segments that this node keeps. A gateway keeps no models.
func (s *server) listSegments() []segment.Reference {
	if protocol.IsGateway(s.name) {
		return s.ledger.ListSegments()
	}
	return s.ledger.ListAllSegments()
}

func (s *server) maintainSegments(ctx context.Context) error {
	if !s.replica.IsServing() {
		return errRecovering
	}
	references := s.listSegments()
	return errors.Join(s.segments.RepairSegments(ctx, references), s.segments.ScrubSegments(ctx, references))
}

func (s *server) countSegmentCopies() segment.CopyCounts {
	return s.segments.CountCopies(s.listSegments())
}
