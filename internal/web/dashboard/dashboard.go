// Package dashboard serves one study's dashboard on a researcher's machine.
//
// The server holds the researcher's credential and evaluation data, so every
// API request must carry its random token. It reads only what the ledger gives
// a study's readers, and passes on no manifest, key or patient ID.
package dashboard

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/consent/diagnosis"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/internal/web"
)

const (
	stateTimeout = 5 * time.Second
	modelTimeout = 2 * time.Minute
	// pageLength equals PAGE_LENGTH in pager.js.
	pageLength = 10
)

//go:embed static
var embeddedFiles embed.FS

// Dashboard is the dashboard of one study.
type Dashboard struct {
	http.Handler
	// Token authorizes API requests. The page reads it from the URL's fragment.
	Token string

	reader  *client.Client
	studyID uint32
	series  *metricSeries
	queries queryIndex
}

// New returns the dashboard of a study that reader may read. evaluate may be nil.
// Otherwise the metrics appear once RunEvaluation runs.
func New(reader *client.Client, studyID uint32, evaluate Evaluator) (*Dashboard, error) {
	staticFiles, err := fs.Sub(embeddedFiles, "static")
	if err != nil {
		return nil, err
	}
	d := &Dashboard{Token: rand.Text(), reader: reader, studyID: studyID, series: &metricSeries{evaluate: evaluate, points: map[uint64]metricPoint{}}}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(staticFiles))
	mux.Handle("GET /shared/{name}", http.FileServerFS(web.SharedFiles))
	mux.Handle("GET /api/state", d.newAPIHandler(stateTimeout, d.serveState))
	mux.Handle("GET /api/public-progress", d.newAPIHandler(stateTimeout, d.servePublicProgress))
	mux.Handle("GET /api/models/{version}", d.newAPIHandler(modelTimeout, d.serveModel))
	mux.Handle("GET /api/results/{version}", d.newAPIHandler(modelTimeout, d.serveResult))
	d.Handler = web.NewHandler(mux)
	return d, nil
}

// newAPIHandler checks the token, sets the timeout, and reports the error of serve, which has then written nothing.
func (d *Dashboard) newAPIHandler(timeout time.Duration, serve func(context.Context, http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+d.Token)) != 1 {
			web.WriteError(writer, http.StatusUnauthorized, "unauthenticated", "token is missing or wrong: open the whole URL that the running 'fedfence study dashboard' printed")
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), timeout)
		defer cancel()
		err := serve(ctx, writer, request)
		if client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND) {
			web.WriteError(writer, http.StatusNotFound, "not_found", err.Error())
		} else if err != nil {
			web.WriteError(writer, http.StatusServiceUnavailable, "unavailable", err.Error())
		}
	})
}

// parseNumber writes the error response if text is not a number up to limit.
func parseNumber(writer http.ResponseWriter, name, text string, limit uint64) (uint64, bool) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil || number > limit {
		web.WriteError(writer, http.StatusBadRequest, "invalid_argument", fmt.Sprintf("%s is %.30q, expected 0 to %d", name, text, limit))
		return 0, false
	}
	return number, true
}

// parseLastNumber returns the query parameter with the given name, or the largest number if it is absent.
func parseLastNumber(writer http.ResponseWriter, request *http.Request, name string) (uint64, bool) {
	if !request.URL.Query().Has(name) {
		return math.MaxUint64, true
	}
	return parseNumber(writer, name, request.URL.Query().Get(name), math.MaxUint64)
}

// computePage returns the first number and the length of the page that ends at last, in a list that begins at lowest.
func computePage(lowest, last uint64) (uint64, uint32) {
	first := max(lowest, last-min(last, pageLength-1))
	return first, uint32(max(last, first) - first + 1)
}

// serveState returns the study's progress, the metrics, and the pages that end at the query's version and round.
func (d *Dashboard) serveState(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	lastVersion, ok := parseLastNumber(writer, request, "version")
	if !ok {
		return nil
	}
	lastRound, ok := parseLastNumber(writer, request, "round")
	if !ok {
		return nil
	}
	progress, err := d.reader.GetRoundProgress(ctx, d.studyID)
	if err != nil {
		return err
	}
	endedCount := progress.GetStudy().GetLastRound().GetNumber()
	if progress.GetStudy().GetLastRound().GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
		endedCount--
	}
	first, limit := computePage(1, min(lastRound, endedCount))
	rounds, roundsErr := d.reader.ListRoundPage(ctx, &fedfencev1.ListRoundsRequest{StudyId: d.studyID, FirstNumber: first, Limit: limit})
	first, limit = computePage(0, min(lastVersion, progress.GetStudy().GetHeadVersion()))
	versions, err := d.reader.ListVersionPage(ctx, &fedfencev1.ListVersionsRequest{StudyId: d.studyID, FirstNumber: first, Limit: limit})
	if err = cmp.Or(roundsErr, err); err != nil {
		return err
	}
	queries, err := d.listQueries(ctx)
	privacyBudget := d.queries.describePrivacyBudget(progress.GetStudy(), endedCount)
	if client.IsDataLoss(err) {
		privacyBudget = "The privacy budget is unknown, and results may be missing, because the ledger has lost some of the study's rounds"
	} else if err != nil {
		return err
	}
	web.WriteJSON(writer, http.StatusOK, map[string]any{
		"evaluation": d.series.getReport(), "progress": protoJSON{progress}, "endedRoundCount": endedCount, "queries": queries,
		"budgets":  []string{describeCompensation(progress.GetStudy()), privacyBudget},
		"rounds":   protoJSON{&fedfencev1.ListRoundsResponse{Rounds: rounds}},
		"versions": protoJSON{&fedfencev1.ListVersionsResponse{Versions: versions}},
	})
	return nil
}

// servePublicProgress returns what the page can still show once its credential is revoked or has expired.
func (d *Dashboard) servePublicProgress(ctx context.Context, writer http.ResponseWriter, _ *http.Request) error {
	public, err := client.New(d.reader.Cluster(), client.Options{})
	if err != nil {
		return err
	}
	defer public.Close()
	described, err := public.DescribeStudy(ctx, fmt.Sprint(d.studyID))
	if err == nil {
		web.WriteJSON(writer, http.StatusOK, protoJSON{diagnosis.DiagnosePublicStudy(described)})
	}
	return err
}

// protoJSON gives a message its Protobuf JSON encoding, with zero values, inside another value.
type protoJSON struct{ proto.Message }

func (p protoJSON) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(p.Message)
}

func (d *Dashboard) serveModel(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	version, ok := parseNumber(writer, "version", request.PathValue("version"), client.HeadVersion-1)
	if !ok {
		return nil
	}
	file, err := d.exportModel(ctx, version)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(file) // The browser has disconnected.
	return nil
}

// exportModel returns the file that "fedfence model get" saves.
func (d *Dashboard) exportModel(ctx context.Context, version uint64) ([]byte, error) {
	study, studyErr := d.reader.GetStudy(ctx, d.studyID)
	response, err := d.reader.GetModel(ctx, d.studyID, version, client.MaxAttempts(maxReadAttemptCount))
	if err = cmp.Or(studyErr, err); err != nil {
		return nil, err
	}
	return train.ExportVersion(ctx, d.reader, study, version, response.GetModel())
}
