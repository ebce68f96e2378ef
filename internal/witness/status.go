package witness

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// statusPath takes a signed replica list, and returns a Status. All that it reveals is public, so it authenticates no caller.
	statusPath             = "/v1/status"
	maxStatusBytes         = 16 << 10
	statusTimeout          = 3 * time.Second
	maxPeerConnectionCount = 1000
)

// Status is what a replica says about itself.
type Status struct {
	Name   string `json:"name"`
	State  string `json:"state"`
	Detail string `json:"detail"`
	// IsAdmitted is set once its log has included those of both peers. Before that, the log may lack confirmed records.
	IsAdmitted bool `json:"admitted"`
	// TreeSize and Root describe its durable log.
	TreeSize uint64    `json:"tree_size"`
	Root     tlog.Hash `json:"root"`
	// SignedCheckpoint is the ledger's note for that tree.
	SignedCheckpoint string `json:"signed_checkpoint"`
	// Cosigned is its latest cosigned checkpoint, and PeerCosignatures has those of its peers.
	Cosigned         string            `json:"cosigned"`
	PeerCosignatures map[string]string `json:"peer_cosignatures"`
	// ReplicaList is the signed list that it has stored.
	ReplicaList []byte `json:"replica_list"`
}

func (r *replica) getStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := Status{
		Name: r.Replica, State: r.state, Detail: r.detail, IsAdmitted: r.isAdmitted, TreeSize: r.committed.Size, Root: r.committed.Root,
		SignedCheckpoint: r.signedCheckpoint, PeerCosignatures: r.listPeerCosignaturesLocked(), ReplicaList: r.list.Signed,
	}
	if len(r.cosignatures) > 0 {
		status.Cosigned = r.cosignatures[len(r.cosignatures)-1].note
	}
	return status
}

// startStatusServer presents the replica's TLS key in a self-signed certificate, because the replica list authenticates that key.
func (r *replica) startStatusServer(listener net.Listener) (stop func(), err error) {
	key, template := ed25519.NewKeyFromSeed(r.TLSSeed), new(x509.Certificate)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+statusPath, func(writer http.ResponseWriter, request *http.Request) {
		signedList, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxStatusBytes))
		if err == nil {
			err = r.adoptList(signedList)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(writer).Encode(r.getStatus()) // The caller has disconnected.
	})
	server := httpserver.New(httpserver.Config{
		Handler: mux, MaxConnectionCount: maxPeerConnectionCount, Logger: r.Logger,
		TLS: &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}},
	})
	var group sync.WaitGroup
	group.Go(func() {
		if err := server.ServeListener(listener); err != nil {
			r.Logger.Error("the status server failed", "error", err)
		}
	})
	return func() {
		_ = server.Close()
		group.Wait()
	}, nil
}

// peerCaller calls one replica, whose address and key a later list may change.
type peerCaller struct {
	http.Client
	getReplica func() protocol.WitnessReplica
}

func newPeerCaller(config Config, getReplica func() protocol.WitnessReplica) *peerCaller {
	// exchangeStatus checks the server's key, also that of a reused connection. The request holds no secret.
	transport := &http.Transport{DialContext: config.dialAddress, TLSClientConfig: &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}}
	return &peerCaller{http.Client{Transport: transport, Timeout: statusTimeout}, getReplica}
}

func (c *peerCaller) exchangeStatus(ctx context.Context, signedList []byte) (*Status, error) {
	replica := c.getReplica()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+replica.Address+statusPath, bytes.NewReader(signedList))
	if err != nil {
		return nil, err
	}
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.TLS == nil || !replica.TLSKey.Equal(response.TLS.PeerCertificates[0].PublicKey) {
		return nil, errors.New("the server does not have the tls_key of the replica list")
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxStatusBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %.200s", response.Status, bytes.TrimSpace(body))
	}
	status := new(Status)
	return status, errors.Join(err, json.Unmarshal(body, status))
}

// FetchStatuses sends list to each of its replicas, and returns their answers. A replica that gives none is WitnessSilent.
func FetchStatuses(ctx context.Context, list *protocol.WitnessList) []Status {
	statuses := make([]Status, len(list.Replicas))
	var group sync.WaitGroup
	for index, replica := range list.Replicas {
		group.Go(func() {
			caller := newPeerCaller(Config{}, func() protocol.WitnessReplica { return replica })
			defer caller.CloseIdleConnections()
			if status, err := caller.exchangeStatus(ctx, list.Signed); err == nil {
				statuses[index] = *status
			} else {
				statuses[index] = Status{Name: replica.Name, State: protocol.WitnessSilent, Detail: err.Error()}
			}
		})
	}
	group.Wait()
	return statuses
}
