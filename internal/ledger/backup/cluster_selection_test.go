package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// restoredPair is a cluster with a complete archive, and a successor that has written one pack to the same location.
type restoredPair struct {
	first                        *nodetest.Cluster
	successor                    *protocol.Cluster
	successorDirectory, location string
	successorWriter              *logarchive.Writer
}

func newRestoredPair(t *testing.T) restoredPair {
	p := restoredPair{first: nodetest.NewCluster(t, 1, 1), successor: new(protocol.Cluster), successorDirectory: t.TempDir(), location: t.TempDir()}
	*p.successor = *p.first.Description
	p.successor.ID, p.successor.PreviousIDs = protocol.NewID(), []protocol.ClusterID{p.first.Description.ID}
	key, err := archivekey.LoadPrivateKey(provision.GetRootPath(p.first.Directory))
	require.NoError(t, errors.Join(err, jsonfile.WriteValue(provision.GetClusterPath(p.successorDirectory), p.successor, fileMode),
		os.WriteFile(provision.GetAuthorityPath(p.successorDirectory), nil, fileMode)))
	writePack := func(cluster protocol.ClusterID) *logarchive.Writer {
		writer, err := logarchive.New(objectstore.NewDirectory(p.location), cluster).OpenWriter(t.Context(), key.DeriveWriterKey(cluster))
		require.NoError(t, err)
		require.NoError(t, writer.WritePack(t.Context(), newFirstBatch(t)))
		return writer
	}
	writer := writePack(p.first.Description.ID)
	require.NoError(t, errors.Join(writer.WriteCluster(t.Context(), p.first.Description), writer.WriteHeartbeat(t.Context(), logarchive.Heartbeat{Term: 1, Position: 1})))
	p.successorWriter = writePack(p.successor.ID)
	return p
}

func TestSuccessorWithAPartOfTheHistoryIsNeverSelectedAndHidesNoPredecessor(t *testing.T) {
	p := newRestoredPair(t)
	for _, directory := range []string{p.first.Directory, p.successorDirectory} {
		options := SourceOptions{Locations: []string{p.location}, ClusterDirectory: directory, RootPath: provision.GetRootPath(p.first.Directory)}
		_, err := OpenSources(t.Context(), options)
		require.ErrorContains(t, err, "--cluster-id")
		options.ClusterID = p.first.Description.ID
		sources, err := OpenSources(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, []protocol.ClusterID{p.successor.ID}, sources.servedSuccessors)
	}
}

func TestClusterDirectoryIsThatOfTheSelectedClusterInEitherOrder(t *testing.T) {
	p := newRestoredPair(t)
	// The successor's archive has lost its description, which its directory supplies.
	require.NoError(t, p.successorWriter.WriteHeartbeat(t.Context(), logarchive.Heartbeat{Term: 1, Position: 1}))
	firstPath, secondPath := filepath.Join(p.first.Directory, "location.json"), filepath.Join(p.successorDirectory, "location.json")
	location := objectstore.Location{Settings: objectstore.Settings{FormatVersion: objectstore.SettingsFormatVersion}, Directory: p.location}
	require.NoError(t, errors.Join(jsonfile.WriteValue(firstPath, location, fileMode), jsonfile.WriteValue(secondPath, location, fileMode)))
	for _, locations := range [][]string{{firstPath, secondPath}, {secondPath, firstPath}} {
		for clusterID, expected := range map[protocol.ClusterID]string{{}: p.successorDirectory, p.first.Description.ID: p.first.Directory} {
			sources, err := OpenSources(t.Context(), SourceOptions{Locations: locations, ClusterID: clusterID})
			require.NoError(t, err)
			require.Equal(t, expected, sources.ClusterDirectory)
		}
	}
}
