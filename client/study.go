package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// HeadVersion selects a study's latest version.
const HeadVersion uint64 = math.MaxUint64

// listPageLength is the largest page that the ledger serves.
const listPageLength = 1000

// CreateStudy creates a study that the caller owns, and submits it for review. It
// chooses a request ID if request has none. It requires the researcher role.
func (c *Client) CreateStudy(ctx context.Context, request *fedfencev1.CreateStudyRequest, options ...CallOption) (*fedfencev1.Study, error) {
	request = proto.CloneOf(request)
	clearDerivedScope(request.GetTerms())
	if len(request.GetRequestId()) == 0 {
		request.RequestId = newRequestID()
	}
	response, err := callCommand(ctx, c, transport.Call{ExtraTimeout: slowCallTimeout}, options, (*transport.Services).CreateStudy, request)
	return response.GetStudy(), err
}

// AmendTerms submits the next version of a study's terms for review, or with DryRun counts
// the mandates that it would stop covering. It chooses a request ID if request
// has none. The caller must own the study.
func (c *Client) AmendTerms(ctx context.Context, request *fedfencev1.AmendTermsRequest, options ...CallOption) (*fedfencev1.AmendTermsResponse, error) {
	request = proto.CloneOf(request)
	clearDerivedScope(request.GetTerms())
	if len(request.GetRequestId()) == 0 {
		request.RequestId = newRequestID()
	}
	return callCommand(ctx, c, transport.Call{ExtraTimeout: slowCallTimeout}, options, (*transport.Services).AmendTerms, request)
}

// SetStudyState pauses, resumes or closes a study. No round opens before
// startTimeMs. The caller must own the study.
func (c *Client) SetStudyState(ctx context.Context, study uint32, state fedfencev1.StudyState, startTimeMs int64, options ...CallOption) (*fedfencev1.Study, error) {
	request := &fedfencev1.SetStudyStateRequest{RequestId: newRequestID(), StudyId: study, State: state, StartTimeMs: startTimeMs}
	response, err := callCommand(ctx, c, transport.Call{}, options, (*transport.Services).SetStudyState, request)
	return response.GetStudy(), err
}

// ListStudies returns all studies. It needs no credential.
func (c *Client) ListStudies(ctx context.Context, options ...CallOption) (studies []*fedfencev1.Study, err error) {
	for firstID := uint32(1); firstID != 0; {
		response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).ListStudies, &fedfencev1.ListStudiesRequest{FirstId: firstID})
		if err != nil {
			return nil, err
		}
		studies, firstID = append(studies, response.GetStudies()...), response.GetNextId()
	}
	return studies, nil
}

// GetStudy returns the study with the given ID. It needs no credential once the study is approved.
func (c *Client) GetStudy(ctx context.Context, study uint32, options ...CallOption) (*fedfencev1.Study, error) {
	return c.FindStudy(ctx, strconv.FormatUint(uint64(study), 10), options...)
}

// FindStudy returns the study with the given name or decimal ID. A name never begins with a digit.
func (c *Client) FindStudy(ctx context.Context, nameOrID string, options ...CallOption) (*fedfencev1.Study, error) {
	response, err := c.DescribeStudy(ctx, nameOrID, options...)
	return response.GetStudy(), err
}

// DescribeStudy is FindStudy with the ledger's current time and settings.
func (c *Client) DescribeStudy(ctx context.Context, nameOrID string, options ...CallOption) (*fedfencev1.GetStudyResponse, error) {
	request := &fedfencev1.GetStudyRequest{Study: &fedfencev1.GetStudyRequest_Name{Name: nameOrID}}
	if id, err := strconv.ParseUint(nameOrID, 10, 32); err == nil {
		request.Study = &fedfencev1.GetStudyRequest_Id{Id: uint32(id)}
	}
	return callLedger(ctx, c, transport.Call{}, options, (*transport.Services).GetStudy, request)
}

// GetVersion returns a version, or the HeadVersion. Only a reviewer or auditor gets its manifest.
func (c *Client) GetVersion(ctx context.Context, study uint32, number uint64, options ...CallOption) (*fedfencev1.Version, error) {
	request := &fedfencev1.GetVersionRequest{StudyId: study, Number: encodeVersionNumber(number)}
	response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).GetVersion, request)
	return response.GetVersion(), err
}

// ErrManifestWithheld means that a version has only the commitment to its manifest.
var ErrManifestWithheld = errors.New("a manifest requires the credential of a reviewer or an auditor")

// ParseManifest returns the mandate indexes that contributed to a version from GetVersion, or ErrManifestWithheld.
func ParseManifest(version *fedfencev1.Version) (*roaring.Bitmap, error) {
	if len(version.GetManifest()) == 0 && len(version.GetManifestCommitment()) > 0 {
		return nil, ErrManifestWithheld
	}
	manifest, err := consent.ParseBitmap(version.GetManifest())
	if err != nil {
		return nil, err
	}
	if count := manifest.GetCardinality(); count != uint64(version.GetContributorCount()) {
		return nil, fmt.Errorf("manifest of version %d has %d indexes, expected contributor_count %d", version.GetNumber(), count, version.GetContributorCount())
	}
	return manifest, nil
}

// GetModel returns the safetensors file of a version, or of the HeadVersion.
// If a replica's copy does not match its hash, GetModel asks another replica.
func (c *Client) GetModel(ctx context.Context, study uint32, version uint64, options ...CallOption) (*fedfencev1.GetModelResponse, error) {
	request := &fedfencev1.GetModelRequest{StudyId: study, Version: encodeVersionNumber(version)}
	return callLedger(ctx, c, transport.Call{ExtraTimeout: slowCallTimeout}, options, getVerifiedModel, request)
}

func getVerifiedModel(s *transport.Services, ctx context.Context, request *fedfencev1.GetModelRequest) (*fedfencev1.GetModelResponse, error) { //nolint:revive // callLedger takes the signature of a method expression.
	response, err := s.GetModel(ctx, request)
	if hash := sha256.Sum256(response.GetModel()); err == nil && !bytes.Equal(hash[:], response.GetModelHash()) {
		return nil, fmt.Errorf("model of version %d has hash %x, expected %x", response.GetVersion(), hash, response.GetModelHash())
	}
	return response, err
}

func encodeVersionNumber(number uint64) *uint64 {
	if number == HeadVersion {
		return nil
	}
	return &number
}

// ListVersions returns a study's versions from firstNumber through the head, without manifests.
func (c *Client) ListVersions(ctx context.Context, study uint32, firstNumber uint64, options ...CallOption) ([]*fedfencev1.Version, error) {
	return collectPages(firstNumber, func(firstNumber uint64) ([]*fedfencev1.Version, error) {
		return c.ListVersionPage(ctx, &fedfencev1.ListVersionsRequest{StudyId: study, FirstNumber: firstNumber, Limit: listPageLength}, options...)
	})
}

// ListVersionPage is ListVersions for at most request.Limit versions.
func (c *Client) ListVersionPage(ctx context.Context, request *fedfencev1.ListVersionsRequest, options ...CallOption) ([]*fedfencev1.Version, error) {
	response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).ListVersions, request)
	return response.GetVersions(), err
}

// ListRounds returns a study's rounds from firstNumber through the latest.
func (c *Client) ListRounds(ctx context.Context, study uint32, firstNumber uint64, options ...CallOption) ([]*fedfencev1.Round, error) {
	return collectPages(firstNumber, func(firstNumber uint64) ([]*fedfencev1.Round, error) {
		return c.ListRoundPage(ctx, &fedfencev1.ListRoundsRequest{StudyId: study, FirstNumber: firstNumber, Limit: listPageLength}, options...)
	})
}

// ListRoundPage is ListRounds for at most request.Limit rounds.
func (c *Client) ListRoundPage(ctx context.Context, request *fedfencev1.ListRoundsRequest, options ...CallOption) ([]*fedfencev1.Round, error) {
	var rounds []*fedfencev1.Round
	for firstNumber := request.GetFirstNumber(); ; firstNumber = rounds[len(rounds)-1].GetNumber() + 1 {
		response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).ListRounds, &fedfencev1.ListRoundsRequest{
			StudyId: request.GetStudyId(), FirstNumber: firstNumber, Limit: cmp.Or(request.GetLimit(), listPageLength) - uint32(len(rounds)), AllowsTruncation: true,
		})
		if err != nil {
			return nil, err
		}
		if rounds = append(rounds, response.GetRounds()...); !response.GetIsTruncated() || len(response.GetRounds()) == 0 {
			return rounds, nil
		}
	}
}

func collectPages[T interface{ GetNumber() uint64 }](firstNumber uint64, getPage func(firstNumber uint64) ([]T, error)) ([]T, error) {
	var elements []T
	for {
		page, err := getPage(firstNumber)
		if err != nil {
			return nil, err
		}
		elements = append(elements, page...)
		if len(page) < listPageLength {
			return elements, nil
		}
		firstNumber = page[len(page)-1].GetNumber() + 1
	}
}
