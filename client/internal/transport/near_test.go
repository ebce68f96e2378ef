package transport

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const threeSiteList = "ledger a hanoi:1,ledger b hanoi:2,ledger c saigon:1,ledger d remote:1,ledger e remote:2," +
	"site a hanoi,site b hanoi,site c saigon,site d remote,site e remote"

// siteFixture is a client in hanoi.
type siteFixture struct {
	*Transport
	t            *testing.T
	refusingSite string
	// openCount is the number of connections that were made, and closedCount of those that were closed.
	openCount, closedCount atomic.Int64
}

type countedSocket struct {
	net.Conn
	fixture *siteFixture
}

func (s countedSocket) Close() error {
	s.fixture.closedCount.Add(1)
	return nil
}

func newSiteFixture(t *testing.T, list string) *siteFixture {
	f := &siteFixture{t: t, Transport: new(Transport)}
	f.options = Options{AttemptTimeout: time.Second, Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		site, _, _ := strings.Cut(address, ":")
		if err := timeutil.Sleep(ctx, time.Duration(map[string]int{"hanoi": 1, "saigon": 30, "remote": 200}[site])*time.Millisecond); err != nil {
			return nil, err
		}
		f.openCount.Add(1)
		return countedSocket{fixture: f}, nil
	}}
	f.Directory.current.Store(newTestDirectory(t, list).current.Load())
	return f
}

func (f *siteFixture) listAttemptSites(call Call) (sites []string) {
	call.Observer = func(attempt Attempt) {
		sites = append(sites, f.Directory.current.Load().ledgers.findServer(attempt.Server, 0).Site)
	}
	require.NoError(f.t, f.RetryCall(f.t.Context(), call, nil, func(attempt *AttemptContext) error {
		socket, err := f.dialServer(attempt)
		if err != nil {
			return err
		}
		if _ = socket.Close(); f.refusingSite != "" && attempt.Server.Site == f.refusingSite {
			return connect.NewWireError(connect.CodeUnavailable, errors.New("no majority is reachable"))
		}
		return nil
	}))
	return sites
}

func TestFirstCallFindsTheNearSiteWithOneConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSiteFixture(t, threeSiteList)
		for range 20 {
			startTime := time.Now()
			require.Equal(t, []string{"hanoi"}, f.listAttemptSites(Call{Link: new(Link), IsConsentWrite: true}))
			require.Equal(t, time.Millisecond, time.Since(startTime))
		}
		require.Equal(t, []int64{20, 20}, []int64{f.openCount.Load(), f.closedCount.Load()})
	})
}

func TestCallsLeaveANearSiteThatIsCutOffAndReturnLater(t *testing.T) {
	for _, isConsentWrite := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, call := newSiteFixture(t, threeSiteList), Call{Link: new(Link), IsConsentWrite: isConsentWrite}
			for range 10 {
				f.refusingSite = "hanoi"
				sites := f.listAttemptSites(call)
				require.Equal(t, "hanoi", sites[0])
				require.NotEqual(t, "hanoi", sites[len(sites)-1])
				require.True(t, isConsentWrite || len(sites) == 2, "the second attempt leaves the site: %v", sites)
				require.Equal(t, []string{"saigon"}, f.listAttemptSites(call))
				f.refusingSite = ""
				time.Sleep(avoidedSiteLifetime)
				require.Equal(t, []string{"hanoi"}, f.listAttemptSites(call))
			}
		})
	}
}

func TestServerListCarriesSites(t *testing.T) {
	list, err := protocol.ParseServerList(threeSiteList)
	require.NoError(t, err)
	require.Equal(t, protocol.Server{Name: "c", Address: "saigon:1", Site: "saigon"}, list.Ledgers[2])
	require.Equal(t, threeSiteList, list.EncodeHeader())
}
