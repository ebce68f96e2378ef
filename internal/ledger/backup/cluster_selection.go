package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// clusterDirectory has a certificate authority. Its cluster is nil if its cluster file is unreadable.
type clusterDirectory struct {
	path    string
	cluster *protocol.Cluster
}

// listClusterDirectories returns the one that options name, or those that contain a source or made a backup, the latest cluster's first.
func listClusterDirectories(options SourceOptions) (directories []clusterDirectory) {
	paths := []string{options.ClusterDirectory}
	if options.ClusterDirectory == "" {
		paths = nil
		for _, location := range options.Locations {
			paths = append(paths, findClusterDirectories(location)...)
		}
	}
	for _, path := range paths {
		cluster, _ := protocol.LoadCluster(provision.GetClusterPath(path))
		directories = append(directories, clusterDirectory{path, cluster})
	}
	getGeneration := func(directory clusterDirectory) int {
		if directory.cluster == nil {
			return -1
		}
		return len(directory.cluster.PreviousIDs)
	}
	slices.SortStableFunc(directories, func(a, b clusterDirectory) int { return cmp.Compare(getGeneration(b), getGeneration(a)) })
	return directories
}

func findClusterDirectories(location string) []string {
	candidates := []string{filepath.Join(location, ".."), filepath.Join(location, "..", "..")}
	entries, _ := os.ReadDir(location) // openLocation reports an error.
	for _, entry := range entries {
		var cluster protocol.ClusterID
		if cluster.UnmarshalText([]byte(entry.Name())) == nil {
			if index, err := loadBackupIndex(location, cluster); err == nil && index.ClusterDirectory != "" {
				candidates = append(candidates, index.ClusterDirectory)
			}
		}
	}
	return slices.DeleteFunc(candidates, func(directory string) bool { return !hasFile(provision.GetAuthorityPath(directory)) })
}

// selectCluster drops the sources of all but one cluster.
func (s *Sources) selectCluster(directories []clusterDirectory) error {
	isNamed := s.ClusterID != (protocol.ClusterID{})
	clusters, undescribed := s.listDescriptions(directories)
	if len(clusters) == 0 && len(s.exportPaths) > 0 && len(undescribed) == 0 {
		if len(directories) == 0 || directories[0].cluster == nil {
			return errors.New("an export does not describe its cluster: name another source, or --previous-cluster")
		}
		clusters = append(clusters, directories[0].cluster)
	}
	if !isNamed && len(clusters) > 0 {
		s.ClusterID = slices.MaxFunc(clusters, func(a, b *protocol.Cluster) int { return cmp.Compare(len(a.PreviousIDs), len(b.PreviousIDs)) }).ID
	}
	for _, cluster := range clusters {
		s.adoptDescription(cluster)
	}
	for _, log := range undescribed {
		if s.Cluster != nil && slices.Contains(s.Cluster.PreviousIDs, log.clusterID) {
			continue
		} else if s.Cluster == nil || !isNamed {
			return fmt.Errorf("source %s: %w. Name the directory of cluster %v with --previous-cluster, or an earlier cluster with --cluster-id", log.location, log.descriptionDamage, log.clusterID)
		}
		s.servedSuccessors = append(s.servedSuccessors, log.clusterID)
	}
	if len(clusters) == 0 {
		return errors.New("no source has records: name a log archive, a backup or the node directory of a replica")
	} else if s.Cluster == nil {
		return fmt.Errorf("no source belongs to cluster %v", s.ClusterID)
	}
	for _, cluster := range clusters {
		if slices.Contains(cluster.PreviousIDs, s.ClusterID) {
			s.servedSuccessors, s.successorClusters = append(s.servedSuccessors, cluster.ID), append(s.successorClusters, cluster)
		} else if cluster.ID != s.ClusterID && !slices.Contains(s.Cluster.PreviousIDs, cluster.ID) {
			return fmt.Errorf("the sources belong to the clusters %v and %v, of which neither replaced the other", s.ClusterID, cluster.ID)
		}
	}
	s.selectDirectory(directories)
	if err := s.linkSourceArchives(); err != nil {
		return err
	}
	s.logs.logs = slices.DeleteFunc(s.logs.logs, func(log *storedLog) bool { return log.clusterID != s.ClusterID })
	// A backup is not authenticated, so it only supplies what the archives lack.
	s.logs.logs = append(s.listArchives(), slices.DeleteFunc(s.logs.logs, func(log *storedLog) bool { return log.archive != nil })...)
	s.nodes = slices.DeleteFunc(s.nodes, func(config *node.Config) bool { return config.Cluster.ID != s.ClusterID })
	// A leader writes its first heartbeat once it has copied the history.
	hasHistory := func(log *storedLog) bool { return log.archive == nil || log.end.Heartbeat.Term != 0 }
	if count := len(s.Cluster.PreviousIDs); !isNamed && count > 0 && len(s.logs.logs) > 0 && len(s.nodes) == 0 && !slices.ContainsFunc(s.logs.logs, hasHistory) {
		return fmt.Errorf("the archive of the restored cluster %v has no intact heartbeat, so it may have only a part of the history: name that cluster, or one of its predecessors %v, with --cluster-id", s.ClusterID, s.Cluster.PreviousIDs)
	}
	return nil
}

// listDescriptions returns those of the sources' clusters. It gives a log without one that of another source or a directory, and returns the remaining such logs.
func (s *Sources) listDescriptions(directories []clusterDirectory) (clusters []*protocol.Cluster, undescribed []*storedLog) {
	for _, log := range s.logs.logs {
		if log.cluster != nil {
			clusters = append(clusters, log.cluster)
		}
	}
	for _, config := range s.nodes {
		clusters = append(clusters, config.GetCluster())
	}
	known := slices.Clone(clusters)
	for _, directory := range directories {
		known = append(known, directory.cluster)
	}
	for _, log := range s.logs.logs {
		if log.cluster != nil {
			continue
		}
		if index := slices.IndexFunc(known, func(cluster *protocol.Cluster) bool { return cluster != nil && cluster.ID == log.clusterID }); index >= 0 {
			log.cluster, clusters = known[index], append(clusters, known[index])
		} else {
			undescribed = append(undescribed, log)
		}
	}
	return clusters, undescribed
}

// selectDirectory prefers that of the selected cluster. Another one of the exchange may still have the root file and valid credentials.
func (s *Sources) selectDirectory(directories []clusterDirectory) {
	index := slices.IndexFunc(directories, func(directory clusterDirectory) bool {
		return directory.cluster != nil && directory.cluster.ID == s.ClusterID
	})
	if index >= 0 {
		s.ClusterDirectory = directories[index].path
		s.adoptDescription(directories[index].cluster)
	} else if len(directories) > 0 {
		s.ClusterDirectory, s.hasForeignDirectory = directories[0].path, true
	}
}

func (s *Sources) adoptDescription(cluster *protocol.Cluster) {
	if cluster.ID == s.ClusterID && (s.Cluster == nil || cluster.Sequence >= s.Cluster.Sequence) {
		s.Cluster = mergeTrust(cluster, cmp.Or(s.Cluster, cluster))
	}
}
