// Package decisions has the scenarios in which every client must keep the order of a patient's grants and revocations.
// The Go library, the Python library and the portal each run those of scenarios.json, and those that generator.go derives
// from seeds. FEDFENCE_DECISION_SEEDS=FIRST-LAST selects other seeds.
//
// A scenario starts with a newly enrolled patient, the studies alpha and beta, and an online client. A "patient" client
// holds the patient's key, and a "linked" one only a device key. The patient also has another device with a key, which
// is always online. Every grant names the client's device. A step is an action and its arguments, separated by spaces:
//
//	grant STUDY                   The client grants, and gets a receipt. For a linked client, the other device
//	                              grants, and the client reads its mandates.
//	start_grant STUDY             The offline client begins a grant, which waits at most until resend, and may be refused.
//	revoke STUDY|all              The client revokes. Online it gets the answer, and otherwise the call times out.
//	revoke_by_unknown_name STUDY  The same, for a study whose ID the client has not stored.
//	revoke_missing_study          The same, for a new ID or name that no study has.
//	revoke_future_study gamma|3   The online client revokes, by name or ID, a study that only the restored cluster has.
//	                              It reports the rejection.
//	other_grant STUDY             The other device grants, at the ledger's current position.
//	other_revoke STUDY|all        The other device revokes.
//	network STATE                 The client is online or offline. With drop_responses, only its requests arrive.
//	storage STATE                 The client's storage is working, failing to write, or locked by another process.
//	wait_until_stored             Waits until the storage has a pending revocation, without a call of the client.
//	restart                       The client loses its memory.
//	restore                       The cluster is restored from a backup that has only the enrollment. The studies are
//	                              created again, with their IDs exchanged, and then gamma. The offline client does not learn of it.
//	learn_restore                 The client restarts with the restored cluster's description.
//	resend                        The client goes online, and gets an answer to all that is pending or waiting.
//	expect_active STUDY...        Exactly these studies have an active mandate in the ledger.
//	expect_training STUDY...      The client would train for exactly these studies.
//	expect_pending yes|no         The client reports an unacknowledged revocation, or none.
package decisions

import (
	"cmp"
	_ "embed" // For scenarios.json.
	"encoding/json"
	"fmt"
	"os"
)

const defaultSeeds = "1-10"

//go:embed scenarios.json
var scenariosJSON []byte

// Scenario is a sequence of steps for each kind of client in Clients.
type Scenario struct {
	Name    string   `json:"name"`
	Clients []string `json:"clients"`
	Steps   []string `json:"steps"`
}

// LoadScenarios returns the content of scenarios.json, followed by the generated scenarios.
func LoadScenarios() (scenarios []Scenario, err error) {
	var firstSeed, lastSeed uint64
	seeds := cmp.Or(os.Getenv("FEDFENCE_DECISION_SEEDS"), defaultSeeds)
	if _, err := fmt.Sscanf(seeds, "%d-%d", &firstSeed, &lastSeed); err != nil {
		return nil, fmt.Errorf("FEDFENCE_DECISION_SEEDS is %q, expected FIRST-LAST: %w", seeds, err)
	}
	err = json.Unmarshal(scenariosJSON, &scenarios)
	for seed := firstSeed; seed <= lastSeed; seed++ {
		scenarios = append(scenarios, generateScenario(seed, "patient"), generateScenario(seed, "linked"))
	}
	return scenarios, err
}
