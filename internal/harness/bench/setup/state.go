package setup

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A state file hands the result of a shard's setup to its generator. It is a gob
// stream of one stateHeader and any number of Batch values, in any order.
const stateFormatVersion = 3

// stateHeader holds every input on which the setup of a shard depends.
type stateHeader struct {
	FormatVersion int
	Cluster       protocol.ClusterID
	Workload      string
	Scale         float64
	KeyAlgorithm  protocol.Algorithm
	Shard         plan.Shard
}

func newStateHeader(run *config.Run, shard plan.Shard) (stateHeader, error) {
	document, err := run.EncodeWorkload()
	return stateHeader{stateFormatVersion, run.Cluster.ID, string(document), run.Scale, run.KeyAlgorithm, shard}, err
}

// Batch is one request that granted initial mandates of a study.
type Batch struct {
	// Study is an index into Plan.Studies.
	Study int
	// FirstMember is set only in format version 2, whose batches have consecutive members.
	FirstMember int
	// Request has an interval of ledger time that contains each attempt.
	Request  history.Request
	Mandates []Mandate
	// KeyPositions are those of all of the shard's patients, in index order. Only the first batch has them, from cluster version 4.
	KeyPositions []uint64
}

// Mandate is an acknowledged initial grant.
type Mandate struct {
	// Member is an index into Study.Members.
	Member   int
	WriteID  protocol.Hash
	Position uint64
	Index    uint32
	// Payload and Signature are kept only if a consent event may replay the grant.
	Payload, Signature []byte
}

func writeState(file io.Writer, run *config.Run, shard plan.Shard, batches []*Batch) error {
	header, err := newStateHeader(run, shard)
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(file)
	if err := encoder.Encode(header); err != nil {
		return err
	}
	for _, batch := range batches {
		if err := encoder.Encode(batch); err != nil {
			return err
		}
	}
	return nil
}

// ReadState calls visit for each batch in a state file. It fails unless the file
// is the complete result of the setup of the same run and shard. clockOffset
// converts the local times of format version 2 to ledger time.
func ReadState(path string, run *config.Run, p *plan.Plan, clockOffset time.Duration, visit func(*Batch)) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("read state file: %w", err)
	}
	defer file.Close()
	if err := decodeState(gob.NewDecoder(bufio.NewReader(file)), run, p, clockOffset, visit); err != nil {
		return fmt.Errorf("read state file %s: %w", path, err)
	}
	return nil
}

func decodeState(decoder *gob.Decoder, run *config.Run, p *plan.Plan, clockOffset time.Duration, visit func(*Batch)) error {
	expected, err := newStateHeader(run, p.Shard)
	if err != nil {
		return err
	}
	var header stateHeader
	if err := decoder.Decode(&header); err != nil {
		return err
	}
	// A document of an earlier release lacks the keys that have defaults.
	if w, err := workload.ParseJSON([]byte(header.Workload)); err == nil {
		document, _ := json.Marshal(w) // A parsed workload has only finite numbers.
		header.Workload = string(document)
	}
	isVersion2 := header.FormatVersion == 2
	if isVersion2 {
		expected.FormatVersion, run.DevicesHoldPatientKeys = 2, true
	}
	if header != expected {
		return fmt.Errorf("setup ran with another cluster, workload or flag: it had format version %d, cluster %v, scale %v, key algorithm %v and shard %d of %d",
			header.FormatVersion, header.Cluster, header.Scale, header.KeyAlgorithm, header.Shard.Index, header.Shard.Count)
	}
	missingCount := 0
	for _, study := range p.Studies {
		missingCount += study.InitialCount
	}
	for {
		batch := new(Batch)
		if err := decoder.Decode(batch); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		for i := range batch.Mandates {
			mandate := &batch.Mandates[i]
			if isVersion2 {
				mandate.Member = batch.FirstMember + i
			}
			if batch.Study < 0 || batch.Study >= len(p.Studies) || mandate.Member < 0 || mandate.Member >= p.Studies[batch.Study].InitialCount {
				return fmt.Errorf("member %d of study %d is outside the workload", mandate.Member, batch.Study)
			}
		}
		missingCount -= len(batch.Mandates)
		if isVersion2 {
			batch.Request.ShiftTimes(clockOffset, clockOffset)
		}
		visit(batch)
	}
	if missingCount != 0 {
		return fmt.Errorf("%d initial mandates are missing", missingCount)
	}
	return nil
}
