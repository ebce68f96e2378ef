package simulation

import (
	"crypto/sha256"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

func (*process) DrawNoiseSeed(study *fedfencev1.Study) (privacy.Seed, error) {
	return sha256.Sum256(fmt.Append(nil, study.GetId(), study.GetLastRound().GetNumber())), nil
}
