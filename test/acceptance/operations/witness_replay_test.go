package operations

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var witnessPatientCount = flag.Int("witness-patients", 500, "number of patients, with two records each, in the test that times the witness")

// mockLedger serves fixed records under the checkpoint key of a stopped replica.
type mockLedger struct {
	fedfencev1connect.UnimplementedWitnessServiceHandler
	signer note.Signer
	leaves [][]byte
}

func (m mockLedger) WatchRecords(ctx context.Context, request *fedfencev1.WatchRecordsRequest, stream *connect.ServerStream[fedfencev1.WatchRecordsResponse]) error {
	var hashes []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (read []tlog.Hash, _ error) {
		for _, index := range indexes {
			read = append(read, hashes[index])
		}
		return read, nil
	})
	for index, leaf := range m.leaves {
		added, _ := tlog.StoredHashes(int64(index), leaf, reader)
		hashes = append(hashes, added...)
	}
	root, _ := tlog.TreeHash(int64(len(m.leaves)), reader)
	checkpoint, err := audit.SignCheckpoint(m.signer, audit.Checkpoint{Size: uint64(len(m.leaves)), Root: root})
	if err == nil {
		err = stream.Send(&fedfencev1.WatchRecordsResponse{Records: m.leaves[request.GetAfterPosition():], Checkpoint: string(checkpoint)})
	}
	<-ctx.Done()
	return err
}

func TestInvalidRecordHaltsTheWitness(t *testing.T) {
	e := startWitnessedExchange(t, localcluster.Options{LedgerCount: 1})
	p := e.enrollAndGrant()
	e.killNodes("aggregator-0")
	e.waitForCosignatures(p, e.revokeAll(p), witnessNames...)
	e.killNodes(witnessNames...)
	var ledger mockLedger
	var grant, last *fedfencev1.Record
	require.NoError(t, e.Auditor.ExportLeaves(e.Context, 0, func(record *fedfencev1.Record, leaf []byte) error {
		if ledger.leaves, last = append(ledger.leaves, leaf), record; record.GetGranted() != nil {
			grant = record
		}
		return nil
	}))

	// The ledger applies the revoked grant again, with its authentic signature.
	grant.Position, grant.TimeMs, grant.Granted.Index = last.GetPosition()+1, last.GetTimeMs(), 1
	invalidLeaf, err := proto.Marshal(grant)
	require.NoError(t, err)
	e.killNodes("ledger-0")
	config, err := node.LoadConfig(provision.GetNodePath(e.Directory, "ledger-0"))
	require.NoError(t, err)
	ledger.leaves, ledger.signer = append(ledger.leaves, invalidLeaf), config.GetSecrets().CheckpointSigner
	listener, err := net.Listen("tcp", config.Address)
	require.NoError(t, err)
	_, handler := fedfencev1connect.NewWitnessServiceHandler(ledger)
	server := &http.Server{Handler: handler, TLSConfig: config.NewServerTLSConfig()}
	defer server.Close()
	go func() { _ = server.ServeTLS(listener, "", "") }() // It ends with ErrServerClosed.
	e.restartNodes(witnessNames...)

	detail := fmt.Sprint("invalid record at position ", grant.GetPosition())
	e.waitForState(protocol.WitnessHalted, detail, witnessNames...)
	for _, name := range witnessNames {
		require.Less(t, e.fetchStatus(name).TreeSize, grant.GetPosition())
		require.Contains(t, e.readMetrics(name), `fedfence_witness_state{state="halted"} 1`)
		evidence, err := os.ReadFile(filepath.Join(e.GetDataDirectory(name), "halt.json"))
		require.NoError(t, err)
		require.Contains(t, string(evidence), "grant names previous position")
	}

	// The halt outlasts the return of the honest ledger, until the administrator ends it.
	require.NoError(t, server.Close())
	e.restartNodes("ledger-0", "witness-0")
	e.waitForState(protocol.WitnessHalted, detail, "witness-0")
	for _, name := range witnessNames {
		clustertest.RequireOutput(t, e.Directory, "witness", "resume", e.getReplicaPath(name))
		require.NoError(t, e.TerminateNode(name))
	}
	e.restartNodes(witnessNames...)
	e.waitForCosignatures(p, e.revokeAll(p), witnessNames...)
}

// addPatients enrolls patients in batches, and commits a grant of each.
func (e *exchange) addPatients(count int) {
	const batchLength = 1000
	terms := newTerms(e.T)
	for ; count > 0; count -= batchLength {
		var enrollments []*fedfencev1.Enroll
		var grants []*fedfencev1.SignedPayload
		for range min(count, batchLength) {
			key, keyErr := protocol.GenerateKey(protocol.Ed25519)
			p := &patient{id: protocol.NewID(), key: key, terms: terms}
			p.Patient = e.Public.NewPatient(p.id, key)
			grant, err := p.signGrant()
			require.NoError(e.T, keyErr)
			require.NoError(e.T, err)
			enrollments, grants = append(enrollments, &fedfencev1.Enroll{PatientId: p.id[:], PublicKey: key.PublicKey()}), append(grants, grant)
		}
		_, err := e.Registrar.EnrollPatients(e.Context, enrollments)
		require.NoError(e.T, err)
		outcomes, err := e.Public.WriteBatch(e.Context, grants)
		require.NoError(e.T, err)
		require.NotNil(e.T, outcomes[0].GetReceipt(), outcomes[0].GetRejection())
	}
}

// With -v it prints the figures of journal/decisions/witness.md.
func TestWitnessCatchesUpAndRestartsFromItsSnapshot(t *testing.T) {
	e := startWitnessedExchange(t, localcluster.Options{LedgerCount: 1})
	p := e.enrollAndGrant()
	measureLags := func(description string, isDone func(count int) bool) {
		var lags []time.Duration
		for !isDone(len(lags)) {
			position := e.revokeAll(p)
			startTime := time.Now()
			for !e.getCosigning(p, position).IsCosigned {
				time.Sleep(time.Millisecond)
			}
			lags = append(lags, time.Since(startTime))
		}
		if slices.Sort(lags); len(lags) > 0 {
			t.Logf("lag %s: median %v, maximum %v of %d", description, lags[len(lags)/2], lags[len(lags)-1], len(lags))
		}
	}
	startTime := time.Now()
	isLoaded := make(chan struct{})
	go func() {
		defer close(isLoaded)
		e.addPatients(*witnessPatientCount)
	}()
	measureLags("during bulk writes", func(int) bool {
		select {
		case <-isLoaded:
			return true
		default:
			return false
		}
	})
	t.Logf("wrote %d records in %v", 2**witnessPatientCount, time.Since(startTime))
	measureLags("when idle", func(count int) bool { return count == 20 })

	measureWrites := func(description string) {
		latencies := make([]time.Duration, 50)
		for index := range latencies {
			startTime := time.Now()
			e.revokeAll(p)
			latencies[index] = time.Since(startTime)
		}
		slices.Sort(latencies)
		t.Logf("revocation %s: median %v, maximum %v", description, latencies[len(latencies)/2], latencies[len(latencies)-1])
	}
	for _, name := range witnessNames {
		require.NoError(t, e.PauseNode(name))
	}
	measureWrites("with a paused witness")
	for _, name := range witnessNames {
		require.NoError(t, e.ResumeNode(name))
	}
	measureWrites("with a running witness")

	position := e.revokeAll(p)
	e.waitForLogs(position, witnessNames...)
	measureStart := func(description string, restart func()) {
		restart()
		startTime := time.Now()
		e.waitForLogs(position, "witness-0")
		t.Logf("%s: %v for %d records", description, time.Since(startTime), position)
	}
	measureStart("catch-up of a new replica", func() { e.replaceReplica("witness-0") })
	measureStart("restart after SIGKILL", func() { e.restartNodes("witness-0") })
	measureStart("restart after SIGTERM", func() {
		require.NoError(t, e.TerminateNode("witness-0"))
		e.restartNodes("witness-0")
	})
	require.Regexp(t, `opened the log.* size=(\d+) snapshot_size=[1-9]\d+`, localcluster.ReadLogTail(e.GetLogPath("witness-0"), 8))
	usages, err := e.GetUsage()
	require.NoError(t, err)
	t.Logf("witness-1: %+v", usages["witness-1"])

	// A damaged snapshot costs a replay. A damaged log costs the key.
	overwriteFile := func(name string) {
		require.NoError(t, e.TerminateNode("witness-0"))
		file, err := os.OpenFile(filepath.Join(e.GetDataDirectory("witness-0"), name), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damaged"), 100)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	measureStart("restart without a snapshot", func() {
		overwriteFile("snapshot")
		e.restartNodes("witness-0")
	})
	e.waitForCosignatures(p, e.revokeAll(p), witnessNames...)
	overwriteFile("snapshot")
	overwriteFile("records")
	e.restartNodes("witness-0")
	e.waitForState(protocol.WitnessLost, "position", "witness-0")
}
