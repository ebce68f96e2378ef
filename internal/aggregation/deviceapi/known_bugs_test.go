package deviceapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An upload that makes progress is evicted only if its study exceeds its share, and a waiter of the same study never causes that.
func TestKnownBugSlowUploadsKeepTheirMemoryWhileTheirOwnStudyWaits(t *testing.T) {
	var usage studyUsage
	usage.addUsage(1, 1<<30, 0)
	usage.addUsage(1, 0, 1)
	require.False(t, usage.exceedsShare(1), "if the slow uploads are now evicted, update slow-uploads-of-several-mandates.md")
	usage.addUsage(2, 0, 1)
	require.True(t, usage.exceedsShare(1))
}
