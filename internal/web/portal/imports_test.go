package portal

import (
	"path"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/web"
)

func TestModulesHaveNoImportCycle(t *testing.T) {
	contents, err := readFiles(staticFiles, web.SharedFiles)
	require.NoError(t, err)
	importPattern, isChecked := regexp.MustCompile(`(?m)^import .* from '(.+)';$`), map[string]bool{}
	var checkModule func(importers []string, name string)
	checkModule = func(importers []string, name string) {
		require.NotContains(t, importers, name)
		if isChecked[name] {
			return
		}
		for _, match := range importPattern.FindAllSubmatch(contents[name], -1) {
			checkModule(append(slices.Clip(importers), name), path.Join(path.Dir(name), string(match[1])))
		}
		isChecked[name] = true
	}
	checkModule(nil, "main.js")
	require.Contains(t, isChecked, "view-grant.js")
}
