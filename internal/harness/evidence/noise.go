package evidence

import (
	"bytes"
	"fmt"
	"os"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// RecordNoiseSeeds records the seeds in the files that the aggregators of a benchmark cluster write.
func RecordNoiseSeeds(recorder *history.Recorder, paths []string) error {
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return fmt.Errorf("read noise seeds: %w", err)
		}
		seeds, err := privacy.ReadSeedRecords(bytes.NewReader(data))
		if err != nil {
			return fmt.Errorf("read noise seeds in %s: %w", path, err)
		}
		for _, seed := range seeds {
			recorder.RecordEvent(&history.NoiseSeed{Study: seed.Study, Round: seed.Round, Seed: seed.Seed})
		}
	}
	return nil
}
