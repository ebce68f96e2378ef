// Package health defines a healthy replica for 'status', 'member safe-to-stop' and /readyz.
//
// A replica's status describes only its own state. The caller therefore also
// has the replica complete a read barrier, and reports ErrUnconfirmed if that fails.
package health

import (
	"errors"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ErrUnconfirmed describes a replica that did not complete a read barrier.
var ErrUnconfirmed = errors.New("replica cannot complete a linearizable read or a write")

// CheckCommits returns an error unless the replica serves, has a leader and applies committed writes.
func CheckCommits(status *fedfencev1.ReplicaStatus) error {
	switch {
	case !status.GetServing():
		return fmt.Errorf("replica is recovering: %s", status.GetRecoveryState())
	case status.GetStalled():
		return errors.New("replica applies no writes: its own disk or that of a needed voter is stalled, or it gets no entries or snapshot from the leader")
	case status.GetLeader() == "":
		return errors.New("replica has no leader")
	}
	return nil
}

// CheckConsentService is CheckCommits for a replica that must also be a voter or a gateway.
func CheckConsentService(status *fedfencev1.ReplicaStatus) error {
	err := CheckCommits(status)
	if member := status.GetMember(); err == nil && !member.GetVoter() && !protocol.IsGateway(member.GetName()) {
		return errors.New("replica is a learner: it does not count toward a majority until it has caught up")
	}
	return err
}

// CheckReplica is CheckConsentService for a replica that must also, unless it is a gateway, keep ledger time and store models.
func CheckReplica(status *fedfencev1.ReplicaStatus) error {
	switch err := CheckConsentService(status); {
	case err != nil || protocol.IsGateway(status.GetMember().GetName()):
		return err
	case !status.GetClockConfirmed():
		return errors.New("no majority confirms the clock, so rounds wait")
	case status.GetDiskReserved():
		return errors.New("only the reserve for consent writes is free: add disk space to store models")
	}
	return nil
}
