package operations

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/harness/checker"
	"github.com/vuong-health-commons/fedfence/internal/harness/evidence"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// archivedExchange has a study and an attached log archive.
type archivedExchange struct {
	*exchange
	archiveLocation string
	addressFlags    []string
}

// longArchiveTimeout has the arguments of replicas that never detach their archive.
var longArchiveTimeout = []string{"--archive-timeout=1h"}

func startArchivedExchange(t *testing.T, ledgerCount int) archivedExchange {
	testprogram.RunInParallel(t)
	return startExchangeWithArchive(t, ledgerCount, t.TempDir())
}

// startExchangeWithShippedTimeout returns replicas that detach after logarchive.DetachTimeout. A test that also applies load belongs in load_tests of test/run.
func startExchangeWithShippedTimeout(t *testing.T, ledgerCount int) archivedExchange {
	testprogram.RunInParallel(t)
	return startExchangeWithOptions(t, ledgerCount, t.TempDir(), localcluster.Options{})
}

func startExchangeWithArchive(t *testing.T, ledgerCount int, location string) archivedExchange {
	return startExchangeWithOptions(t, ledgerCount, location, localcluster.Options{LedgerArguments: longArchiveTimeout})
}

func startExchangeWithOptions(t *testing.T, ledgerCount int, location string, options localcluster.Options) archivedExchange {
	e := archivedExchange{archiveLocation: location, addressFlags: planAddressFlags(t, ledgerCount, 2)}
	options.Directory = t.TempDir()
	clustertest.RequireOutput(t, options.Directory, append([]string{"init", "--archive", e.archiveLocation}, e.addressFlags...)...)
	e.exchange = startExchange(t, options)
	e.createStudy(e.Researcher, "study")
	e.waitForAttachment()
	return e
}

func (e archivedExchange) waitForAttachment() {
	e.WaitUntil("the archive is attached", func() (isAttached bool) {
		for _, record := range e.exportRecords() {
			if command := record.GetCommand(); command.GetLogArchiveEvent() != nil || command.GetRestore() != nil {
				isAttached = command.GetLogArchiveEvent().GetKind() == fedfencev1.LogArchiveEvent_KIND_ATTACHED
			}
		}
		return isAttached
	})
}

func (e archivedExchange) killNodes(role pki.Role) {
	for _, name := range e.ListNodes(role) {
		require.NoError(e.T, e.KillNode(name))
	}
}

func (e archivedExchange) destroyLedgers() {
	e.killNodes(pki.RoleLedger)
	for _, name := range e.ListNodes(pki.RoleLedger) {
		require.NoError(e.T, os.RemoveAll(provision.GetNodePath(e.Directory, name)))
	}
}

func (e archivedExchange) listRestoreArguments(flags ...string) []string {
	return append([]string{"restore", provision.GetArchivePath(e.Directory)}, flags...)
}

// requireIncompleteLog requires that a restore refuses to keep the mandates, and that it suspends them instead.
func (e archivedExchange) requireIncompleteLog(expectedReason string, p *patient, flags ...string) {
	directory, arguments := e.T.TempDir(), e.listRestoreArguments(append(flags, planAddressFlags(e.T, 1, 1)...)...)
	clustertest.RequireFailure(e.T, expectedReason, directory, append(arguments, "--confirm-complete")...)
	require.False(e.T, clustertest.RequireJSON[restoreOutput](e.T, directory, append(arguments, "--confirm-incomplete")...).KeepsMandates)
	restored := startExchange(e.T, localcluster.Options{Directory: directory})
	restored.requireMandateState(p, fedfencev1.MandateState_MANDATE_STATE_SUSPENDED)
	require.Equal(e.T, fedfencev1.ReviewState_REVIEW_STATE_SUSPENDED, restored.getStudy().GetReviewState())
}

func (e *exchange) requireMandateState(p *patient, expected fedfencev1.MandateState) {
	audit, err := e.Auditor.GetPatientAudit(e.Context, p.id)
	require.NoError(e.T, err)
	require.Equal(e.T, expected, audit.GetMandates()[0].GetState())
}

func (e *exchange) enrollAndGrant() *patient {
	p := e.enrollPatients(1)[0]
	e.changeConsent(new(eventLog), p, false)
	return p
}

// revokeByName signs the format that stays valid in a successor, so that the history has the ID of the recorded write. It may run on any goroutine.
func (e *exchange) revokeByName(log *eventLog, p *patient) {
	header := protocol.Header{Cluster: e.Description.GetExchangeID(), Nonce: protocol.NewID(), Patient: p.id, KeyGeneration: 1}
	payload, encodingErr := (&protocol.NamedRevocation{Header: header, StudyName: "study"}).Marshal()
	signature, signingErr := p.key.Sign(payload)
	event := &history.ConsentWrite{ID: protocol.ComputeWriteID(payload), IsRevocation: true}
	outcomes, err := e.Public.WriteBatch(e.Context, []*fedfencev1.SignedPayload{{Payload: payload, Signature: signature}}, evidence.StartRequest(&event.Request))
	if assert.NoError(e.T, errors.Join(encodingErr, signingErr, err)) {
		event.Position = outcomes[0].GetReceipt().GetPosition()
	}
	log.addEvent(event)
}

// Every client of this test was made for the lost cluster, and gets no file of its successor.
func TestLosingEveryLedgerDiskLosesNoWriteAndNoMandate(t *testing.T) {
	lost := startExchangeWithShippedTimeout(t, 3)
	start, log := history.ReadClock(), new(eventLog)
	steady, revokers := lost.enrollPatients(5), lost.enrollPatients(60)
	stopLoad := lost.startLoad(log, slices.Concat(steady, revokers), nil)
	lost.waitForNewVersion()

	var tasks sync.WaitGroup
	readCtx, stopReads := context.WithCancel(lost.Context)
	seenModels, acknowledgements := make(map[uint64][]byte), make(chan struct{}, len(revokers))
	tasks.Go(func() {
		for timeutil.Sleep(readCtx, clustertest.PollInterval) == nil {
			if model, err := lost.Researcher.GetModel(readCtx, studyID, client.HeadVersion); err == nil {
				seenModels[model.GetVersion()] = model.GetModel()
			}
		}
	})
	lost.waitForNewVersion()
	for group := range slices.Chunk(revokers, len(revokers)/3) {
		tasks.Go(func() {
			for _, p := range group {
				lost.revokeByName(log, p)
				acknowledgements <- struct{}{}
				_ = timeutil.Sleep(lost.Context, writeInterval)
			}
		})
	}
	for range len(revokers) / 3 {
		<-acknowledgements
	}
	lost.destroyLedgers()
	stopReads()

	directory := t.TempDir()
	output := clustertest.RequireJSON[restoreOutput](t, directory, lost.listRestoreArguments(append(lost.addressFlags, "--confirm-complete")...)...)
	require.True(t, output.KeepsMandates)
	require.Contains(t, output.Reasons, "The ledger stopped answering then, according to aggregator-0, aggregator-1.")
	lost.killNodes(pki.RoleAggregator)
	e := startExchange(t, localcluster.Options{Directory: directory})
	tasks.Wait()
	lost.waitForNewVersion()
	lost.waitForNewVersion()
	stopLoad()

	require.NotEmpty(t, seenModels)
	for number, expected := range seenModels {
		model, err := lost.Researcher.GetModel(e.Context, studyID, number)
		require.NoError(t, err)
		require.Equal(t, expected, model.GetModel())
	}
	for _, p := range revokers {
		lost.requireMandateState(p, fedfencev1.MandateState_MANDATE_STATE_REVOKED)
	}
	lost.requireMandateState(steady[0], fedfencev1.MandateState_MANDATE_STATE_ACTIVE)
	// The history does not declare the outage.
	require.Empty(t, slices.DeleteFunc(e.checkHistory(start, log.events).Violations, func(v checker.Violation) bool { return v.Invariant == checker.WriteAvailability }))
	clustertest.RequireOutput(t, e.Directory, "verify", e.saveOutput("ledger", "export"))
	require.Contains(t, clustertest.RequireOutput(t, e.Directory, "access-log", "--to", e.formatRestoreTime()), "researcher/researcher")

	// The archive is unchanged, but the successor has acknowledged revocations.
	clustertest.RequireFailure(t, "has already replaced this one", t.TempDir(), lost.listRestoreArguments("--cluster-id", lost.Description.ID.String(), "--confirm-complete")...)
}

func (e *exchange) formatRestoreTime() string {
	records := e.exportRecords()
	index := slices.IndexFunc(records, func(record *fedfencev1.Record) bool { return record.GetCommand().GetRestore() != nil })
	return time.UnixMilli(records[index].GetCommand().GetRestore().GetRestoreTimeMs()).UTC().Format(time.RFC3339)
}

func TestRestoreKeepsNoMandateIfTheLedgerContinuedWithoutItsArchive(t *testing.T) {
	lost := startExchangeWithShippedTimeout(t, 1)
	p, movedDirectory := lost.enrollAndGrant(), filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Rename(lost.archiveLocation, movedDirectory))
	lost.changeConsent(new(eventLog), p, true)
	lastRound := lost.getStudy().GetLastRound().GetNumber()
	lost.WaitUntil("an aggregator has seen the ledger continue", func() bool { return lost.getStudy().GetLastRound().GetNumber() > lastRound })
	lost.destroyLedgers()
	clustertest.RequireFailure(t, "archive.json", t.TempDir(), lost.listRestoreArguments("--confirm-complete")...)
	require.NoError(t, os.Rename(movedDirectory, lost.archiveLocation))
	lost.requireIncompleteLog(" saw position ", p)
}

func TestRestoreKeepsNoMandateWithoutASurvivor(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	p := lost.enrollAndGrant()
	lost.killNodes(pki.RoleAggregator)
	lost.destroyLedgers()
	// A node that stopped together with the ledger knows nothing about what followed.
	lost.requireIncompleteLog("No surviving node confirms", p, provision.GetNodePath(lost.Directory, "aggregator-0"))
}

func TestRestoreKeepsNoMandateFromATruncatedArchive(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	p := lost.enrollAndGrant()
	intactFiles := hashFiles(t, filepath.Join(lost.archiveLocation, lost.Description.ID.String(), "tail"))
	lost.changeConsent(new(eventLog), p, true)
	lastRound := lost.getStudy().GetLastRound().GetNumber()
	lost.WaitUntil("an aggregator has seen the revocation", func() bool { return lost.getStudy().GetLastRound().GetNumber() > lastRound+1 })
	lost.destroyLedgers()
	for path := range hashFiles(t, filepath.Join(lost.archiveLocation, lost.Description.ID.String(), "tail")) {
		if _, isIntact := intactFiles[path]; !isIntact {
			require.NoError(t, os.Remove(path))
		}
	}
	lost.requireIncompleteLog("the log is not complete", p, "--accept-damage")
}

func TestRestoreFromABucketConcludesNothingFromAProxysAnswer(t *testing.T) {
	testprogram.RunInParallel(t)
	bucket, location := objectstoretest.StartSeaweedFS(t), filepath.Join(t.TempDir(), "bucket.json")
	require.NoError(t, jsonfile.WriteValue(location, bucket.Settings, 0o600))
	lost, directory := startExchangeWithArchive(t, 1, location), t.TempDir()
	p := lost.enrollAndGrant()
	lost.destroyLedgers()
	arguments := lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--confirm-complete", "--accept-damage", "--archive", location)...)
	bucket.ProxyStatus.Store(http.StatusNotFound)
	clustertest.RequireFailure(t, "unreachable", directory, arguments...)
	bucket.ProxyStatus.Store(0)
	require.True(t, clustertest.RequireJSON[restoreOutput](t, directory, arguments...).KeepsMandates)

	// The successor shares the bucket, and a second restore selects its log.
	second := archivedExchange{exchange: startExchange(t, localcluster.Options{Directory: directory, LedgerArguments: longArchiveTimeout})}
	second.waitForAttachment()
	lost.changeConsent(new(eventLog), p, true)
	second.destroyLedgers()
	directory = t.TempDir()
	clustertest.RequireOutput(t, directory, second.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--confirm-complete", "--root", provision.GetRootPath(lost.Directory))...)...)
	startExchange(t, localcluster.Options{Directory: directory}).requireMandateState(p, fedfencev1.MandateState_MANDATE_STATE_REVOKED)
}

func TestRehearsalChangesNothingAndKeepsNoMandate(t *testing.T) {
	e := startArchivedExchange(t, 1)
	p, backupDirectory := e.enrollAndGrant(), t.TempDir()
	e.createBackup(backupDirectory)
	clustertest.RequireFailure(t, "still serves", t.TempDir(), e.listRestoreArguments("--confirm-incomplete")...)
	require.False(t, clustertest.RequireJSON[restoreOutput](t, t.TempDir(), e.listRestoreArguments("--rehearse")...).IsLogComplete)
	e.enrollAndGrant()

	e.destroyLedgers()
	expectedFiles, directory := hashFiles(t, e.archiveLocation), t.TempDir()
	// Without a terminal and without a confirmation, the command rehearses.
	output := clustertest.RequireJSON[restoreOutput](t, directory, e.listRestoreArguments(append(planAddressFlags(t, 1, 1), backupDirectory)...)...)
	require.True(t, output.IsLogComplete, output.Reasons)
	require.Equal(t, expectedFiles, hashFiles(t, e.archiveLocation))
	require.NoFileExists(t, filepath.Join(provision.GetNodePath(e.Directory, "aggregator-0"), node.StatementFileName))
	startExchange(t, localcluster.Options{Directory: directory}).requireMandateState(p, fedfencev1.MandateState_MANDATE_STATE_SUSPENDED)

	for _, stored := range []string{e.archiveLocation, backupDirectory} {
		for path := range hashFiles(t, stored) {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			require.False(t, bytes.Contains(data, p.id[:]) || bytes.Contains(data, hex.AppendEncode(nil, p.id[:])), "%s has a patient ID", path)
		}
	}
}

func TestInterruptedRestoreCanBeRepeatedAndItsFenceStopsAReturningReplica(t *testing.T) {
	lost := startArchivedExchange(t, 1)
	p, directory := lost.enrollAndGrant(), t.TempDir()
	lost.killNodes(pki.RoleLedger)
	arguments := lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--confirm-complete")...)
	interrupted := clustertest.NewCommand(t, directory, arguments...)
	require.NoError(t, interrupted.Start())
	lost.WaitUntil("the archive has the fence", func() bool {
		_, err := os.Stat(filepath.Join(lost.archiveLocation, lost.Description.ID.String(), "fence"))
		return err == nil
	})
	require.NoError(t, interrupted.Process.Kill())
	require.Error(t, interrupted.Wait())
	require.True(t, clustertest.RequireJSON[restoreOutput](t, directory, arguments...).KeepsMandates)

	// The clients find the successor's new addresses at the surviving aggregators.
	e := startExchange(t, localcluster.Options{Directory: directory})
	lost.changeConsent(new(eventLog), p, true)
	e.requireMandateState(p, fedfencev1.MandateState_MANDATE_STATE_REVOKED)

	// One copy of the replica reaches only the aggregators, and the other only the archive.
	original, copied := provision.GetNodePath(lost.Directory, "ledger-0"), t.TempDir()
	require.NoError(t, errors.Join(os.CopyFS(copied, os.DirFS(original)), os.Remove(provision.GetArchivePath(copied))))
	clustertest.RequireFailure(t, node.ErrFenced.Error(), lost.Directory, "ledger", "--node", copied)
	lost.killNodes(pki.RoleAggregator)
	for _, nodeDirectory := range []string{original, copied} {
		clustertest.RequireFailure(t, node.ErrFenced.Error(), lost.Directory, "ledger", "--node", nodeDirectory)
	}
}

func TestSingleVoterLeavesLoopbackOnlyThroughARestore(t *testing.T) {
	e := startArchivedExchange(t, 1)
	remoteFlags := []string{"--ledger-address", "a.test:1", "--aggregator-address", "a.test:2", "--no-archive"}
	clustertest.RequireFailure(t, "a single voter must be on loopback", t.TempDir(), append([]string{"init"}, remoteFlags...)...)
	clustertest.RequireFailure(t, "a single voter must be on loopback", t.TempDir(), e.listRestoreArguments(remoteFlags...)...)
	e.killNodes(pki.RoleLedger)
	remoteFlags = append(remoteFlags, "--ledger-address", "b.test:1", "--ledger-address", "c.test:1", "--confirm-complete")
	require.True(t, clustertest.RequireJSON[restoreOutput](t, t.TempDir(), e.listRestoreArguments(remoteFlags...)...).KeepsMandates)
	clustertest.RequireFailure(t, node.ErrFenced.Error(), e.Directory, "ledger", "--node", provision.GetNodePath(e.Directory, "ledger-0"))
}
