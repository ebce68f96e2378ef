// Package cosignatures collects what the replicas of a witness report to one ledger server.
//
// Nothing here is replicated, because each witness replica reports to every server. A
// receipt uses the largest checkpoint for which this server has a majority of cosignatures.
package cosignatures

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/barrier"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// maxPendingCount bounds one replica's cosignatures that wait for a second.
	maxPendingCount = 4096
	// silenceTimeout spans several reports, which are at most a second apart.
	silenceTimeout = 5 * time.Second
	// defaultSaveTimeout bounds how long a stalled disk delays a confirmation.
	defaultSaveTimeout = 500 * time.Millisecond
)

// Checkpoint is one that a majority has cosigned. Size is 0 if there is none.
type Checkpoint struct {
	Size uint64 `json:"size"`
	// Text is the cosigned text, and Lines are the replicas' lines and the line of the replica list.
	Text  string `json:"text"`
	Lines string `json:"lines"`
}

// Tree is the server's own Merkle tree.
type Tree struct {
	Origin      string
	Size        uint64
	GetTreeHash func(size uint64) (tlog.Hash, error)
}

// replicaState is that of one cosigning key.
type replicaState struct {
	status     *fedfencev1.WitnessReplicaStatus
	reportTime time.Time
	knownSize  uint64
	// linesBySize has no size below that of Collector.cosigned.
	linesBySize map[uint64]string
}

// Collector is safe for concurrent use.
type Collector struct {
	path        string
	logger      *slog.Logger
	saveTimeout time.Duration
	saves       barrier.Bounded
	// latest is the checkpoint for the next write of saves. saved and isSaveFailing belong to the running write.
	latest        atomic.Pointer[Checkpoint]
	saved         Checkpoint
	isSaveFailing bool

	// reportMutex serializes reports. No receipt waits for it.
	reportMutex sync.Mutex

	// mutex guards the remaining fields against readers. Only a holder of reportMutex changes them.
	mutex    sync.Mutex
	witness  protocol.Witness
	list     *protocol.WitnessList
	replicas map[string]*replicaState
	cosigned Checkpoint
}

// OpenCollector keeps the last cosigned checkpoint at path, so that a restart during an outage of the witness withdraws no confirmation.
func OpenCollector(path string, logger *slog.Logger) *Collector {
	c := &Collector{path: path, logger: logger, saveTimeout: defaultSaveTimeout}
	// The next reports replace a missing or torn file, and every reader of a receipt verifies the lines.
	if data, err := os.ReadFile(path); err == nil && json.Unmarshal(data, &c.saved) == nil {
		c.cosigned = c.saved
	}
	return c
}

// GetCheckpoint returns the largest checkpoint that a majority has cosigned.
func (c *Collector) GetCheckpoint() Checkpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cosigned
}

// GetStatus lists the replicas of the latest replica list.
func (c *Collector) GetStatus() *fedfencev1.GetWitnessStatusResponse {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response := &fedfencev1.GetWitnessStatusResponse{CosignedSize: c.cosigned.Size}
	if c.list == nil {
		return response
	}
	for _, replica := range c.list.Replicas {
		state := c.replicas[string(replica.CosigningKey)]
		status := state.status
		if time.Since(state.reportTime) > silenceTimeout && status.GetState() != protocol.WitnessHalted {
			status = &fedfencev1.WitnessReplicaStatus{Name: replica.Name, State: protocol.WitnessSilent, TreeSize: status.GetTreeSize()}
		}
		response.Replicas = append(response.Replicas, status)
	}
	return response
}

// adoptList drops the pending cosignatures, which are bound to the earlier list.
func (c *Collector) adoptList(witness *protocol.Witness, signed []byte) error {
	isSameWitness := c.list != nil && c.witness.RootKey.Equal(witness.RootKey)
	if isSameWitness && slices.Equal(signed, c.list.Signed) {
		return nil
	}
	list, err := witness.OpenList(signed)
	if err != nil || isSameWitness && list.Sequence <= c.list.Sequence {
		return err
	}
	replicas := make(map[string]*replicaState)
	for _, replica := range list.Replicas {
		key := string(replica.CosigningKey)
		replicas[key] = &replicaState{linesBySize: make(map[uint64]string)}
		if previous := c.replicas[key]; previous != nil {
			replicas[key].status, replicas[key].reportTime = previous.status, previous.reportTime
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.witness, c.list, c.replicas = *witness, list, replicas; !witness.CheckCosignatures(c.cosigned.Text + "\n" + c.cosigned.Lines).IsCosigned {
		c.cosigned = Checkpoint{}
	}
	return nil
}

// ErrInvalidReport wraps each error of AddReport that is not one of tree.
var ErrInvalidReport = errors.New("invalid report")

// AddReport returns ReportWitnessResponse.known_size. It ignores a cosignature of another tree or under another list.
func (c *Collector) AddReport(witness *protocol.Witness, report *fedfencev1.ReportWitnessRequest, tree Tree) (knownSize uint64, err error) {
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	if err := c.adoptList(witness, report.GetReplicaList()); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalidReport, err)
	}
	replica, isListed := c.list.FindReplica(report.GetStatus().GetName())
	if !isListed {
		return 0, fmt.Errorf("%w: the replica list has no replica %.80q", ErrInvalidReport, report.GetStatus().GetName())
	}
	state := c.replicas[string(replica.CosigningKey)]
	for _, signed := range slices.Backward(report.GetCosignedCheckpoints()) {
		text, line := c.list.FindBoundCosignature(replica, signed)
		_, size, _, isCheckpoint := protocol.ParseCheckpoint(text)
		if line == "" || !isCheckpoint || size > tree.Size {
			continue
		}
		root, err := tree.GetTreeHash(size)
		if err != nil {
			return 0, err
		}
		if text == protocol.FormatCheckpoint(tree.Origin, size, root) {
			if state.knownSize = max(state.knownSize, size); c.addLine(state, size, text, line) {
				break // The remaining sizes are smaller.
			}
		}
	}
	c.mutex.Lock()
	state.status, state.reportTime = report.GetStatus(), time.Now()
	c.mutex.Unlock()
	c.awaitSave(c.cosigned)
	return state.knownSize, nil
}

// addLine reports whether a majority has cosigned size or a larger one.
func (c *Collector) addLine(state *replicaState, size uint64, text, line string) bool {
	if size < c.cosigned.Size {
		return true
	}
	if state.linesBySize[size] = line; len(state.linesBySize) > maxPendingCount {
		delete(state.linesBySize, slices.Min(slices.Collect(maps.Keys(state.linesBySize))))
	}
	var lines []string
	for _, replica := range c.list.Replicas {
		if line, exists := c.replicas[string(replica.CosigningKey)].linesBySize[size]; exists {
			lines = append(lines, line)
		}
	}
	if len(lines) < protocol.WitnessMajority {
		return false
	}
	for _, other := range c.replicas {
		maps.DeleteFunc(other.linesBySize, func(pendingSize uint64, _ string) bool { return pendingSize < size })
	}
	// No receipt shows a confirmation before the file has it, unless the disk fails or is stalled.
	cosigned := Checkpoint{size, text, strings.Join(lines, "") + c.list.FormatLine()}
	c.awaitSave(cosigned)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cosigned = cosigned
	return true
}

// awaitSave returns after saveTimeout at the latest. The write then continues.
func (c *Collector) awaitSave(cosigned Checkpoint) {
	c.latest.Store(&cosigned)
	_ = c.saves.AwaitWrite(context.Background(), c.saveTimeout, 0, nil, func() error {
		c.saveCheckpoint(*c.latest.Load())
		return nil
	})
}

// saveCheckpoint does not fsync, which would compete with the Raft log. After a failure the next report tries again.
func (c *Collector) saveCheckpoint(cosigned Checkpoint) {
	if c.saved == cosigned {
		return
	}
	data, _ := json.Marshal(cosigned) // It has only numbers and strings.
	durable.PrepareFile(c.path+".next", 0o600)
	err := os.WriteFile(c.path+".next", data, 0o600)
	if err == nil {
		err = os.Rename(c.path+".next", c.path)
	}
	if err == nil {
		c.saved = cosigned
	} else if !c.isSaveFailing {
		c.logger.Warn("cannot save the cosigned checkpoint, so a restart withdraws later confirmations until the witness reports again", "saved_size", c.saved.Size, "error", err)
	}
	c.isSaveFailing = err != nil
}
