package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/operator"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// remoteCLI runs commands in this process against a cluster directory.
type remoteCLI struct {
	t                *testing.T
	clusterDirectory string
	fileDirectory    string
}

func startRemoteCLI(t *testing.T, ledgerCount int) (*remoteCLI, *localcluster.Cluster) {
	started := clustertest.StartCluster(t, localcluster.Options{LedgerCount: ledgerCount, AggregatorCount: 1})
	return &remoteCLI{t, started.Directory, t.TempDir()}, started
}

func (c *remoteCLI) getPath(name string) string { return filepath.Join(c.fileDirectory, name) }

func (c *remoteCLI) executeCommand(input string, arguments ...string) (stdout, stderr string, err error) {
	return c.executeWithInput(strings.NewReader(input), arguments...)
}

func (c *remoteCLI) executeWithInput(input io.Reader, arguments ...string) (stdout, stderr string, err error) {
	var output, errorOutput bytes.Buffer
	root := newRootCommand()
	root.SetArgs(append([]string{"--cluster", c.clusterDirectory, "--timeout=1m"}, arguments...))
	root.SetIn(input)
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	err = root.ExecuteContext(c.t.Context())
	return output.String(), errorOutput.String(), err
}

func (c *remoteCLI) requireSuccess(arguments ...string) string {
	c.t.Helper()
	stdout, _, err := c.executeCommand("", arguments...)
	require.NoError(c.t, err)
	return stdout
}

func (c *remoteCLI) requireFailure(expected string, arguments ...string) {
	c.t.Helper()
	_, _, err := c.executeCommand("", arguments...)
	require.ErrorContains(c.t, err, expected)
}

// decodeRemoteJSON also checks that docs/reference/cli.md names every key of the output.
func decodeRemoteJSON[Record any](c *remoteCLI, arguments ...string) (record Record) {
	c.t.Helper()
	stdout := c.requireSuccess(append(arguments, "--json")...)
	require.NoError(c.t, json.Unmarshal([]byte(stdout), &record))
	requireDocumentedKeys(c.t, stdout, "cli.md")
	return record
}

func requireDocumentedKeys(t *testing.T, stdout string, pageNames ...string) {
	t.Helper()
	pages, err := command.ParseValues(pageNames, func(name string) ([]byte, error) { return os.ReadFile("../../docs/reference/" + name) })
	require.NoError(t, err)
	document := slices.Concat(pages...)
	for _, match := range regexp.MustCompile(`(?m)^ *"(\w+)":`).FindAllStringSubmatch(stdout, -1) {
		require.True(t, bytes.Contains(document, []byte("`"+match[1]+"`")), "key %s is undocumented", match[1])
	}
}

const studyDefinition = `name: dose-response
title: Response to a dose
terms:
  purpose: dose_research
  fields: [dose, response]
  compensation: 10
  currency: USD
  privacy: none
  description: Your device fits a line to your doses and responses.
schedule:
  round_duration: 1s
cohort_size: 10
min_contributors: 1
clip_norm: 1.0
model:
  file: initial.safetensors
`

// writeStudy writes studyDefinition with replacements, and its model of two parameters. It returns the study file's path.
func (c *remoteCLI) writeStudy(replacements ...string) string {
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "line", Shape: []uint64{2}}}, []float32{0, 0}, nil)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(c.getPath("initial.safetensors"), model, 0o600))
	require.NoError(c.t, os.WriteFile(c.getPath("study.yaml"), []byte(strings.NewReplacer(replacements...).Replace(studyDefinition)), 0o600))
	return c.getPath("study.yaml")
}

func TestRemoteCommandsNameAStoppedCluster(t *testing.T) {
	t.Parallel()
	cli := &remoteCLI{t, nodetest.NewCluster(t, 3, 1).Directory, t.TempDir()}
	cli.requireFailure("The cluster is not running", "study", "list", "--timeout=1s")
	cli.requireFailure("expected a positive duration", "study", "list", "--timeout=0")
	cli.requireFailure("fedfence patient grant IDENTITY_FILE STUDY", "patient", "grant", "patient.json")
	stdout, _, err := cli.executeCommand("", "status")
	require.ErrorContains(t, err, "no ledger majority")
	require.Equal(t, 3, strings.Count(stdout, "connection refused"))
}

func TestStatusAndMemberCommands(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 3)
	status := decodeRemoteJSON[operator.StatusRecord](cli, "status")
	require.True(t, status.HasMajority)
	require.Len(t, status.Ledgers, 3)
	require.NotNil(t, status.Aggregators[0].HeartbeatAgeMs)
	require.Len(t, decodeRemoteJSON[[]operator.MemberRecord](cli, "member", "list"), 3)
	cli.requireFailure("permission_denied", "status", "--credential", filepath.Join(started.Directory, "credentials", "researcher.pem"))

	require.NoError(t, started.KillNode("ledger-2"))
	cli.requireFailure("not confirmed", "member", "remove", "ledger-2")
	cli.requireFailure("is not a member", "member", "remove", "ledger-9", "--yes")
	require.Len(t, decodeRemoteJSON[[]operator.MemberRecord](cli, "member", "remove", "ledger-2", "--yes"), 2)
	cli.requireFailure("ADDRESS is required", "member", "add", "ledger-9")
	require.Contains(t, cli.requireSuccess("member", "add", "ledger-2"), "learner")

	require.NoError(t, started.KillNode("ledger-1"))
	stdout, _, err := cli.executeCommand("", "status")
	require.ErrorContains(t, err, "no ledger majority")
	require.Equal(t, 2, strings.Count(stdout, "unreachable"))
	cli.requireFailure("A majority of the ledger replicas must be running", "study", "list", "--timeout=2s")
}
