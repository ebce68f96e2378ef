package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// adoptionTimeout spans many heartbeats. A node that takes longer is down or cut off.
const adoptionTimeout = 5 * time.Second

// rotation replaces the secret of target's role, and revokes target if it has a name. Repeating it after an interruption is safe.
type rotation struct {
	cmd       *cobra.Command
	exchange  *client.Client
	directory string
	target    pki.Identity

	record RotationRecord
	trust  *fedfencev1.NodeTrust
}

// RotationRecord is the output of 'node revoke' and 'node rotate-secret'.
type RotationRecord struct {
	RevokedNode string   `json:"revoked_node"`
	Role        pki.Role `json:"role"`
	Generation  uint32   `json:"generation"`
	Position    uint64   `json:"position"`
	// AdoptedNodes use the new secret. PendingNodes adopt it once they reach a ledger majority.
	AdoptedNodes []command.UserText `json:"adopted_nodes"`
	PendingNodes []command.UserText `json:"pending_nodes"`
}

func (r *rotation) commitRotation(ctx context.Context) (err error) {
	if err := r.checkClusterVersion(ctx); err != nil {
		return err
	}
	if r.trust, err = r.exchange.GetNodeTrust(ctx); err != nil {
		return err
	}
	status, err := r.exchange.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	prepared, err := provision.PrepareRotation(r.directory, r.trust, r.target.Role, r.target.Name)
	if err != nil {
		return err
	}
	names := r.listRemainingNodes(status)
	for i, reported := range r.fetchSecretStates(ctx, status, names) {
		err = errors.Join(err, prepared.CheckRecipient(names[i], reported.GetCertificateSerialNumber()))
	}
	if err != nil {
		return err
	}
	// A voter goes first, because the leader refuses a removal that would leave no majority.
	if err := r.removeMember(ctx); err != nil {
		return err
	}
	r.record = RotationRecord{RevokedNode: r.target.Name, Role: r.target.Role, Generation: prepared.Command.GetGeneration()}
	if r.record.Position, err = r.exchange.RotateSecret(ctx, prepared.Signed); err != nil {
		if slices.ContainsFunc(status.GetMembers(), func(member *fedfencev1.Member) bool { return member.GetName() == r.target.Name }) {
			return fmt.Errorf("%w\n%s is no longer a member, but may not be revoked. Run the command again to finish", err, r.target.Name)
		}
		return err
	}
	// A gateway may have joined again meanwhile.
	if err := errors.Join(r.saveResult(ctx, prepared), r.removeMember(ctx)); err != nil {
		return fmt.Errorf("%w\nThe rotation is committed. Run the command again to finish", err)
	}
	return nil
}

// checkClusterVersion refuses a rotation that the ledger would reject only after the removal of the target.
func (r *rotation) checkClusterVersion(ctx context.Context) error {
	const rotationClusterVersion = 2
	info, err := r.exchange.GetClusterInfo(ctx)
	if err == nil && info.GetClusterVersion() < rotationClusterVersion {
		return fmt.Errorf("cluster version is %d, and a rotation needs %d: upgrade every replica first", info.GetClusterVersion(), rotationClusterVersion)
	}
	return err
}

// removeMember succeeds if the target is no member afterwards.
func (r *rotation) removeMember(ctx context.Context) error {
	if r.target.Role != pki.RoleLedger || r.target.Name == "" {
		return nil
	}
	return removeMember(ctx, r.cmd, r.exchange, r.target.Name)
}

// saveResult also takes over the rotations that other copies of the cluster directory have made.
func (r *rotation) saveResult(ctx context.Context, prepared *provision.Rotation) (err error) {
	if r.trust, err = r.exchange.GetNodeTrust(ctx); err != nil {
		return err
	}
	description := *r.exchange.Cluster()
	if err := applyNodeTrust(&description, r.trust); err != nil {
		return err
	}
	return prepared.SaveResult(&description, r.trust)
}

// applyNodeTrust adds the ledger's revoked nodes and checkpoint keys to description.
func applyNodeTrust(description *protocol.Cluster, trust *fedfencev1.NodeTrust) error {
	for _, name := range node.ListRevokedNames(trust) {
		description.RevokeNode(name)
	}
	return audit.UpdateCheckpointKeys(description, trust.GetCheckpointKeys())
}

// listRemainingNodes returns the nodes of the role that the ledger or the cluster file knows, except the revoked ones.
func (r *rotation) listRemainingNodes(status *fedfencev1.GetClusterStatusResponse) []string {
	servers := r.exchange.Cluster().ListServers()
	names, listed := command.ConvertValues(status.GetMembers(), (*fedfencev1.Member).GetName), servers.Ledgers
	if r.target.Role == pki.RoleAggregator {
		names, listed = command.ConvertValues(status.GetAggregators(), (*fedfencev1.AggregatorPresence).GetName), servers.Aggregators
	}
	for _, server := range listed {
		names = append(names, server.Name)
	}
	revokedNames := append(node.ListRevokedNames(r.trust), r.target.Name)
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return slices.Contains(revokedNames, name) })
}

func (r *rotation) awaitAdoption(ctx context.Context) (RotationRecord, error) {
	err := pollUntilDone(ctx, adoptionTimeout, func() (bool, error) {
		status, err := r.exchange.GetClusterStatus(ctx)
		if err != nil {
			return false, err
		}
		names := r.listRemainingNodes(status)
		r.record.AdoptedNodes, r.record.PendingNodes = []command.UserText{}, []command.UserText{}
		for i, reported := range r.fetchSecretStates(ctx, status, names) {
			if reported.GetSecretGeneration() >= r.record.Generation {
				r.record.AdoptedNodes = append(r.record.AdoptedNodes, command.UserText(names[i]))
			} else {
				r.record.PendingNodes = append(r.record.PendingNodes, command.UserText(names[i]))
			}
		}
		return len(r.record.PendingNodes) == 0, nil
	})
	return r.record, err
}

// secretState is what a replica's status and an aggregator's presence have in common.
type secretState interface {
	GetSecretGeneration() uint32
	GetCertificateSerialNumber() []byte
}

// fetchSecretStates returns an empty state for a node that does not answer.
func (r *rotation) fetchSecretStates(ctx context.Context, status *fedfencev1.GetClusterStatusResponse, names []string) []secretState {
	states := make([]secretState, len(names))
	var group sync.WaitGroup
	for i, name := range names {
		states[i] = new(fedfencev1.AggregatorPresence)
		for _, presence := range status.GetAggregators() {
			if presence.GetName() == name {
				states[i] = presence
			}
		}
		if r.target.Role == pki.RoleLedger {
			group.Go(func() { states[i], _ = getReplicaStatus(ctx, r.exchange, name) })
		}
	}
	group.Wait()
	return states
}

func (r RotationRecord) printText(writer io.Writer) {
	if r.RevokedNode != "" {
		fmt.Fprintf(writer, "Revoked:\t%s\n", r.RevokedNode)
	}
	fmt.Fprintf(writer, "Secret:\tgeneration %d of the %s role, from position %d\n", r.Generation, r.Role, r.Position)
	fmt.Fprintf(writer, "In use at:\t%s\n", command.JoinValues(r.AdoptedNodes))
	if len(r.PendingNodes) > 0 {
		fmt.Fprintf(writer, "NOT yet at:\t%s, until they reach a ledger majority\n", command.JoinValues(r.PendingNodes))
	}
	if r.RevokedNode != "" || r.Role == pki.RoleLedger {
		fmt.Fprintln(writer, "\nDistribute the new cluster.json, and back up the cluster directory.")
	}
	if r.Role == pki.RoleLedger {
		fmt.Fprintln(writer, "Unused enrollment codes are cancelled: 'fedfence patient invite-all' renews those of a file.")
	}
	if r.RevokedNode != "" {
		fmt.Fprintln(writer, "docs/reference/node-revocation.md has the remaining steps, and says what a thief keeps.")
	}
}
