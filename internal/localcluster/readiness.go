package localcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const (
	pollInterval       = 25 * time.Millisecond
	probeTimeout       = 2 * time.Second
	maxProbeReplyBytes = 4 << 10
)

// pollUntil calls probe until it succeeds, ctx ends or a node fails. Failures that
// precede the call do not end it, because the caller may have handled them.
func (c *Cluster) pollUntil(ctx context.Context, probe func() error) error {
	failed := c.failed
	if c.isStarted.Load() && isClosed(failed) {
		failed = nil
	}
	var lastErr error
	for {
		err := probe()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err // A probe that ctx interrupted says nothing about the node.
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), lastErr)
		case <-failed:
			return c.GetError()
		case <-time.After(pollInterval):
		}
	}
}

// WaitUntilReady waits until the named nodes pass their readiness checks in one
// sweep. Without names, it waits for all nodes that are neither down nor paused.
func (c *Cluster) WaitUntilReady(ctx context.Context, names ...string) error {
	var nodes []*supervisor
	for _, name := range names {
		node, err := c.findNode(name)
		if err != nil {
			return err
		}
		nodes = append(nodes, node)
	}
	if len(names) == 0 {
		nodes = c.nodes
	}
	client := &http.Client{Transport: new(http.Transport), Timeout: probeTimeout}
	defer client.CloseIdleConnections()
	return c.pollUntil(ctx, func() error {
		for _, node := range nodes {
			if len(names) == 0 && !node.isResponsive() {
				continue
			}
			if err := node.probeReadiness(ctx, client); err != nil {
				return fmt.Errorf("%s is not ready: %w", node.name, err)
			}
		}
		return nil
	})
}

func (s *supervisor) probeReadiness(ctx context.Context, client *http.Client) error {
	if !s.isResponsive() {
		return errors.New("node is down or paused")
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.metricsAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reason, err := io.ReadAll(io.LimitReader(response.Body, maxProbeReplyBytes))
	isExempt := s.cluster.options.AllowsNonMembers && (bytes.Contains(reason, []byte("waiting to be added")) || bytes.Contains(reason, []byte("is a learner")))
	if err == nil && response.StatusCode != http.StatusOK && !isExempt {
		return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(reason))
	}
	return err
}

// FindLeader waits until a serving replica reports that it leads, and returns its
// name. Of several, it returns the one with the highest term. A leader that has just
// been isolated remains the result until it steps down or another is elected.
func (c *Cluster) FindLeader(ctx context.Context) (string, error) {
	client, err := c.newOperatorClient()
	if err != nil {
		return "", err
	}
	defer client.CloseIdleConnections()
	var leader *fedfencev1.ReplicaStatus
	err = c.pollUntil(ctx, func() error {
		probeErrs := []error{errors.New("no replica reports that it is the leader")}
		for _, node := range c.nodes {
			if node.role != pki.RoleLedger || !node.isResponsive() {
				continue
			}
			reply, err := fedfencev1connect.NewOperatorServiceClient(client, "https://"+node.address).GetReplicaStatus(ctx, &fedfencev1.GetReplicaStatusRequest{})
			probeErrs = append(probeErrs, err)
			if status := reply.GetStatus(); status.GetServing() && status.GetLeader() == node.name && status.GetTerm() >= leader.GetTerm() {
				leader = status
			}
		}
		if leader == nil {
			return errors.Join(probeErrs...)
		}
		return nil
	})
	return leader.GetLeader(), err
}

func (c *Cluster) newOperatorClient() (*http.Client, error) {
	credential, err := c.LoadCredential(pki.RoleOperator)
	if err != nil {
		return nil, err
	}
	roots, err := c.Description.NewCertPool()
	if err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: pki.RoleLedger.GetServerName(), Certificates: []tls.Certificate{credential}}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config}, Timeout: probeTimeout}, nil
}
