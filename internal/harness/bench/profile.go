package bench

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

const profileTransferTimeout = 30 * time.Second

// takeProfiles writes NAME.pprof for each server. A fault that kills a server
// loses its profile, which is no reason to fail the run.
func takeProfiles(ctx context.Context, servers *localcluster.Cluster, phase history.TimedPhase, directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("create profile directory: %w", err)
	}
	if err := history.WaitUntil(ctx, phase.Start); err != nil {
		return err
	}
	var group sync.WaitGroup
	for _, name := range servers.ListNodes("") {
		group.Go(func() {
			err := downloadProfile(ctx, servers.GetMetricsAddress(name), phase.End.Sub(phase.Start), filepath.Join(directory, name+".pprof"))
			if err != nil {
				slog.Warn("CPU profile is missing", "server", name, "error", err)
			}
		})
	}
	group.Wait()
	return nil
}

func downloadProfile(ctx context.Context, metricsAddress string, duration time.Duration, path string) error {
	ctx, cancel := context.WithTimeout(ctx, duration+profileTransferTimeout)
	defer cancel()
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", metricsAddress, max(1, duration/time.Second))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	// Without keep-alives, a request that a crash interrupts is not sent again.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("profile request has status %s", response.Status)
	}
	return durable.WriteStream(path, 0o644, func(file io.Writer) error {
		_, err := io.Copy(file, response.Body)
		return err
	})
}
