package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/vuong-health-commons/fedfence/internal/cluster"
	"github.com/vuong-health-commons/fedfence/internal/freeport"
)

const (
	etcdValueBytes   = 256
	etcdStartTimeout = 20 * time.Second
)

// startEtcd runs etcd with its defaults and without TLS. The writers share one gRPC connection per member.
func startEtcd(ctx context.Context, s *system, o options, directory string) error {
	addresses, err := startEtcdMembers(s, o.etcdPath, directory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, etcdStartTimeout)
	defer cancel()
	var members []etcdserverpb.KVClient
	for _, address := range addresses {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
		if err != nil {
			return err
		}
		s.cleanups = append(s.cleanups, func() { _ = conn.Close() })
		// A member serves clients only once the cluster has a leader.
		status, err := etcdserverpb.NewMaintenanceClient(conn).Status(ctx, new(etcdserverpb.StatusRequest), grpc.WaitForReady(true))
		if err != nil {
			return fmt.Errorf("get the status of member %s: %w", address, err)
		}
		if !o.leaderOnly || status.GetLeader() == status.GetHeader().GetMemberId() {
			members = append(members, etcdserverpb.NewKVClient(conn))
		}
	}
	if len(members) == 0 {
		return fmt.Errorf("none of the members %v is the leader", addresses)
	}
	value := make([]byte, etcdValueBytes)
	rand.Read(value)
	for i := range o.writerCount {
		s.writers = append(s.writers, func(ctx context.Context, writeIndex int) error {
			_, err := members[i%len(members)].Put(ctx, &etcdserverpb.PutRequest{Key: fmt.Appendf(nil, "%016d", writeIndex), Value: value})
			return err
		})
	}
	return nil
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
		peers = append(peers, fmt.Sprintf("member-%d=http://%s", i, address))
	}
	for i, peer := range peers {
		name, peerURL, _ := strings.Cut(peer, "=")
		clientURL := "http://" + clientAddresses[i]
		command := exec.Command(executable, "--name", name, "--data-dir", filepath.Join(directory, name),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--initial-cluster", strings.Join(peers, ","), "--logger", "zap", "--log-level", "fatal")
		command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", replicaCores))
		command.Stderr = os.Stderr
		if err := cluster.StartChild(command); err != nil {
			return nil, err
		}
		s.cleanups = append(s.cleanups, func() {
			_ = command.Process.Kill()
			_ = command.Wait()
		})
	}
	return clientAddresses, nil
}
