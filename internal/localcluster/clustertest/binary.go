package clustertest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

// BuildBinary is BuildSharedBinary for a test. With -short, it skips the test.
func BuildBinary(t testing.TB) string {
	t.Helper()
	if _, isTest := t.(*testing.T); isTest && testing.Short() {
		t.Skip("-short starts no fedfence process")
	}
	path, err := BuildSharedBinary()
	require.NoError(t, err)
	return path
}

// BuildSharedBinary returns the path of the fedfence binary, which all packages of one
// go test command share. If the test has the race detector, so does the binary.
var BuildSharedBinary = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("locate module root: %w", err)
	}
	root := strings.TrimSpace(string(output))
	if err := registerSourceFiles(root); err != nil {
		return "", err
	}
	path, err := getBinaryPath()
	if err != nil {
		return "", err
	}
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	// go build leaves a binary that is up to date unchanged.
	arguments := []string{"build", "-C", root, "-buildvcs=false", "-o", path}
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		arguments = append(arguments, "-race")
	}
	if output, err := exec.Command("go", append(arguments, "./cmd/fedfence")...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build fedfence: %w\n%s", err, output)
	}
	return path, nil
})

// getBinaryPath returns a path in the work directory that go test deletes, which has
// a subdirectory per package. A test binary of go test -c gets a path beside itself.
func getBinaryPath() (string, error) {
	testBinary, err := os.Executable()
	if workDirectory := filepath.Dir(filepath.Dir(testBinary)); strings.HasPrefix(filepath.Base(workDirectory), "go-build") {
		return filepath.Join(workDirectory, "fedfence"), err
	}
	return testBinary + ".fedfence", err
}

// registerSourceFiles lists the module's directories. go test records that, and
// then does not reuse a cached result after a change to the binary's source.
func registerSourceFiles(root string) error {
	for _, directory := range []string{"api", "client", "cmd", "internal", "model", "protocol"} {
		if err := filepath.WalkDir(filepath.Join(root, directory), func(string, fs.DirEntry, error) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}
