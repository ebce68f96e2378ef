package server

import (
	"errors"
	"os"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

// DrawNoiseSeed lets a seed leave the memory only if the ledger is marked as a benchmark cluster.
func (e *environment) DrawNoiseSeed(study *fedfencev1.Study) (privacy.Seed, error) {
	record := privacy.SeedRecord{Study: study.GetId(), Round: study.GetLastRound().GetNumber(), Seed: privacy.NewSeed()}
	if !study.GetBenchmarkCluster() {
		return record.Seed, nil
	}
	file, err := durable.OpenFile(e.config.NoiseSeedPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return record.Seed, err
	}
	_, err = file.WriteString(record.FormatLine())
	return record.Seed, errors.Join(err, file.Close())
}
