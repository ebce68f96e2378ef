package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"strconv"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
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
	response, err := callLedger(ctx, c, call{operation: "CreateStudy", extraTimeout: slowCallTimeout}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.CreateStudyResponse, error) {
			return services.study.CreateStudy(ctx, request)
		})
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
	return callLedger(ctx, c, call{operation: "AmendTerms", extraTimeout: slowCallTimeout}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.AmendTermsResponse, error) {
			return services.study.AmendTerms(ctx, request)
		})
}

// SetStudyState pauses, resumes or closes a study. No round opens before
// startTimeMs. The caller must own the study.
func (c *Client) SetStudyState(ctx context.Context, study uint32, state fedfencev1.StudyState, startTimeMs int64, options ...CallOption) (*fedfencev1.Study, error) {
	request := &fedfencev1.SetStudyStateRequest{RequestId: newRequestID(), StudyId: study, State: state, StartTimeMs: startTimeMs}
	response, err := callLedger(ctx, c, call{operation: "SetStudyState"}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.SetStudyStateResponse, error) {
			return services.study.SetStudyState(ctx, request)
		})
	return response.GetStudy(), err
}

// ListStudies returns all studies. It needs no credential.
func (c *Client) ListStudies(ctx context.Context, options ...CallOption) ([]*fedfencev1.Study, error) {
	response, err := callLedger(ctx, c, call{operation: "ListStudies"}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.ListStudiesResponse, error) {
			return services.study.ListStudies(ctx, &fedfencev1.ListStudiesRequest{})
		})
	return response.GetStudies(), err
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
	return callLedger(ctx, c, call{operation: "GetStudy"}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.GetStudyResponse, error) {
			return services.study.GetStudy(ctx, request)
		})
}

// GetVersion returns a version, or the HeadVersion, with its manifest.
func (c *Client) GetVersion(ctx context.Context, study uint32, number uint64, options ...CallOption) (*fedfencev1.Version, error) {
	request := &fedfencev1.GetVersionRequest{StudyId: study, Number: encodeVersionNumber(number)}
	response, err := callLedger(ctx, c, call{operation: "GetVersion"}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.GetVersionResponse, error) {
			return services.study.GetVersion(ctx, request)
		})
	return response.GetVersion(), err
}

// ParseManifest returns the mandate indexes that contributed to a version from GetVersion.
func ParseManifest(version *fedfencev1.Version) (*roaring.Bitmap, error) {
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
	return callLedger(ctx, c, call{operation: "GetModel", extraTimeout: slowCallTimeout}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.GetModelResponse, error) {
			response, err := services.study.GetModel(ctx, request)
			if err != nil {
				return nil, err
			}
			if hash := sha256.Sum256(response.GetModel()); !bytes.Equal(hash[:], response.GetModelHash()) {
				return nil, fmt.Errorf("model of version %d has hash %x, expected %x", response.GetVersion(), hash, response.GetModelHash())
			}
			return response, nil
		})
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
	response, err := callLedger(ctx, c, call{operation: "ListVersions"}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.ListVersionsResponse, error) {
			return services.study.ListVersions(ctx, request)
		})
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
	response, err := callLedger(ctx, c, call{operation: "ListRounds"}, options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.ListRoundsResponse, error) {
			return services.study.ListRounds(ctx, request)
		})
	return response.GetRounds(), err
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
