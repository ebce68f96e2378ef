package testprogram

import (
	"os"
	"testing"
)

// SkipIfShort skips a test that takes many seconds.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short omits tests that take many seconds")
	}
}

// SkipUnlessLong skips a long sweep, unless FEDFENCE_LONG_TESTS is set, as in .ci/run.
func SkipUnlessLong(t testing.TB) {
	t.Helper()
	if os.Getenv("FEDFENCE_LONG_TESTS") == "" {
		t.Skip("set FEDFENCE_LONG_TESTS=1 to run this long test")
	}
}

var parallelSlots = make(chan struct{}, 4)

// RunInParallel is t.Parallel for a top-level test that starts servers or occupies a core.
// A package runs at most four such tests at once, because other packages run beside it. The test must have no parallel subtests.
func RunInParallel(t *testing.T) {
	t.Parallel()
	parallelSlots <- struct{}{}
	t.Cleanup(func() { <-parallelSlots })
}
