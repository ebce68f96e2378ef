package backup

import (
	"errors"
	"io/fs"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func newFirstBatch(t *testing.T) logarchive.Batch {
	record, err := proto.Marshal(&fedfencev1.Record{Position: 1})
	require.NoError(t, err)
	return logarchive.Batch{First: 1, Records: [][]byte{record}}
}

func TestSourcesAreReadFromABucketThatFailsEveryOtherRequest(t *testing.T) {
	cluster, bucket, location := nodetest.NewCluster(t, 1, 1), objectstoretest.StartMockBucket(t), filepath.Join(t.TempDir(), "bucket.json")
	require.NoError(t, jsonfile.WriteValue(location, bucket.Settings, fileMode))
	backend, backendErr := objectstore.OpenLocation(location)
	key, keyErr := archivekey.LoadPrivateKey(provision.GetRootPath(cluster.Directory))
	require.NoError(t, errors.Join(backendErr, keyErr))
	writer, err := logarchive.New(backend, cluster.Description.ID).OpenWriter(t.Context(), key.DeriveWriterKey(cluster.Description.ID))
	require.NoError(t, err)
	require.NoError(t, errors.Join(writer.WriteCluster(t.Context(), cluster.Description),
		writer.WriteTail(t.Context(), newFirstBatch(t)), writer.WriteHeartbeat(t.Context(), logarchive.Heartbeat{Position: 1})))
	var requestCount atomic.Int64
	bucket.SetInterceptor(func(*http.Request) int { return int(requestCount.Add(1)%2) * http.StatusServiceUnavailable })

	sources, err := OpenSources(t.Context(), SourceOptions{Locations: []string{location}, ClusterDirectory: cluster.Directory})
	require.NoError(t, err)
	merged, err := sources.mergeInto(t.Context(), t.TempDir(), ignoreStage)
	require.NoError(t, err)
	require.EqualValues(t, 1, merged.Position)
}

func TestRetriesEndSoonerForABucketThatHasNeverAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r retrier
		measureFailure := func(failure error) time.Duration {
			startTime := time.Now()
			_, err := retryRequest(t.Context(), &r, func() (any, error) { return nil, failure })
			require.ErrorIs(t, err, failure)
			return time.Since(startTime)
		}
		require.Equal(t, 1500*time.Millisecond, measureFailure(objectstore.ErrUnreachable))
		require.Zero(t, measureFailure(fs.ErrNotExist))
		require.InDelta(t, retryDuration, measureFailure(objectstore.ErrUnreachable), float64(maxRequestDelay))
	})
}
