package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	etcdValueBytes     = 256
	etcdStartTimeout   = time.Minute
	authorityFileName  = "ca.pem"
	credentialFileName = "member.pem"
)

// startEtcd runs etcd with TLS for clients and mutual TLS between members. Each writer has its own gRPC connection.
func startEtcd(ctx context.Context, s *system, o options, directory string) error {
	if err := writeEtcdCredentials(directory); err != nil {
		return err
	}
	addresses, err := startEtcdMembers(s, o.etcdPath, directory)
	if err != nil {
		return err
	}
	transport, err := credentials.NewClientTLSFromFile(filepath.Join(directory, authorityFileName), "")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, etcdStartTimeout)
	defer cancel()
	value := make([]byte, etcdValueBytes)
	rand.Read(value)
	for i := 0; len(s.writers) < o.writerCount; i++ {
		address := addresses[i%len(addresses)]
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(transport), grpc.WithNoProxy())
		if err != nil {
			return err
		}
		s.cleanups = append(s.cleanups, func() { _ = conn.Close() })
		// A member serves clients only once the cluster has a leader.
		status, err := etcdserverpb.NewMaintenanceClient(conn).Status(ctx, new(etcdserverpb.StatusRequest), grpc.WaitForReady(true))
		if err != nil {
			return fmt.Errorf("get the status of member %s: %w", address, err)
		}
		if o.leaderOnly && status.GetLeader() != status.GetHeader().GetMemberId() {
			_ = conn.Close()
			continue
		}
		member := etcdserverpb.NewKVClient(conn)
		s.writers = append(s.writers, func(ctx context.Context, writeIndex int) error {
			_, err := member.Put(ctx, &etcdserverpb.PutRequest{Key: fmt.Appendf(nil, "%016d", writeIndex), Value: value})
			return err
		})
	}
	return nil
}

// writeEtcdCredentials issues one certificate of the ledger's kind, which all members share.
func writeEtcdCredentials(directory string) error {
	encoded, err := pki.GenerateAuthority(protocol.NewID())
	if err != nil {
		return err
	}
	authorityPath := filepath.Join(directory, authorityFileName)
	if err := os.WriteFile(authorityPath, encoded, 0o600); err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(authorityPath)
	if err != nil {
		return err
	}
	if encoded, err = authority.IssueCredential(pki.Identity{Role: pki.RoleLedger, Name: "etcd"}, pki.GetDefaultExpiry(), "127.0.0.1"); err != nil {
		return err
	}
	// etcd refuses an authority file that holds a key.
	return errors.Join(os.WriteFile(authorityPath, []byte(authority.EncodeCertificate()), 0o600), os.WriteFile(filepath.Join(directory, credentialFileName), encoded, 0o600))
}

// startEtcdMembers returns the members' client addresses.
func startEtcdMembers(s *system, executable, directory string) (_ []string, err error) {
	var ports freeport.Pool
	s.cleanups = append(s.cleanups, ports.ReleaseAddresses)
	addresses := make([]string, 2*replicaCount)
	for i := range addresses {
		if addresses[i], err = ports.ReserveAddress(); err != nil {
			return nil, err
		}
	}
	clientAddresses, peerAddresses := addresses[:replicaCount], addresses[replicaCount:]
	var peers []string
	for i, address := range peerAddresses {
		peers = append(peers, fmt.Sprintf("member-%d=https://%s", i, address))
	}
	processIDs, credentialPath := map[string]int{}, filepath.Join(directory, credentialFileName)
	s.readUsage = func() (usages map[string]localcluster.Usage, err error) {
		usages = map[string]localcluster.Usage{}
		for name, id := range processIDs {
			if usages[name], err = localcluster.ReadUsage(id); err != nil {
				return nil, err
			}
		}
		return usages, nil
	}
	for i, peer := range peers {
		name, peerURL, _ := strings.Cut(peer, "=")
		clientURL := "https://" + clientAddresses[i]
		command := exec.Command(executable, "--name", name, "--data-dir", filepath.Join(directory, name),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--cert-file", credentialPath, "--key-file", credentialPath, "--peer-cert-file", credentialPath, "--peer-key-file", credentialPath,
			"--peer-client-cert-auth", "--peer-trusted-ca-file", filepath.Join(directory, authorityFileName), "--quota-backend-bytes", "8000000000",
			"--initial-cluster", strings.Join(peers, ","), "--logger", "zap", "--log-level", "fatal")
		command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", replicaCores))
		command.Stderr = os.Stderr
		if err := localcluster.StartChild(command); err != nil {
			return nil, err
		}
		processIDs[name] = command.Process.Pid
		s.cleanups = append(s.cleanups, func() {
			_ = command.Process.Kill()
			_ = command.Wait()
		})
	}
	return clientAddresses, nil
}
