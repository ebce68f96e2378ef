// Timeline prints the latencies in any of a run's history files by interval and by server, without checking them.
//
// Usage: timeline -start-time-ms T [-interval 10s] [-devices] [-by-end] HISTORY...
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/report"
)

// rowKey has either a second of the run or the server of the first attempt.
type rowKey struct {
	operation, server string
	second            int
}

type row struct {
	latency, lag report.Distribution
	attemptCount int
	// failureCounts has the attempts without an answer or with a retryable error, by code.
	failureCounts map[string]int
}

// findAnswerTime returns history.Never if the request has no final answer.
func findAnswerTime(request *history.Request) history.Time {
	end := history.Never
	for _, attempt := range request.Attempts {
		if attempt.Outcome == history.Accepted || attempt.Outcome == history.Refused {
			end = min(end, attempt.Received)
		}
	}
	return end
}

func (r *row) addRequest(request *history.Request) {
	for _, attempt := range request.Attempts {
		if attempt.Outcome == history.NoAnswer || attempt.Outcome == history.Unavailable {
			r.failureCounts[cmp.Or(attempt.Code, "no_answer")]++
		}
	}
	end := findAnswerTime(request)
	if end == history.Never {
		end = request.Attempts[len(request.Attempts)-1].Received
	}
	r.attemptCount += len(request.Attempts)
	r.latency.AddDuration(end.Sub(request.Scheduled))
	r.lag.AddDuration(request.Attempts[0].Started.Sub(request.Scheduled))
}

// getOperationName returns "" for an event that has no rows.
func getOperationName(event history.Event) string {
	switch event := event.(type) {
	case *history.ConsentWrite:
		if event.IsRevocation && !event.IsResend {
			return "revocation"
		}
	case *history.Audit:
		return "audit"
	case *history.CheckIn:
		return "check_in"
	case *history.Upload:
		return "upload"
	}
	return ""
}

func printRows(rows map[rowKey]*row) {
	fmt.Println("operation server second count p50_ms p99_ms max_ms lag_p99_ms attempts failures")
	for _, key := range slices.SortedFunc(maps.Keys(rows), func(a, b rowKey) int {
		return cmp.Or(cmp.Compare(a.operation, b.operation), cmp.Compare(a.server, b.server), cmp.Compare(a.second, b.second))
	}) {
		r := rows[key]
		latency := r.latency.ComputePercentiles()
		fmt.Printf("%s %s %d %d %.0f %.0f %.0f %.0f %.2f %v\n", key.operation, cmp.Or(key.server, "all"), key.second, latency.Count,
			latency.P50Ms, latency.P99Ms, latency.MaxMs, r.lag.ComputePercentiles().P99Ms, float64(r.attemptCount)/float64(latency.Count), r.failureCounts)
	}
}

func main() {
	startTimeMs := flag.Int64("start-time-ms", 0, "time 0 of the run, in Unix milliseconds")
	interval := flag.Duration("interval", 10*time.Second, "duration of a row, in whole seconds")
	includesDevices := flag.Bool("devices", false, "also print check-ins and uploads")
	groupsByEnd := flag.Bool("by-end", false, "put a request in the row of its final answer, and omit it without one")
	flag.Parse()
	if *startTimeMs <= 0 || *interval < time.Second {
		log.Fatalf("-start-time-ms is %d and -interval is %v, expected above 0 and at least 1s", *startTimeMs, *interval)
	}
	sections := []history.Section{history.ControlSection}
	if *includesDevices {
		sections = append(sections, history.DeviceSection)
	}
	rows := make(map[rowKey]*row)
	addEvent := func(_ *history.Shard, event history.Event) {
		name := getOperationName(event)
		operation, isOperation := event.(history.Operation)
		if name == "" || !isOperation || len(operation.GetRequest().Attempts) == 0 {
			return
		}
		request := operation.GetRequest()
		rowTime := request.Scheduled
		if *groupsByEnd {
			if rowTime = findAnswerTime(request); rowTime == history.Never {
				return
			}
		}
		second := int(rowTime.Sub(history.ConvertLedgerTime(*startTimeMs)).Truncate(*interval).Seconds())
		for _, key := range []rowKey{{operation: name, second: second}, {operation: name, server: request.Attempts[0].Server}} {
			if rows[key] == nil {
				rows[key] = &row{latency: report.NewDistribution(), lag: report.NewDistribution(), failureCounts: make(map[string]int)}
			}
			rows[key].addRequest(request)
		}
	}
	for _, path := range flag.Args() {
		for _, section := range sections {
			if err := history.ScanFile(path, section, addEvent); err != nil {
				log.Fatal(err)
			}
		}
	}
	printRows(rows)
}
