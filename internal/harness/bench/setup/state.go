package setup

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A state file hands the result of a shard's setup to its generator. It is a gob
// stream of one stateHeader and any number of Batch values, in any order.
const stateFormatVersion = 2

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

// Batch is one request that granted the initial mandates of consecutive members of a study.
type Batch struct {
	// Study and FirstMember are indexes into Plan.Studies and Study.Members.
	Study, FirstMember int
	// Request has local times, not ledger times.
	Request  history.Request
	Mandates []Mandate
}

// Mandate is an acknowledged initial grant.
type Mandate struct {
	WriteID  protocol.Hash
	Position uint64
	Index    uint32
	// Payload and Signature are kept only if a consent event may replay the grant.
	Payload, Signature []byte
}

// ReadState calls visit for each batch in a state file. It fails unless the file
// is the complete result of the setup of the same run and shard.
func ReadState(path string, run *config.Run, p *plan.Plan, visit func(*Batch)) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("read state file: %w", err)
	}
	defer file.Close()
	if err := decodeState(gob.NewDecoder(bufio.NewReader(file)), run, p, visit); err != nil {
		return fmt.Errorf("read state file %s: %w", path, err)
	}
	return nil
}

func decodeState(decoder *gob.Decoder, run *config.Run, p *plan.Plan, visit func(*Batch)) error {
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
		if batch.Study < 0 || batch.Study >= len(p.Studies) || batch.FirstMember < 0 ||
			len(batch.Mandates) > p.Studies[batch.Study].InitialCount-batch.FirstMember {
			return fmt.Errorf("batch at member %d of study %d is outside the workload", batch.FirstMember, batch.Study)
		}
		missingCount -= len(batch.Mandates)
		visit(batch)
	}
	if missingCount != 0 {
		return fmt.Errorf("%d initial mandates are missing", missingCount)
	}
	return nil
}
