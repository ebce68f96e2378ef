package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

func TestServerCommandPathsExist(t *testing.T) {
	for _, path := range serverCommandPaths {
		cmd, _, err := newRootCommand().Find(strings.Fields(path)[1:])
		require.NoError(t, err)
		require.Equal(t, path, cmd.CommandPath())
	}
}

func openFaultyPipe(t *testing.T, isClosed bool) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	if isClosed {
		require.NoError(t, reader.Close())
		return writer
	}
	raw, err := writer.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		for err == nil {
			_, err = syscall.Write(int(descriptor), []byte{0})
		}
	}))
	require.ErrorIs(t, err, syscall.EAGAIN)
	return writer
}

// The portal logs its address before it serves.
func TestServerServesAndStopsWithAFullOrClosedLogPipe(t *testing.T) {
	directory := nodetest.NewCluster(t, 1, 1).Directory
	for _, isClosed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed=", isClosed), func(t *testing.T) {
			address := clustertest.ReserveAddresses(t, 1)[0]
			portal := clustertest.NewCommand(t, directory, "portal", "--listen", address)
			portal.Env, portal.Stderr = append(portal.Env, "XDG_CACHE_HOME="+t.TempDir()), openFaultyPipe(t, isClosed)
			require.NoError(t, localcluster.StartChild(portal))
			browser := &http.Client{Timeout: 10 * time.Second}
			require.Eventually(t, func() bool {
				response, err := browser.Get("http://" + address + "/config.json")
				return err == nil && response.Body.Close() == nil
			}, time.Minute, clustertest.PollInterval)
			require.NoError(t, portal.Process.Signal(syscall.SIGTERM))
			require.NoError(t, portal.Wait())
		})
	}
}

func TestFailedServerExitsAndPrintsItsCauseIfThePipeWorks(t *testing.T) {
	missingPath := filepath.Join(t.TempDir(), "missing")
	var output bytes.Buffer
	for _, stderr := range []io.Writer{&output, openFaultyPipe(t, false), openFaultyPipe(t, true)} {
		replica := clustertest.NewCommand(t, missingPath, "ledger", "--node", missingPath)
		replica.Stderr = stderr
		require.ErrorAs(t, replica.Run(), new(*exec.ExitError))
		require.Equal(t, 1, replica.ProcessState.ExitCode())
	}
	require.Contains(t, output.String(), "fedfence: read node settings")
}
