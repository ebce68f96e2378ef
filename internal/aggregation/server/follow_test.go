package server

import (
	"encoding/binary"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

// slowStream answers a Connect streaming call with its messages, one byte each second.
type slowStream []*fedfencev1.FollowResponse

func (s slowStream) RoundTrip(request *http.Request) (*http.Response, error) {
	var data []byte
	for _, message := range s {
		encoded, err := proto.Marshal(message)
		if err != nil {
			return nil, err
		}
		data = append(binary.BigEndian.AppendUint32(append(data, 0), uint32(len(encoded))), encoded...)
	}
	reader, writer := io.Pipe()
	go func() {
		for i := 0; i < len(data) && timeutil.Sleep(request.Context(), time.Second) == nil; i++ {
			_, _ = writer.Write(data[i : i+1])
		}
		_ = writer.Close()
	}()
	return &http.Response{StatusCode: http.StatusOK, ProtoMajor: 2, Header: http.Header{"Content-Type": request.Header["Content-Type"]}, Body: reader}, nil
}

func TestTransferThatProgressesSurvivesAChangeOfTheCurrentReplica(t *testing.T) {
	for name, test := range map[string]struct {
		messages    slowStream
		changeDelay time.Duration
	}{
		"first message of a snapshot":  {slowStream{{SnapshotStart: true}, {Position: new(uint64(2))}}, time.Second},
		"catch-up of several messages": {slowStream{{SnapshotStart: true, Position: new(uint64(1))}, {}, {Position: new(uint64(2))}}, 16 * time.Second},
	} {
		cluster := nodetest.NewCluster(t, 1, 1)
		synctest.Test(t, func(t *testing.T) {
			s := newServer(cluster.Aggregators[0], nil, new(stateFiles))
			s.ledger = newMockLink("", "a", "b")
			s.ledger.replicas[0].rounds = newReplica(&http.Client{Transport: test.messages}, "a").rounds
			time.AfterFunc(test.changeDelay, func() {
				s.ledger.mu.Lock()
				defer s.ledger.mu.Unlock()
				s.ledger.setCurrentLocked(s.ledger.replicas[1])
			})
			require.Error(t, s.followStream(t.Context()))
			require.EqualValues(t, 2, s.view.GetPosition(), name)
		})
	}
}
