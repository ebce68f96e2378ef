package operations

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (e *exchange) waitForStatusText(expectedText string, expectsSuccess bool) {
	e.WaitUntil("status prints "+expectedText, func() bool {
		stdout, _, err := clustertest.RunCommand(e.T, e.Directory, "status")
		return (err == nil) == expectsSuccess && strings.Contains(string(stdout), expectedText)
	})
}

func TestSeaweedFSHasEverythingThatClientsSawAfterAnOutageAndAFailover(t *testing.T) {
	bucket := objectstoretest.StartSeaweedFS(t)
	location := objectstore.Location{Settings: bucket.Settings}
	e := startExchange(t, localcluster.Options{AggregatorCount: 1, GatewayCount: 1, ConfigureDirectory: func(directory string) error {
		return provision.ConfigureArchive(directory, location)
	}})
	e.createStudy(e.Researcher, "study")
	patients := e.enrollPatients(4)
	stopLoad := e.startLoad(new(eventLog), patients[:1], patients[1:3])
	e.waitForStatusText("Log archive: attached", true)

	bucket.ProxyStatus.Store(http.StatusNotFound)
	startTime := time.Now()
	e.changeConsent(new(eventLog), patients[3], true)
	require.Less(t, time.Since(startTime), recoveryBound)
	e.waitForStatusText("Log archive: DETACHED", false)
	e.waitForStatusText("status 404 without an S3 error", false)
	e.waitForMetric("ledger-0", "fedfence_ledger_archive_attached 0")
	e.waitForNewVersion()

	bucket.ProxyStatus.Store(0)
	leader, err := e.FindLeader(e.Context)
	require.NoError(t, err)
	require.NoError(t, e.KillNode(leader))
	require.NoError(t, e.RestartNode(leader))
	e.waitForStatusText("Log archive: attached", true)
	e.waitForNewVersion()
	stopLoad()
	expected := e.exportRecords()
	for _, name := range e.ListNodes("") {
		require.NoError(t, e.KillNode(name))
	}

	backend, err := location.NewBackend()
	require.NoError(t, err)
	key, err := archivekey.LoadPrivateKey(provision.GetRootPath(e.Directory))
	require.NoError(t, err)
	reader, err := logarchive.New(backend, e.Description.ID).OpenReader(e.Context, key)
	require.NoError(t, err)
	end, err := reader.ScanRecords(e.Context, 0, func([]*fedfencev1.Record) error { return nil })
	require.NoError(t, err)
	require.True(t, end.IsAttached)
	require.GreaterOrEqual(t, end.Position, uint64(len(expected)))
	for _, record := range expected {
		if publish := record.GetCommand().GetPublish(); publish != nil {
			_, err := reader.ReadModel(e.Context, protocol.Hash(publish.GetModelHash()))
			require.NoError(t, err)
		}
	}
	for name, data := range bucket.ReadObjects() {
		require.False(t, bytes.Contains(data, patients[1].id[:]), name)
	}
}
