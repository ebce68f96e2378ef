package localcluster

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/pflag"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// With mockVariable set, the test binary is a mock of the fedfence binary. The value selects a failure mode.
const mockVariable = "FEDFENCE_TEST_MOCK"

func TestMain(m *testing.M) {
	if os.Getenv(mockVariable) == "" {
		os.Exit(m.Run())
	}
	WatchParent()
	run := runMockNode
	switch os.Args[1] {
	case "init":
		run = runMockInit
	case "parent":
		run = runMockParent
	}
	if err := run(os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runMockInit(arguments []string) error {
	var nodes []provision.Node
	for flag := range slices.Chunk(arguments[2:], 2) {
		role := strings.TrimSuffix(strings.TrimPrefix(flag[0], "--"), "-address")
		address, peerAddress, _ := strings.Cut(flag[1], ",")
		nodes = append(nodes, provision.Node{Role: pki.Role(role), Address: address, PeerAddress: peerAddress})
	}
	_, err := provision.CreateCluster(arguments[1], nodes, func(*node.Config) error { return nil })
	return err
}

// runMockParent starts a cluster, pauses one node, prints the nodes' addresses and waits to be killed.
func runMockParent(arguments []string) error {
	c, err := StartNodes(context.Background(), Options{Directory: arguments[0], LedgerCount: 1, AggregatorCount: 1})
	if err != nil {
		return err
	}
	if err := c.PauseNode("ledger-0"); err != nil {
		return err
	}
	fmt.Println(c.nodes[0].address, c.nodes[1].peerAddress)
	<-c.WatchFailure()
	return c.StopNodes()
}

type mockNode struct {
	fedfencev1connect.UnimplementedOperatorServiceHandler
	config *node.Config
}

func runMockNode(arguments []string) error {
	ctx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stopSignals()
	flags := node.AddFlags(pflag.CommandLine, pki.Role(os.Args[1]))
	if err := pflag.CommandLine.Parse(arguments); err != nil {
		return err
	}
	config, err := flags.LoadConfig()
	if err != nil {
		return err
	}
	mode := os.Getenv(mockVariable)
	if mode == "fail-start" && config.Role == pki.RoleAggregator {
		return errors.New("mock start failure")
	}
	fmt.Printf("started with GOMAXPROCS=%d offset=%s\n", runtime.GOMAXPROCS(0), config.ClockOffset)
	address := config.ListenAddress
	if config.Role == pki.RoleAggregator {
		address = config.PeerListenAddress
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	mock := &mockNode{config: config}
	server := &http.Server{Handler: mock.newHandler(), TLSConfig: config.NewServerTLSConfig()}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	if mode == "write" {
		go mock.writeCounters()
	}
	stopMetrics, err := config.StartMetricsServer(func() error {
		if mode == "never-ready" {
			return errors.New("mock is recovering")
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer stopMetrics()
	<-ctx.Done()
	if mode == "fail-shutdown" {
		return errors.New("mock shutdown failure")
	}
	fmt.Println("drained")
	return nil
}

// GetReplicaStatus claims leadership in the term that the file "term" holds, if it exists.
func (m *mockNode) GetReplicaStatus(context.Context, *fedfencev1.GetReplicaStatusRequest) (*fedfencev1.GetReplicaStatusResponse, error) {
	status := &fedfencev1.ReplicaStatus{Serving: true, Leader: "ledger-0"}
	text, _ := os.ReadFile(filepath.Join(m.config.DataDirectory, "term"))
	if status.Term, _ = strconv.ParseUint(string(text), 10, 64); status.Term > 0 {
		status.Leader = m.config.Name
	}
	return &fedfencev1.GetReplicaStatusResponse{Status: status}, nil
}

// The /consume handler uses at least these resources.
const (
	consumedCPU   = 200 * time.Millisecond
	consumedBytes = 96 << 20
)

func (m *mockNode) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(fedfencev1connect.NewOperatorServiceHandler(m))
	mux.HandleFunc("/exit", func(http.ResponseWriter, *http.Request) {
		fmt.Println("mock crash")
		os.Exit(3)
	})
	mux.HandleFunc("/consume", func(http.ResponseWriter, *http.Request) {
		memory := make([]byte, consumedBytes)
		for offset := 0; offset < len(memory); offset += 4096 {
			memory[offset] = 1
		}
		for start := getOwnCPUTime(); getOwnCPUTime()-start < consumedCPU; {
			memory[0] = sha256.Sum256(memory[:1<<16])[0]
		}
	})
	mux.HandleFunc("/dial", func(writer http.ResponseWriter, request *http.Request) {
		connection, err := m.config.DialPeer(request.Context(), pki.Role(request.FormValue("role")), request.FormValue("address"))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		_ = connection.Close()
	})
	return mux
}

func getOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// writeCounters appends to the files "a" and "b" in turn, so their sizes never differ by more than 1.
func (m *mockNode) writeCounters() {
	var files []*os.File
	for _, name := range []string{"a", "b"} {
		file, _ := os.Create(filepath.Join(m.config.DataDirectory, name))
		files = append(files, file)
	}
	for index := 0; ; index++ {
		if _, err := files[index%2].WriteString("x"); err != nil {
			panic(err)
		}
	}
}
