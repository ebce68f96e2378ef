package client

import (
	"cmp"
	"context"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxAuditSignatureCount allows one correction for a wrong local clock, and one
// for a request that expired during an outage.
const maxAuditSignatureCount = 3

// GetAuditPage returns one page of the patient's audit. A pageSize of 0 selects
// the server's default, and an empty pageToken the first page. If the local
// clock is wrong, it signs the request again with the ledger's time.
func (p *Patient) GetAuditPage(ctx context.Context, pageSize uint32, pageToken []byte, options ...CallOption) (*fedfencev1.GetAuditResponse, error) {
	return sendAuditRequest(p, func(signed *fedfencev1.SignedPayload) (*fedfencev1.GetAuditResponse, error) {
		return p.client.requestAuditPage(ctx, p.newCall("GetAudit"), options, &fedfencev1.GetAuditRequest{
			Subject: &fedfencev1.GetAuditRequest_SignedRequest{SignedRequest: signed}, PageSize: pageSize, PageToken: pageToken,
		})
	})
}

// sendAuditRequest calls send with a signed audit request, and again if the ledger finds it expired.
func sendAuditRequest[Response any](p *Patient, send func(*fedfencev1.SignedPayload) (*Response, error)) (*Response, error) {
	for signatureCount := 1; ; signatureCount++ {
		issuedAtMs := p.client.options.Now().UnixMilli() + p.clockOffsetMs.Load()
		response, err := callCurrentCluster(p.client, func() (*Response, error) {
			signed, err := p.signPayload(&protocol.AuditRequest{Header: p.newHeader(), IssuedAtMs: issuedAtMs})
			if err != nil {
				return nil, err
			}
			return send(signed)
		})
		if !IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED) || signatureCount == maxAuditSignatureCount {
			return response, err
		}
		p.clockOffsetMs.Store(GetRejection(err).GetTimeMs() - p.client.options.Now().UnixMilli())
	}
}

// GetAudit returns the patient's audit, merged from all pages.
func (p *Patient) GetAudit(ctx context.Context, options ...CallOption) (*fedfencev1.GetAuditResponse, error) {
	return mergeAuditPages(func(pageToken []byte) (*fedfencev1.GetAuditResponse, error) {
		return p.GetAuditPage(ctx, 0, pageToken, options...)
	})
}

// fetchConsentHistory returns an audit with all grants and revocations, which may lack contributions.
func (p *Patient) fetchConsentHistory(ctx context.Context, options []CallOption) (*fedfencev1.GetAuditResponse, error) {
	return mergeAuditPages(func(pageToken []byte) (*fedfencev1.GetAuditResponse, error) {
		return p.fetchHistoryPage(ctx, pageToken, options)
	})
}

func (p *Patient) fetchHistoryPage(ctx context.Context, pageToken []byte, options []CallOption) (*fedfencev1.GetAuditResponse, error) {
	return sendAuditRequest(p, func(signed *fedfencev1.SignedPayload) (*fedfencev1.GetAuditResponse, error) {
		return p.client.requestAuditPage(ctx, p.newCall("GetAudit"), options, &fedfencev1.GetAuditRequest{
			Subject: &fedfencev1.GetAuditRequest_SignedRequest{SignedRequest: signed}, PageToken: pageToken, OmitsContributions: true,
		})
	})
}

// GetPatientAudit returns any patient's audit, merged from all pages.
// It requires the registrar or auditor role.
func (c *Client) GetPatientAudit(ctx context.Context, id protocol.PatientID, options ...CallOption) (*fedfencev1.GetAuditResponse, error) {
	return mergeAuditPages(func(pageToken []byte) (*fedfencev1.GetAuditResponse, error) {
		return c.requestAuditPage(ctx, transport.Call{Operation: "GetAudit"}, options, &fedfencev1.GetAuditRequest{
			Subject: &fedfencev1.GetAuditRequest_PatientId{PatientId: id[:]}, PageToken: pageToken,
		})
	})
}

// GetConsentHistory is GetPatientAudit without the contributions and their totals. It needs no bucket.
func (c *Client) GetConsentHistory(ctx context.Context, id protocol.PatientID, options ...CallOption) (*fedfencev1.GetAuditResponse, error) {
	return mergeAuditPages(func(pageToken []byte) (*fedfencev1.GetAuditResponse, error) {
		return c.requestAuditPage(ctx, transport.Call{Operation: "GetAudit"}, options, &fedfencev1.GetAuditRequest{
			Subject: &fedfencev1.GetAuditRequest_PatientId{PatientId: id[:]}, PageToken: pageToken, OmitsContributions: true,
		})
	})
}

func (c *Client) requestAuditPage(ctx context.Context, call transport.Call, options []CallOption, request *fedfencev1.GetAuditRequest) (*fedfencev1.GetAuditResponse, error) {
	call.IsAudit = true
	return callLedger(ctx, c, call, options, (*transport.Services).GetAudit, request)
}

// mergeAuditPages returns the audit at the first page's position, which all pages describe.
func mergeAuditPages(getPage func(pageToken []byte) (*fedfencev1.GetAuditResponse, error)) (*fedfencev1.GetAuditResponse, error) {
	audit, err := getPage(nil)
	if err != nil {
		return nil, err
	}
	for len(audit.GetNextPageToken()) > 0 {
		page, err := getPage(audit.GetNextPageToken())
		if err != nil {
			return nil, err
		}
		audit.Mandates = append(audit.Mandates, page.GetMandates()...)
		for _, study := range page.GetStudies() {
			index, found := slices.BinarySearchFunc(audit.Studies, study, func(x, y *fedfencev1.AuditStudy) int { return cmp.Compare(x.GetStudyId(), y.GetStudyId()) })
			if !found {
				audit.Studies = slices.Insert(audit.Studies, index, study)
			}
		}
		audit.Revocations = append(audit.Revocations, page.GetRevocations()...)
		audit.Contributions, audit.NextPageToken = append(audit.Contributions, page.GetContributions()...), page.GetNextPageToken()
	}
	slices.SortStableFunc(audit.Contributions, func(x, y *fedfencev1.Contribution) int {
		return cmp.Compare(y.GetPinnedPosition(), x.GetPinnedPosition())
	})
	return audit, nil
}
