package audit

import (
	"testing"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

func TestMain(m *testing.M) { testprogram.RunAtLowPriority(m) }
