package backup

import (
	"cmp"
	"context"
	"os"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// survivorPollInterval exceeds the time between two heartbeats of an aggregator.
const survivorPollInterval = time.Second

// Findings are what the operator decides on.
type Findings struct {
	Summary   Summary
	Verdict   Verdict
	Survivors []Survivor
	// IsServing is set if a ledger majority still answers a survivor, or this command.
	IsServing bool
	// LacksWitnessLog is set if the cluster has a witness, and no source is an export of that cluster.
	LacksWitnessLog bool
	// ForeignDirectory is the previous cluster directory, if that belongs to another cluster.
	ForeignDirectory string
	evidence         evidence
}

func (s *Sources) collectFindings(ctx context.Context, merged *Manifest, options RestoreOptions) (f Findings, _ error) {
	f.Summary, f.evidence = merged.GetSummary(), evidence{position: merged.Position, timeMs: merged.TimeMs, detachmentPosition: merged.DetachmentPosition}
	f.LacksWitnessLog = s.Cluster.Witness != nil && len(s.exportPaths) == len(s.earlierExports)
	if s.hasForeignDirectory {
		f.ForeignDirectory = s.ClusterDirectory
	}
	f.evidence.omittedArchivePath = s.findOmittedArchive()
	f.evidence.addServedSuccessors(s.servedSuccessors...)
	f.evidence.addSuccessors(options.ReplacedIDs, nil)
	f.evidence.addSuccessors(s.directorySuccessors, options.DiscardedIDs)
	for _, log := range s.logs.logs {
		if log.end.Position <= merged.Position {
			f.evidence.timeMs = max(f.evidence.timeMs, log.end.TimeMs)
		}
		if log.archive == nil {
			f.evidence.addContact("the backup "+log.location, &fedfencev1.LedgerContact{Position: log.end.Position}, nil)
			continue
		}
		if latest := f.evidence.archiveEnd; latest == nil || cmp.Or(cmp.Compare(log.end.Position, latest.Position), cmp.Compare(log.end.TimeMs, latest.TimeMs)) > 0 {
			f.evidence.archiveEnd = &log.end
		}
	}
	for _, config := range s.nodes {
		contact, err := config.LoadLedgerContact()
		if err != nil {
			return f, err
		}
		f.evidence.addContact(config.Name, contact, options.DiscardedIDs)
	}
	if err := s.followLinks(ctx, &f.evidence, options.DiscardedIDs); err != nil {
		return f, err
	}
	for _, archive := range s.linkedArchives {
		if archive.ClusterID == s.ClusterID && archive.log != nil { // A source may be an outdated copy of it.
			f.evidence.addContact("the archive in "+archive.log.location, &fedfencev1.LedgerContact{Position: archive.log.end.Position}, nil)
		}
	}
	for s.pollSurvivors(ctx, &f, options) {
		if err := timeutil.Sleep(ctx, survivorPollInterval); err != nil {
			return f, err
		}
	}
	return f, context.Cause(ctx)
}

// findOmittedArchive returns the path of the cluster directory's archive settings if no source is the archive that they name, and otherwise "".
func (s *Sources) findOmittedArchive() string {
	path := provision.GetArchivePath(s.ClusterDirectory)
	cluster, clusterErr := protocol.LoadCluster(provision.GetClusterPath(s.ClusterDirectory))
	expected, err := objectstore.LoadLocation(path)
	if s.ClusterDirectory == "" || clusterErr != nil || err != nil || cluster.ID != s.ClusterID {
		return ""
	}
	for _, log := range s.listArchives() {
		if actual, err := objectstore.LoadLocation(log.location); err == nil && isSameLocation(expected, actual) {
			return ""
		}
	}
	return path
}

func isSameLocation(a, b objectstore.Location) bool {
	if a.Directory == "" {
		return a.Endpoint == b.Endpoint && a.Bucket == b.Bucket
	}
	first, firstErr := os.Stat(a.Directory)
	second, secondErr := os.Stat(b.Directory)
	return a.Directory == b.Directory || firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// pollSurvivors adds their answers to f, and judges it again. It reports whether the silence of a running node is still too short.
func (s *Sources) pollSurvivors(ctx context.Context, f *Findings, options RestoreOptions) (isPending bool) {
	previous, isServing := f.Survivors, make(chan bool)
	go func() { isServing <- probeMajority(ctx, s.Cluster) }()
	f.Survivors = s.askSurvivors(ctx, cmp.Or(options.CredentialPath, provision.GetCredentialPath(s.ClusterDirectory, pki.RoleOperator)))
	f.IsServing = <-isServing || f.IsServing
	for index, survivor := range f.Survivors {
		contact := survivor.Contact
		if survivor.successor != nil {
			s.successorClusters = append(s.successorClusters, survivor.successor)
		}
		if f.evidence.addContact(survivor.Name, contact, options.DiscardedIDs); contact.GetTimeMs() == 0 {
			continue
		}
		isShort := contact.GetSilenceMs() < (minSilence + logarchive.DetachTimeout).Milliseconds()
		if previous != nil && previous[index].Contact != nil {
			f.IsServing = f.IsServing || contact.GetTimeMs() > previous[index].Contact.GetTimeMs()
			isShort = isShort && contact.GetSilenceMs() > previous[index].Contact.GetSilenceMs()
		}
		isPending = isPending || isShort
	}
	f.Verdict = f.evidence.judgeCompleteness()
	return isPending && !f.IsServing
}
