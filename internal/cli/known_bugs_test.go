package cli

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestKnownBugServerThatPanicsDoesNotExitWhileItsLogPipeIsFull(t *testing.T) {
	const childVariable = "FEDFENCE_TEST_PANICS"
	if os.Getenv(childVariable) != "" {
		root := &cobra.Command{Use: "fedfence"}
		root.AddCommand(&cobra.Command{Use: "ledger"})
		configureOutput(root, []string{"ledger"})
		fmt.Println("panicking")
		go panic("test")
		select {}
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), openFaultyPipe(t, false)
	stdout, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "panicking\n", line)

	timer := time.AfterFunc(time.Second, func() { _ = child.Process.Kill() })
	defer timer.Stop()
	require.EqualError(t, child.Wait(), "signal: killed", "if the process now exits by itself, update blocked-log-pipe-stops-study.md")
}
