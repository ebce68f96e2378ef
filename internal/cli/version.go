package cli

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

// buildDescription identifies this binary. The Go toolchain derives Version from
// the module version or the Git tag and commit.
type buildDescription struct {
	Version   string `json:"version"`
	Commit    string `json:"commit,omitempty"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func describeBuild() buildDescription {
	build := buildDescription{Version: "(devel)", GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if information, ok := debug.ReadBuildInfo(); ok {
		build.Version = cmp.Or(information.Main.Version, build.Version)
		for _, setting := range information.Settings {
			if setting.Key == "vcs.revision" {
				build.Commit = setting.Value
			}
		}
	}
	return build
}

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			build := describeBuild()
			return command.PrintResult(cmd, build, func(writer io.Writer) {
				fmt.Fprintln(writer, "fedfence", build.Version, build.GoVersion, build.Platform)
			})
		},
	}
	command.AddJSONFlag(cmd)
	return cmd
}
