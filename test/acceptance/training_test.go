package acceptance

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

// TestDocumentedStudyTrainsOnANewTable runs the first study file and the
// commands of docs/researchers.md, on a table as a spreadsheet saves it.
func TestDocumentedStudyTrainsOnANewTable(t *testing.T) {
	testprogram.RunInParallel(t)
	document, err := os.ReadFile("../../docs/researchers.md")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```yaml\n(.*?)```\n+```sh\n(.*?)```").FindStringSubmatch(string(document))
	require.NotNil(t, blocks)
	commands := strings.Split(strings.TrimSpace(blocks[2]), "\n")
	require.LessOrEqual(t, len(commands), 5)

	table := []byte("\ufeffAge;Body mass;Diagnosis\r\n;;\r\n50;;well\r\n")
	for row := range 200 {
		table = fmt.Appendf(table, "%d;%d,5;%s\r\n", 20+row%60, 60+row%2*30, []string{"well", "ill"}[row%2])
	}
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "patients.csv"), table, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "study.yaml"), []byte(blocks[1]), 0o600))
	// This takes the place of the first two commands, which install fedfence and start it.
	clustertest.StartCluster(t, localcluster.Options{Directory: filepath.Join(directory, "fedfence-cluster")})
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.TestTimeout)
	defer cancel()
	var output []byte
	for _, line := range commands[2:] {
		command := exec.CommandContext(ctx, clustertest.BuildBinary(t), strings.Fields(line)[1:]...)
		command.Dir = directory
		commandOutput, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", line, commandOutput)
		output = append(output, commandOutput...)
	}
	require.Contains(t, string(output), `classification of "Diagnosis" by 2 features, into 2 classes: ["ill" "well"]`)
	require.Contains(t, string(output), "201 rows, with 1 missing values")
	require.Regexp(t, `Version: +[1-9]`, string(output))
}
