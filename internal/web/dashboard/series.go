package dashboard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// maxPointCount bounds the evaluations of a study that already has many versions.
	maxPointCount    = 200
	headPollInterval = time.Second
	// maxReadAttemptCount ends a read that every replica refuses. That many attempt timeouts exceed modelTimeout.
	maxReadAttemptCount = 8
	// readRetryInterval is the minimum time between a failed model read and the retry of any.
	readRetryInterval = 10 * time.Second
)

// metricPoint is the result of one evaluation. A version that failed is retried only if its model was not read.
type metricPoint struct {
	Version uint64             `json:"version"`
	Values  map[string]float64 `json:"values,omitempty"`
	Error   string             `json:"error,omitempty"`
	// readFailureTime is zero if the model was read.
	readFailureTime time.Time
}

type metricSeries struct {
	evaluate Evaluator
	mutex    sync.Mutex
	points   map[uint64]metricPoint
}

type metricReport struct {
	IsEnabled bool          `json:"isEnabled"`
	Points    []metricPoint `json:"points"`
}

func (s *metricSeries) getReport() metricReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := metricReport{IsEnabled: s.evaluate != nil, Points: []metricPoint{}}
	for _, version := range slices.Sorted(maps.Keys(s.points)) {
		report.Points = append(report.Points, s.points[version])
	}
	return report
}

// computeStride returns a power of two, so that earlier results stay in use as the chain grows.
func computeStride(head uint64) uint64 {
	stride := uint64(1)
	for head/stride > maxPointCount {
		stride *= 2
	}
	return stride
}

// listPlottedVersions returns head, and then every stride-th version downward.
func listPlottedVersions(head uint64) []uint64 {
	stride := computeStride(head)
	versions := []uint64{head}
	for version := head; version > 0; {
		version = (version - 1) / stride * stride
		versions = append(versions, version)
	}
	return versions
}

// discardDensePoints keeps the newest point, and the oldest of each stride. The head may have
// advanced during an evaluation, so a point can have any version. The caller holds the mutex.
func (s *metricSeries) discardDensePoints() {
	versions := slices.Sorted(maps.Keys(s.points))
	stride := computeStride(versions[len(versions)-1])
	for i := 1; i < len(versions)-1; i++ {
		if versions[i]/stride == versions[i-1]/stride {
			delete(s.points, versions[i])
		}
	}
}

func (s *metricSeries) listMissingVersions(head uint64) []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(listPlottedVersions(head), func(version uint64) bool {
		_, isEvaluated := s.points[version]
		return isEvaluated
	})
}

func (s *metricSeries) evaluateVersion(ctx context.Context, version uint64, model []byte) {
	values, err := s.evaluate(ctx, model)
	for name, value := range values {
		if math.IsNaN(value) || math.IsInf(value, 0) {
			err = errors.Join(err, fmt.Errorf("metric %s is %v, expected a finite number", name, value))
		}
	}
	point := metricPoint{Version: version, Values: values}
	if err != nil {
		point = metricPoint{Version: version, Error: err.Error()}
	}
	s.storePoint(point)
}

func (s *metricSeries) storePoint(point metricPoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.points[point.Version] = point
	s.discardDensePoints()
}

// listRetryVersions returns the versions whose model read failed, earliest failure first, or none within readRetryInterval of a failure.
func (s *metricSeries) listRetryVersions() (versions []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for version, point := range s.points {
		if point.readFailureTime.IsZero() {
			continue
		}
		if time.Since(point.readFailureTime) < readRetryInterval {
			return nil
		}
		versions = append(versions, version)
	}
	slices.SortFunc(versions, func(a, b uint64) int { return s.points[a].readFailureTime.Compare(s.points[b].readFailureTime) })
	return versions
}

// RunEvaluation evaluates the study's versions, newest first, until ctx ends.
func (d *Dashboard) RunEvaluation(ctx context.Context) {
	for d.series.evaluate != nil && ctx.Err() == nil {
		if !d.evaluateNextVersion(ctx) {
			_ = timeutil.Sleep(ctx, headPollInterval)
		}
	}
}

// evaluateNextVersion returns false if no version is missing or a read fails, which the page reports.
func (d *Dashboard) evaluateNextVersion(ctx context.Context) bool {
	readCtx, cancel := context.WithTimeout(ctx, modelTimeout)
	defer cancel()
	study, err := d.reader.GetStudy(readCtx, d.studyID)
	if err != nil {
		return false
	}
	missing := slices.Concat(d.series.listRetryVersions(), d.series.listMissingVersions(study.GetHeadVersion()))
	if len(missing) == 0 {
		return false
	}
	file, err := d.exportModel(readCtx, missing[0])
	if client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND) {
		d.series.storePoint(metricPoint{Version: missing[0]}) // A restore has skipped the number.
		return true
	} else if err != nil {
		d.series.storePoint(metricPoint{Version: missing[0], Error: err.Error(), readFailureTime: time.Now()})
		return false
	}
	d.series.evaluateVersion(ctx, missing[0], file)
	return true
}
