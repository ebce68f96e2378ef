package display

import (
	"fmt"
	"io"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// WitnessFlag names a witness's own description, which replaces the one in the cluster file.
const WitnessFlag = "witness"

func printCosigning(writer io.Writer, cosigning *protocol.Cosigning) {
	if name := command.UserText(cosigning.Witness); cosigning.IsCosigned {
		fmt.Fprintf(writer, "Witness:\tconfirmed by %s, with %d of %d cosignatures\n", name, len(cosigning.Replicas), protocol.WitnessReplicaCount)
	} else {
		fmt.Fprintf(writer, "Witness:\tNOT confirmed by %s. The record is in effect, but only on the operator's word. Fetch the receipt again later\n", name)
	}
}

// WitnessRecord is the state of a witness's replicas.
type WitnessRecord struct {
	Name command.UserText `json:"name"`
	// CosignedPosition is known only to the ledger.
	CosignedPosition *uint64                `json:"cosigned_position,omitempty"`
	Replicas         []WitnessReplicaRecord `json:"replicas"`
}

type WitnessReplicaRecord struct {
	Name     command.UserText `json:"name"`
	State    command.UserText `json:"state"`
	Position uint64           `json:"position"`
	Detail   command.UserText `json:"detail"`
}

func NewWitnessRecord(name string, replicas []*fedfencev1.WitnessReplicaStatus) *WitnessRecord {
	return &WitnessRecord{Name: command.UserText(name), Replicas: command.ConvertValues(replicas, func(status *fedfencev1.WitnessReplicaStatus) WitnessReplicaRecord {
		return WitnessReplicaRecord{command.UserText(status.GetName()), command.UserText(status.GetState()), status.GetTreeSize(), command.UserText(status.GetDetail())}
	})}
}

// CheckReplicas returns an error if a replica is halted, or fewer than minCount are cosigning. It accepts a nil receiver.
func (w *WitnessRecord) CheckReplicas(minCount int) error {
	if w == nil {
		return nil
	}
	cosigningCount := 0
	for _, replica := range w.Replicas {
		switch replica.State {
		case protocol.WitnessHalted:
			return fmt.Errorf("%s of the witness has halted: %s", replica.Name, replica.Detail)
		case protocol.WitnessCosigning:
			cosigningCount++
		}
	}
	if cosigningCount >= minCount {
		return nil
	}
	consequence := fmt.Sprintf("and %d are needed to confirm a revocation", protocol.WitnessMajority)
	if cosigningCount >= protocol.WitnessMajority {
		consequence = "so one more failure would leave revocations unconfirmed"
	}
	return fmt.Errorf("%d of the witness's %d replicas are cosigning, %s", cosigningCount, protocol.WitnessReplicaCount, consequence)
}

// PrintText accepts a nil receiver.
func (w *WitnessRecord) PrintText(writer io.Writer) {
	if w == nil {
		return
	}
	title := fmt.Sprint("Witness ", w.Name)
	if w.CosignedPosition != nil {
		title += fmt.Sprint(", cosigned through position ", *w.CosignedPosition)
	}
	command.PrintSection(writer, title, "NAME\tSTATE\tPOSITION\tDETAIL", w.Replicas, func(r WitnessReplicaRecord) string {
		return fmt.Sprintf("%s\t%s\t%d\t%s", r.Name, r.State, r.Position, r.Detail)
	})
}
