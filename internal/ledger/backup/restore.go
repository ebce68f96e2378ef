package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The work directory is inside the new cluster directory. Once it has a result, a repeated restore only publishes the built cluster.
const (
	workDirectoryName   = ".restore"
	mergedDirectoryName = "merged"
	builtDirectoryName  = "cluster"
	resultName          = "result.json"
	resultFormatVersion = 1
)

// Decision is the operator's answer to a Verdict.
type Decision int

const (
	// Rehearse creates a cluster that no client follows, with every mandate suspended. It writes to no source and no node.
	Rehearse Decision = iota
	// ReplaceIncomplete confirms that the previous cluster's replicas are stopped for good.
	ReplaceIncomplete
	// ReplaceComplete also confirms Verdict.Assumptions.
	ReplaceComplete
)

// RestoreOptions describe the cluster that RestoreCluster creates.
type RestoreOptions struct {
	SourceOptions
	// OutputDirectory must be missing, empty, or that of an interrupted restore.
	OutputDirectory string
	Nodes           []provision.Node
	// CredentialPath is that of an operator of the previous cluster. It defaults to the one in its cluster directory.
	CredentialPath string
	// ReplacedIDs are clusters from earlier restores of the same log. Those in DiscardedIDs never served, which their archives must confirm.
	ReplacedIDs, DiscardedIDs []protocol.ClusterID
	// Registrars must reconcile after an incomplete log, in addition to those that it knows.
	Registrars []string
	// MaxGap, unless nil, bounds for how long the previous cluster served after the end of an incomplete log.
	MaxGap        *time.Duration
	AcceptsDamage bool
	StartStage    StartStage
	// DecideRestore is called before anything outside OutputDirectory changes.
	DecideRestore func(Findings) (Decision, error)
	// CheckRepetition fails unless the caller asks for the decision of the interrupted restore that would be published.
	CheckRepetition func(Decision) error
	// ConfigureCluster writes the settings that are not in the ledger to the built cluster's directory.
	ConfigureCluster func(directory string, result *RestoreResult) error
}

// RestoreResult describes a restored cluster.
type RestoreResult struct {
	FormatVersion int `json:"format_version"`
	Summary
	Decision Decision `json:"decision"`
	Verdict  Verdict  `json:"verdict"`
	// Statement is nil if clients cannot follow Cluster.
	Cluster   *protocol.Cluster `json:"cluster"`
	Statement []byte            `json:"statement"`
	// PreviousDirectory is the cluster directory of the previous cluster, or empty.
	PreviousDirectory string `json:"previous_directory"`
	// Registrars are those for whom grants wait.
	Registrars []string `json:"registrars"`
	// PreferredLeaders are the sites and ledgers of the previous leader preference that Cluster has.
	PreferredLeaders []string `json:"preferred_leaders"`
	// InformedNodes are those of the previous cluster that received Statement.
	InformedNodes []string `json:"-"`
}

// RestoreCluster creates a cluster whose ledger has the records of all sources, followed by a Restore record.
// It has a new ID and a new certificate authority, so no grant in transit, ticket or node of the previous cluster is valid in it.
func RestoreCluster(ctx context.Context, options RestoreOptions) (*RestoreResult, error) {
	workDirectory := filepath.Join(options.OutputDirectory, workDirectoryName)
	resultPath := filepath.Join(workDirectory, resultName)
	names, err := durable.ListNames(options.OutputDirectory)
	if err != nil {
		return nil, err
	}
	if !hasFile(resultPath) && slices.ContainsFunc(names, func(name string) bool { return name != workDirectoryName }) {
		return nil, fmt.Errorf("cluster directory %s is not empty, and is never overwritten: choose another with --cluster", options.OutputDirectory)
	}
	sources, err := OpenSources(ctx, options.SourceOptions)
	if err != nil {
		return nil, err
	}
	sources.readDirectories()
	lock, err := lockDirectory(workDirectory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	result := new(RestoreResult)
	if err = jsonfile.ReadValue(resultPath, resultFormatVersion, result); errors.Is(err, fs.ErrNotExist) {
		if result, err = sources.buildSuccessor(ctx, workDirectory, options); err != nil {
			return nil, errors.Join(err, os.RemoveAll(workDirectory))
		}
		err = jsonfile.WriteValue(resultPath, result, fileMode)
	} else if err == nil {
		err = options.CheckRepetition(result.Decision)
	}
	if err != nil {
		return nil, err
	}
	if result.ClusterID != sources.ClusterID {
		return nil, fmt.Errorf("%s has an interrupted restore of cluster %v, not of %v", options.OutputDirectory, result.ClusterID, sources.ClusterID)
	}
	if err := sources.publishSuccessor(ctx, workDirectory, result); errors.Is(err, errRestoredMeanwhile) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("the restored cluster is built, but not published: repeat the command: %w", err)
	}
	return result, os.RemoveAll(workDirectory)
}

func (s *Sources) buildSuccessor(ctx context.Context, workDirectory string, options RestoreOptions) (*RestoreResult, error) {
	mergedDirectory, builtDirectory := filepath.Join(workDirectory, mergedDirectoryName), filepath.Join(workDirectory, builtDirectoryName)
	if err := errors.Join(os.RemoveAll(mergedDirectory), os.RemoveAll(builtDirectory)); err != nil {
		return nil, err
	}
	merged, err := s.mergeInto(ctx, mergedDirectory, options.StartStage)
	if err != nil && (!options.AcceptsDamage || !errors.Is(err, ErrSourceDamaged)) {
		return nil, err
	}
	if err := s.checkEarlierExports(ctx, merged, mergedDirectory, options.StartStage); err != nil {
		return nil, err
	}
	findings, err := s.collectFindings(ctx, merged, options)
	if err != nil {
		return nil, err
	}
	result := &RestoreResult{FormatVersion: resultFormatVersion, Summary: findings.Summary, Verdict: findings.Verdict, PreviousDirectory: s.ClusterDirectory}
	if result.Decision, err = options.DecideRestore(findings); err != nil {
		return nil, err
	}
	predecessor := provision.Predecessor{Cluster: merged.Cluster, ReplacedIDs: findings.evidence.listReplacedClusters(options.DiscardedIDs)}
	if result.Decision != Rehearse {
		if err := s.fenceCluster(ctx, &findings, result.Decision, options); err != nil {
			return nil, err
		}
		predecessor.RootPath, predecessor.Directory, predecessor.IsLogComplete = s.RootPath, s.ClusterDirectory, result.Decision == ReplaceComplete
	}
	if result.Decision == ReplaceComplete {
		if err := merged.truncateAtLostModel(ctx, mergedDirectory, s.Cluster, findings.evidence.archiveEnd.Position, options.StartStage); err != nil {
			return nil, err
		}
		result.Summary = merged.GetSummary()
	}
	builder := &replicaBuilder{Manifest: merged, directory: mergedDirectory, sources: s, restore: findings.newRecord(result.Decision, options), startStage: options.StartStage}
	result.Cluster, result.Statement, err = provision.CreateSuccessor(builtDirectory, options.Nodes,
		func(config *node.Config) error { return builder.restoreReplica(ctx, config) }, predecessor)
	if err != nil {
		return nil, err
	}
	if result.Decision != Rehearse {
		if err := s.savePredecessorArchives(builtDirectory); err != nil {
			return nil, err
		}
	}
	result.Registrars = builder.registrars
	if result.PreferredLeaders, err = s.findPreferredLeaders(ctx, result.Cluster); err != nil {
		return nil, err
	}
	if err := provision.SaveInitialPreference(builtDirectory, result.Cluster, result.PreferredLeaders); err != nil {
		return nil, err
	}
	return result, options.ConfigureCluster(builtDirectory, result)
}

func (f Findings) newRecord(decision Decision, options RestoreOptions) *fedfencev1.Restore {
	restore := &fedfencev1.Restore{PreviousClusterId: f.Summary.ClusterID[:], RestoreTimeMs: time.Now().UnixMilli()}
	if decision == ReplaceComplete {
		restore.LogComplete, restore.Witnesses = true, f.Verdict.Witnesses
		return restore
	}
	gapEndMs := restore.RestoreTimeMs
	if options.MaxGap != nil {
		gapEndMs = f.evidence.timeMs + options.MaxGap.Milliseconds()
	}
	seenVersions := make(map[uint32]*fedfencev1.LostModel)
	for _, contact := range f.evidence.contacts {
		gapEndMs = max(gapEndMs, contact.GetTimeMs())
		for _, head := range contact.GetHeadVersions() {
			if seen := seenVersions[head.GetStudyId()]; seen != nil {
				seen.Version = max(seen.GetVersion(), head.GetVersion())
			} else {
				seenVersions[head.GetStudyId()], restore.SeenVersions = head, append(restore.SeenVersions, head)
			}
		}
	}
	restore.GapDurationMs, restore.Registrars = uint64(max(gapEndMs-f.evidence.timeMs, 0)), options.Registrars
	restore.ReplacedClusterCount = uint32(len(f.evidence.successors))
	return restore
}

// publishSuccessor can be repeated. The cluster file moves last, so a directory that has one is complete.
func (s *Sources) publishSuccessor(ctx context.Context, workDirectory string, result *RestoreResult) error {
	if result.Decision != Rehearse {
		if err := s.recordSuccessor(ctx, workDirectory, result); err != nil {
			return err
		}
	}
	builtDirectory := filepath.Join(workDirectory, builtDirectoryName)
	names, err := durable.ListNames(builtDirectory)
	if index := slices.Index(names, node.ClusterFileName); index >= 0 {
		names = append(slices.Delete(names, index, index+1), node.ClusterFileName)
	}
	for ; err == nil && len(names) > 0; names = names[1:] {
		err = durable.RenameFile(filepath.Join(builtDirectory, names[0]), filepath.Join(workDirectory, "..", names[0]))
	}
	if err == nil && result.Statement != nil {
		result.InformedNodes = announceSuccessor(ctx, s.Cluster, result.Statement)
		for _, replaced := range s.listSuccessorClusters() {
			announceSuccessor(ctx, replaced, result.Statement)
		}
	}
	return cmp.Or(err, context.Cause(ctx))
}
