package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// executeRootCommand runs a command line in this process and returns its standard output.
func executeRootCommand(t *testing.T, arguments ...string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestVersionPrintsTheToolchain(t *testing.T) {
	output, err := executeRootCommand(t, "version", "--json")
	require.NoError(t, err)
	var build buildDescription
	require.NoError(t, json.Unmarshal([]byte(output), &build))
	require.Equal(t, runtime.Version(), build.GoVersion)
	require.NotEmpty(t, build.Version)

	output, err = executeRootCommand(t, "--version")
	require.NoError(t, err)
	require.Contains(t, output, build.Version)
}

func TestUsageErrorsNameTheCause(t *testing.T) {
	existing, foreign := nodetest.NewCluster(t, 1, 1).Directory, nodetest.NewCluster(t, 1, 1).Directory
	emptyObject := filepath.Join(t.TempDir(), "device.json")
	require.NoError(t, os.WriteFile(emptyObject, []byte("{}"), 0o600))
	require.NoError(t, os.Remove(provision.GetCredentialPath(existing, pki.RoleAuditor)))
	t.Setenv(command.ClusterVariable, filepath.Join(t.TempDir(), "from-environment"))
	for expected, arguments := range map[string][]string{
		`unknown command "stat"`:                       {"stat"},
		`unknown command "make" for "fedfence study"`:  {"study", "make"},
		"Run 'fedfence version --help'":                {"version", "--verbose"},
		`--log-level is "loud"`:                        {"version", "--log-level", "loud"},
		`--log-format is "xml"`:                        {"version", "--log-format", "xml"},
		"from-environment/cluster.json does not exist": {"status"},
		"expected the directory that contains":         {"status", "--cluster", provision.GetClusterPath(existing)},
		"expected 'fedfence fleet --study NAME":        {"fleet", "rare-arrhythmia"},
		"expected a directory such as":                 {"ledger", "--node", existing},
		"your own credential with --credential":        {"access-log", "--cluster", existing},
		"is not an identity file":                      {"patient", "audit", emptyObject, "--cluster", existing},
		"already has 1 ledgers and 1 aggregators":      {"up", "--cluster", existing, "--ledgers", "3"},
		"was not issued by cluster":                    {"status", "--cluster", existing, "--credential", provision.GetCredentialPath(foreign, pki.RoleOperator)},
	} {
		_, err := executeRootCommand(t, arguments...)
		require.ErrorContains(t, err, expected)
	}
}

func TestQuotedArgumentIsOneShellWord(t *testing.T) {
	for _, argument := range []string{"plain/path-1", "", "two words", "Lan's $HOME *"} {
		output, err := exec.Command("sh", "-c", "printf '[%s]' "+command.QuoteArgument(argument)).Output()
		require.NoError(t, err)
		require.Equal(t, "["+argument+"]", string(output))
	}
}
