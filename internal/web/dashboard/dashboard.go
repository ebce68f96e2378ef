// Package dashboard serves one study's dashboard on a researcher's machine.
//
// The server holds the researcher's credential and evaluation data, so every
// API request must carry its random token. It reads only what the ledger gives
// a study's readers, and passes on no manifest, key or patient ID.
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/web"
)

const (
	stateTimeout = 5 * time.Second
	modelTimeout = 2 * time.Minute
	maxRowCount  = 1000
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
	mux.Handle("GET /api/models/{version}", d.newAPIHandler(modelTimeout, d.serveModel))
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

// serveState returns the open round, the latest rounds and versions, and the metrics.
func (d *Dashboard) serveState(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	rowCount, ok := parseNumber(writer, "rows", request.URL.Query().Get("rows"), maxRowCount)
	if !ok {
		return nil
	}
	progress, err := d.reader.GetRoundProgress(ctx, d.studyID)
	if err != nil {
		return err
	}
	lastRound, head := progress.GetStudy().GetLastRound().GetNumber(), progress.GetStudy().GetHeadVersion()
	rounds, err := d.reader.ListRounds(ctx, d.studyID, lastRound-min(lastRound, rowCount))
	if err != nil {
		return err
	}
	versions, err := d.reader.ListVersions(ctx, d.studyID, head-min(head, rowCount))
	if err != nil {
		return err
	}
	state := map[string]any{"evaluation": d.series.getReport()}
	for key, message := range map[string]proto.Message{
		"progress": progress, "rounds": &fedfencev1.ListRoundsResponse{Rounds: rounds}, "versions": &fedfencev1.ListVersionsResponse{Versions: versions},
	} {
		encoded, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return err
		}
		state[key] = json.RawMessage(encoded)
	}
	web.WriteJSON(writer, http.StatusOK, state)
	return nil
}

func (d *Dashboard) serveModel(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	version, ok := parseNumber(writer, "version", request.PathValue("version"), client.HeadVersion-1)
	if !ok {
		return nil
	}
	response, err := d.reader.GetModel(ctx, d.studyID, version)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(response.GetModel()) // The browser has disconnected.
	return nil
}
