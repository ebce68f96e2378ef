package testprogram

import (
	"testing"

	"github.com/vuong-health-commons/fedfence/internal/base/cpupriority"
)

// RunAtLowPriority is the TestMain of a package whose simulations occupy every core and have no real deadline.
// go test runs it beside packages with real clusters, whose rounds need a core in time.
func RunAtLowPriority(m *testing.M) {
	_ = cpupriority.LowerPriority() // The results do not depend on it.
	m.Run()
}
