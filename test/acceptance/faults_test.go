package acceptance

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// findModelFile returns the path of a model on a replica, or "".
func (e *exchange) findModelFile(replica string, hash []byte) (found string) {
	_ = filepath.WalkDir(filepath.Join(e.GetDataDirectory(replica), "models"), func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(path, fmt.Sprintf("-%x", hash)) {
			found = path
		}
		return nil
	})
	return found
}

func TestDamagedModelFileIsRepaired(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 1})
	p := e.addMember(protocol.Ed25519)
	e.resumeStudy()
	version := e.waitForVersion(e.contributeUpdate(p, "aggregator-0", 7) + 1)
	expected, err := e.Researcher.GetModel(e.Context, e.study.GetId(), version.GetNumber())
	require.NoError(t, err)
	for name, damage := range map[string]func(path string) error{
		"ledger-0": os.Remove,
		"ledger-1": func(path string) error { return os.Truncate(path, 10) },
		"ledger-2": func(path string) error { return os.WriteFile(path, make([]byte, len(expected.GetModel())), 0o600) },
	} {
		e.WaitUntil("the replica has the model", func() bool { return e.findModelFile(name, version.GetModelHash()) != "" })
		path := e.findModelFile(name, version.GetModelHash())
		require.NoError(t, damage(path))
		actual, err := e.Researcher.GetModel(e.Context, e.study.GetId(), version.GetNumber(), client.OnlyAt(name))
		require.NoError(t, err)
		require.Equal(t, expected.GetModel(), actual.GetModel())
		e.WaitUntil("the file is repaired", func() bool {
			stored, _ := os.ReadFile(path)
			return string(stored) == string(expected.GetModel())
		})
	}
}

func TestDrainLosesNoAcceptedUpdate(t *testing.T) {
	e := startExchange(t, localcluster.Options{LedgerCount: 1})
	p := e.addMember(protocol.P256)
	e.resumeStudy()
	var coordinator string
	e.WaitUntil("a round is open", func() bool {
		study, err := e.Public.GetStudy(e.Context, e.study.GetId())
		require.NoError(t, err)
		coordinator = study.GetCoordinator()
		return study.GetLastRound() != nil
	})
	parent := e.contributeUpdate(p, coordinator, 7)
	require.NoError(t, e.TerminateNode(coordinator))
	require.EqualValues(t, 1, e.waitForVersion(parent+1).GetContributorCount())
}

func TestDrainOfAllAggregatorsServesTheOpenRound(t *testing.T) {
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 2})
	names, patients := e.ListNodes(pki.RoleAggregator), e.startContendedStudy(4, 4, time.Hour)
	// The round outlasts the test, so each aggregator ends by SIGKILL.
	var terminations sync.WaitGroup
	defer terminations.Wait()
	for i, name := range names {
		e.contributeUpdate(patients[i], name, 7)
	}
	for _, name := range names {
		terminations.Go(func() { _ = e.TerminateNode(name) })
	}
	// Each learns from the next heartbeats that the other drains too.
	time.Sleep(2 * time.Second)
	for i, name := range names {
		e.contributeUpdate(patients[len(names)+i], name, 7)
	}
}

func TestWrongClocksOfAnAggregatorAndADeviceHaveNoEffect(t *testing.T) {
	testprogram.RunInParallel(t)
	const year = 365 * 24 * time.Hour
	offsets := []time.Duration{-year, -time.Second, time.Second, year}
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: len(offsets)})
	var patients []*patient
	for i, offset := range offsets {
		require.NoError(t, e.RestartWithClockOffset(e.Description.Aggregators[i].Name, offset))
		patients = append(patients, e.addMember(protocol.Ed25519))
	}
	require.NoError(t, e.WaitUntilReady(e.Context))
	e.resumeStudy()
	var parent uint64
	for i, p := range patients {
		parent = e.contributeUpdate(p, e.Description.Aggregators[i].Name, 1)
	}
	e.waitForVersion(parent + 1)
	for i, p := range patients {
		device, err := client.New(e.Description, client.Options{Now: func() time.Time { return time.Now().Add(offsets[i]) }})
		require.NoError(t, err)
		restored, err := device.RestorePatient(p.id, p.key, p.GetState())
		require.NoError(t, err)
		_, err = restored.Revoke(e.Context, protocol.AllStudies)
		require.NoError(t, err)
		audit, err := restored.GetAudit(e.Context)
		require.NoError(t, err)
		require.Len(t, audit.GetContributions(), 1, "offset %v", offsets[i])
		require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_REVOKED, audit.GetMandates()[0].GetState())
		device.Close()
	}
}

func TestRevocationsAreNeverRefusedBesideStalledAndFloodingClients(t *testing.T) {
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	flooder, other := e.addMember(protocol.Ed25519), e.addMember(protocol.Ed25519)
	_, err := flooder.Revoke(e.Context, e.study.GetId())
	require.NoError(t, err)
	address, tlsConfig := e.Description.Ledgers[0].Address, e.newTLSConfig(noRole)
	var slowConns []*tls.Conn
	for i := range 200 {
		conn, err := tls.Dial("tcp", address, tlsConfig)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		header := "POST " + fedfencev1connect.PatientServiceWriteBatchProcedure + " HTTP/1.1\r\nHost: a\r\nContent-Type: application/proto\r\nContent-Length: 4000000\r\n\r\n"
		_, err = io.WriteString(conn, []string{header[:20], header + strings.Repeat("x", 1000)}[i%2])
		require.NoError(t, err)
		if i%4 >= 2 {
			slowConns = append(slowConns, conn)
		}
	}
	floodCtx, stopFlood := context.WithCancel(e.Context)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stopFlood()
	flood.Go(func() {
		for ; floodCtx.Err() == nil; time.Sleep(clustertest.PollInterval) {
			for _, conn := range slowConns {
				_, _ = io.WriteString(conn, "x") // The server ends a request at its timeout.
			}
		}
	})
	for i := range 16 {
		flood.Go(func() {
			for impostor := e.Public.NewPatient(other.id, flooder.key); floodCtx.Err() == nil; {
				_, _ = []*client.Patient{flooder.Patient, impostor}[i%2].Revoke(floodCtx, e.study.GetId())
			}
		})
	}
	for range 10 {
		receipt, err := other.Revoke(e.Context, e.study.GetId(), client.Observe(func(attempt client.Attempt) {
			if attempt.Answered && attempt.Err != nil {
				t.Errorf("the revocation was refused: %v", attempt.Err)
			}
		}))
		require.NoError(t, err)
		require.Len(t, receipt.GetEnded(), 1)
		_, err = other.Grant(e.Context, e.newGrantRequest(other))
		require.NoError(t, err)
	}
}
