package acceptance

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestImportsFollowThePackageTable(t *testing.T) {
	const modulePrefix = "github.com/vuong-health-commons/fedfence/"
	document, err := os.ReadFile("../../docs/architecture.md")
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(document), "\n## Packages\n")
	var directories []string
	for _, match := range regexp.MustCompile("(?m)^\\| `(.*?)` \\|").FindAllStringSubmatch(table, -1) {
		directories = append(directories, strings.Split(match[1], "`, `")...)
	}
	for _, directory := range directories {
		assert.DirExists(t, "../../"+directory)
	}
	findIndex := func(importPath string) int {
		return slices.IndexFunc(directories, func(directory string) bool { return strings.HasPrefix(importPath+"/", modulePrefix+directory+"/") })
	}

	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, modulePrefix+"...").Output()
	require.NoError(t, err)
	require.NotEmpty(t, output)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		importer := paths[0]
		assert.GreaterOrEqual(t, findIndex(importer), 0, "the table lacks %s", importer)
		if strings.HasSuffix(importer, "test") {
			continue // Fixtures, such as nodetest, assemble the packages above their own.
		}
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, modulePrefix) {
				assert.GreaterOrEqual(t, findIndex(imported), findIndex(importer), "%s imports %s", importer, imported)
			}
		}
	}
}
