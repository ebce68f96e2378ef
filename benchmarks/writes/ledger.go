package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// startLedger gives each writer its own HTTP/1.1 connection over TLS.
func startLedger(ctx context.Context, s *system, o options, directory string) error {
	servers, err := localcluster.StartNodes(ctx, localcluster.Options{
		Executable: o.fedfencePath, Directory: filepath.Join(directory, "cluster"),
		LedgerCount: replicaCount, AggregatorCount: 1, GatewayCount: o.gatewayCount,
		GOMAXPROCS: max(1, replicaCount*replicaCores/(replicaCount+max(0, o.gatewayCount))),
	})
	if err != nil {
		return err
	}
	s.cleanups = append(s.cleanups, func() { _ = servers.StopNodes() })
	s.readUsage = servers.GetUsage
	// A cluster must list an aggregator, but etcd has no subscriber either.
	if err := servers.KillNode(servers.ListNodes(pki.RoleAggregator)[0]); err != nil {
		return err
	}
	revocations, err := prepareRevocations(ctx, servers, o.writeCount+o.writerCount)
	if err != nil {
		return err
	}
	ledgers := slices.Clone(servers.Description.Ledgers)
	if o.gatewayCount > 0 {
		ledgers = servers.Description.Gateways
	} else if o.leaderOnly {
		leader, err := servers.FindLeader(ctx)
		if err != nil {
			return err
		}
		ledgers = slices.DeleteFunc(ledgers, func(server protocol.Server) bool { return server.Name != leader })
	}
	roots, err := servers.Description.NewCertPool()
	if err != nil {
		return err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: protocol.LedgerServerName}
	for i := range o.writerCount {
		conn, err := dialLedger(ctx, ledgers[i%len(ledgers)].Address, config)
		if err != nil {
			return err
		}
		s.writers = append(s.writers, func(_ context.Context, writeIndex int) error {
			receipt, err := conn.sendWrite(revocations[writeIndex])
			if endedCount := len(receipt.GetEnded()); err == nil && endedCount != 1 {
				return fmt.Errorf("revocation ended %d mandates, expected 1", endedCount)
			}
			return err
		})
	}
	return nil
}

func newRoleClient(servers *localcluster.Cluster, role pki.Role) (*client.Client, error) {
	credential, err := client.LoadCredential(provision.GetCredentialPath(servers.Directory, role))
	if err != nil {
		return nil, err
	}
	return client.New(servers.Description, client.Options{Credential: credential, AttemptTimeout: time.Minute})
}

func createStudy(ctx context.Context, servers *localcluster.Cluster) (*fedfencev1.Study, error) {
	researcher, err := newRoleClient(servers, pki.RoleResearcher)
	if err != nil {
		return nil, err
	}
	defer researcher.Close()
	var shape workload.Study
	shape.ParameterCount = 16
	model, err := setup.BuildInitialModel(1, shape)
	if err != nil {
		return nil, err
	}
	document := protocol.NewScopeTerms(setup.GetScope(), "Consent write benchmark", "The study runs no round.", 20)
	for i, field := range document.Fields {
		document.Fields[i].Columns = []string{field.Name}
	}
	terms, err := client.EncodeTerms(1, document)
	if err != nil {
		return nil, err
	}
	study, err := researcher.CreateStudy(ctx, &fedfencev1.CreateStudyRequest{
		Name: "writes", Terms: terms, Paused: true, InitialModel: model,
		Config: &fedfencev1.RoundConfig{DurationMs: 10_000, CohortSize: 100, ClipNorm: setup.ClipNorm},
	})
	if err != nil {
		return nil, err
	}
	reviewer, err := newRoleClient(servers, pki.RoleReviewer)
	if err != nil {
		return nil, err
	}
	defer reviewer.Close()
	return reviewer.ApproveStudy(ctx, study)
}

// prepareRevocations enrolls patientCount patients with one mandate each, and returns their signed revocations.
// Every fourth patient has revoked an earlier mandate of the study.
func prepareRevocations(ctx context.Context, servers *localcluster.Cluster, patientCount int) ([]*fedfencev1.SignedPayload, error) {
	const batchSize, concurrentBatchCount = 1000, 16
	study, err := createStudy(ctx, servers)
	if err != nil {
		return nil, err
	}
	registrar, err := newRoleClient(servers, pki.RoleRegistrar)
	if err != nil {
		return nil, err
	}
	defer registrar.Close()
	revocations := make([]*fedfencev1.SignedPayload, patientCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentBatchCount)
	for batch := range slices.Chunk(revocations, batchSize) {
		group.Go(func() error {
			return prepareBatch(ctx, registrar, setup.Study{ID: study.GetId(), TermsHash: client.ComputeStudyTermsHash(study)}, batch)
		})
	}
	return revocations, group.Wait()
}

// prepareBatch fills revocations. A rejected enrollment or grant fails the later revocation.
func prepareBatch(ctx context.Context, registrar *client.Client, study setup.Study, revocations []*fedfencev1.SignedPayload) error {
	clusterID := registrar.Cluster().ID
	enrollments := make([]*fedfencev1.Enroll, len(revocations))
	grants := make([]*fedfencev1.SignedPayload, len(revocations))
	patients := make([]setup.Identity, len(revocations))
	for i := range revocations {
		key, err := protocol.GenerateKey(protocol.Ed25519)
		if err != nil {
			return err
		}
		patient := setup.Identity{ID: protocol.NewID(), Key: key}
		patients[i] = patient
		enrollments[i] = &fedfencev1.Enroll{PatientId: patient.ID[:], PublicKey: key.PublicKey()}
		if grants[i], err = client.Sign(patient.NewGrant(clusterID, study, patient.Key.PublicKey()), key); err != nil {
			return err
		}
		if revocations[i], err = client.Sign(&protocol.Revocation{Header: patient.NewHeader(clusterID), Study: study.ID}, key); err != nil {
			return err
		}
	}
	if _, err := registrar.EnrollPatients(ctx, enrollments); err != nil {
		return err
	}
	if _, err := registrar.WriteBatch(ctx, grants); err != nil {
		return err
	}
	var repeating []setup.Identity
	for group := range slices.Chunk(patients, 4) {
		repeating = append(repeating, group[0])
	}
	return revokeAndGrantAgain(ctx, registrar, study, repeating)
}

func revokeAndGrantAgain(ctx context.Context, registrar *client.Client, study setup.Study, patients []setup.Identity) (err error) {
	clusterID, writes := registrar.Cluster().ID, make([]*fedfencev1.SignedPayload, len(patients))
	for i, patient := range patients {
		if writes[i], err = client.Sign(&protocol.Revocation{Header: patient.NewHeader(clusterID), Study: study.ID}, patient.Key); err != nil {
			return err
		}
	}
	outcomes, err := registrar.WriteBatch(ctx, writes)
	if err != nil {
		return err
	}
	for i, patient := range patients {
		grant := patient.NewGrant(clusterID, study, patient.Key.PublicKey())
		grant.PreviousPosition = outcomes[i].GetReceipt().GetPosition()
		if writes[i], err = client.Sign(grant, patient.Key); err != nil {
			return err
		}
	}
	_, err = registrar.WriteBatch(ctx, writes)
	return err
}
