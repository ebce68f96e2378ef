package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/internal/web"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// queryIndex holds the versions that have statistics or an evaluation. It is safe for concurrent use.
type queryIndex struct {
	mutex sync.Mutex
	// scannedNumber is that of the last ended round that was read.
	scannedNumber uint64
	entries       []queryEntry
	// totalCharge is what a patient in every published round has spent.
	totalCharge uint64
}

type queryEntry struct {
	Version uint64 `json:"version"`
	Kind    string `json:"kind"`
	// CountMargin is 0 if the result's contributor count is exact.
	CountMargin uint32 `json:"countMargin"`
}

// listQueries reads at most one more page of rounds, so that a long study does not delay the dashboard.
func (d *Dashboard) listQueries(ctx context.Context) ([]queryEntry, error) {
	index := &d.queries
	index.mutex.Lock()
	defer index.mutex.Unlock()
	request := &fedfencev1.ListRoundsRequest{StudyId: d.studyID, FirstNumber: index.scannedNumber + 1}
	rounds, err := d.reader.ListRoundPage(ctx, request, client.MaxAttempts(maxReadAttemptCount))
	for _, round := range rounds {
		if round.GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN {
			index.scannedNumber = round.GetNumber()
		}
		if round.GetState() == fedfencev1.RoundState_ROUND_STATE_PUBLISHED {
			index.totalCharge += round.GetTerms().GetPrivacy().GetCharge()
		}
		if kind := round.GetQuery().GetKind(); kind != "" && round.GetState() == fedfencev1.RoundState_ROUND_STATE_PUBLISHED {
			index.entries = append(index.entries, queryEntry{round.GetParentVersion() + 1, query.FormatKind(kind), round.GetContributorEstimate().GetMargin()})
		}
	}
	return append([]queryEntry{}, index.entries...), err
}

// serveResult returns the result in a version, as rows of a name and a formatted estimate.
func (d *Dashboard) serveResult(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	version, ok := parseNumber(writer, "version", request.PathValue("version"), client.HeadVersion-1)
	if !ok {
		return nil
	}
	report, notes, err := d.fetchResult(ctx, version)
	if err != nil {
		return err
	}
	web.WriteJSON(writer, http.StatusOK, map[string]any{"contributorCount": report.ContributorCount, "notes": notes, "rows": report.ListRows(), "curves": report.Curves})
	return nil
}

// fetchResult returns the report in a version, and the notes that "fedfence study results" prints with it.
func (d *Dashboard) fetchResult(ctx context.Context, version uint64) (*query.Report, []string, error) {
	response, err := d.reader.GetModel(ctx, d.studyID, version, client.MaxAttempts(maxReadAttemptCount))
	if err != nil {
		return nil, nil, err
	}
	report, reportErr := query.ParseReport(response.GetModel())
	metadata, err := tensor.ReadMetadata(response.GetModel())
	if err = cmp.Or(reportErr, err); err != nil {
		return nil, nil, err
	}
	spec, err := train.DecodeSpec(metadata)
	if err != nil && !errors.Is(err, train.ErrNoSpec) {
		return nil, nil, err
	}
	round, err := d.fetchPublishingRound(ctx, version)
	if err != nil {
		return nil, nil, err
	}
	return report, train.NewQueryConditions(round, report, spec).ListResultNotes(report), nil
}

func (d *Dashboard) fetchPublishingRound(ctx context.Context, versionNumber uint64) (*fedfencev1.Round, error) {
	version, err := d.reader.GetVersion(ctx, d.studyID, versionNumber)
	if err != nil {
		return nil, err
	}
	rounds, err := d.reader.ListRoundPage(ctx, &fedfencev1.ListRoundsRequest{StudyId: d.studyID, FirstNumber: version.GetRound(), Limit: 1})
	if err != nil {
		return nil, err
	}
	if len(rounds) == 0 {
		return nil, fmt.Errorf("ledger does not list round %d, which published version %d", version.GetRound(), versionNumber)
	}
	return rounds[0], nil
}
