package usage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// localNode is a node that runs on this machine, under another supervisor.
type localNode struct {
	name      string
	role      pki.Role
	directory os.FileInfo
	// usageByProcess keeps the last sample of every incarnation, by process ID.
	usageByProcess map[int]localcluster.Usage
}

// NewMachineSampler returns a sampler of the processes that serve the given node
// directories, restarted ones included. It finds them in /proc, so it needs Linux.
func NewMachineSampler(nodeDirectories []string) (Sampler, error) {
	var nodes []*localNode
	for _, directory := range nodeDirectories {
		loaded, err := node.LoadConfig(directory)
		if err != nil {
			return nil, err
		}
		info, err := os.Stat(directory)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, &localNode{loaded.Name, loaded.Role, info, make(map[int]localcluster.Usage)})
	}
	sample := func() (map[string]localcluster.Usage, error) { return sampleNodes(nodes) }
	if _, err := sample(); err != nil {
		return nil, err
	}
	for _, n := range nodes {
		if len(n.usageByProcess) == 0 {
			return nil, fmt.Errorf("no 'fedfence %s' process on this machine has the node directory of %s", n.role, n.name)
		}
	}
	return sample, nil
}

func sampleNodes(nodes []*localNode) (map[string]localcluster.Usage, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	// An error about one process means that it has exited, or belongs to another user.
	for _, process := range processes {
		arguments, _ := process.CmdLine()
		for _, n := range nodes {
			if !n.isServedBy(process, arguments) {
				continue
			}
			if sample, err := localcluster.ReadUsage(process.PID); err == nil && sample.PeakRSSBytes > 0 {
				n.usageByProcess[process.PID] = sample
			}
		}
	}
	totals := make(map[string]localcluster.Usage)
	for _, n := range nodes {
		var total localcluster.Usage
		for _, sample := range n.usageByProcess {
			total.CPUSeconds += sample.CPUSeconds
			total.PeakRSSBytes = max(total.PeakRSSBytes, sample.PeakRSSBytes)
		}
		totals[n.name] = total
	}
	return totals, nil
}

func (n *localNode) isServedBy(process procfs.Proc, arguments []string) bool {
	directory := findNodeFlag(arguments)
	if directory == "" || !slices.Contains(arguments, string(n.role)) {
		return false
	}
	if !filepath.IsAbs(directory) {
		workingDirectory, _ := process.Cwd()
		directory = filepath.Join(workingDirectory, directory)
	}
	info, err := os.Stat(directory)
	return err == nil && os.SameFile(info, n.directory)
}

// findNodeFlag returns the value of --node in a command line, or "".
func findNodeFlag(arguments []string) string {
	for i, argument := range arguments {
		if value, found := strings.CutPrefix(argument, "--node="); found {
			return value
		}
		if argument == "--node" && i+1 < len(arguments) {
			return arguments[i+1]
		}
	}
	return ""
}
