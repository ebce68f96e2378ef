package faults

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// externalFault is a fault that an operator injected on other machines. It was
// certainly in effect from AppliedMs to EndMs, and certainly not before StartMs.
type externalFault struct {
	Action    string   `json:"action"`
	Servers   []string `json:"servers"`
	StartMs   int64    `json:"start_ms"`
	AppliedMs int64    `json:"applied_ms"`
	EndMs     int64    `json:"end_ms"`
}

// LoadExternalFaults reads a JSON list of the faults that were injected into a
// cluster that the benchmark does not control.
func LoadExternalFaults(path string, cluster *protocol.Cluster) ([]*history.Fault, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read faults: %w", err)
	}
	defer file.Close()
	decoder := json.NewDecoder(io.LimitReader(file, workload.MaxFileSize))
	decoder.DisallowUnknownFields()
	var listed []externalFault
	if err := decoder.Decode(&listed); err != nil {
		return nil, fmt.Errorf("parse faults in %s: %w", path, err)
	}
	events := make([]*history.Fault, len(listed))
	for i, fault := range listed {
		if events[i], err = fault.convertToEvent(cluster); err != nil {
			return nil, fmt.Errorf("fault %d in %s: %w", i, path, err)
		}
	}
	return events, nil
}

func (f externalFault) convertToEvent(cluster *protocol.Cluster) (*history.Fault, error) {
	actions := []string{history.ActionCrash, history.ActionPause, history.ActionPartition, history.ActionWipe, history.ActionRollback, history.ActionTerminate}
	if !slices.Contains(actions, f.Action) {
		return nil, fmt.Errorf("action is %q, expected one of %q", f.Action, actions)
	}
	if f.StartMs <= 0 || f.AppliedMs < f.StartMs || (f.EndMs != 0 && f.EndMs < f.AppliedMs) {
		return nil, fmt.Errorf("start_ms, applied_ms and end_ms are %d, %d and %d, expected Unix times in that order, or end_ms 0",
			f.StartMs, f.AppliedMs, f.EndMs)
	}
	event := &history.Fault{
		Action: f.Action,
		Start:  history.ConvertLedgerTime(f.StartMs), Applied: history.ConvertLedgerTime(f.AppliedMs), End: history.ConvertLedgerTime(f.EndMs),
	}
	for _, name := range f.Servers {
		hasName := func(server protocol.Server) bool { return server.Name == name }
		switch {
		case slices.ContainsFunc(cluster.Ledgers, hasName):
			event.Ledgers = append(event.Ledgers, name)
		case slices.ContainsFunc(cluster.Aggregators, hasName):
			event.Aggregators = append(event.Aggregators, name)
		default:
			return nil, fmt.Errorf("server %q is not in the cluster file", name)
		}
	}
	return event, nil
}
