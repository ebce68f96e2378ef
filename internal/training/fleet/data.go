package fleet

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
)

// RowsPerDevice is the number of rows that a device holds unless a table is too small or too large for that.
const RowsPerDevice = 32

// GenerateBeats returns a Study.ReadTable that gives each device the synthetic
// beats of its own subject. The beats are regenerated on demand, so idle devices hold none.
func GenerateBeats(seed uint64) func(deviceIndex int) *train.Table {
	return func(deviceIndex int) *train.Table { return train.GenerateBeats(seed, deviceIndex, 1, RowsPerDevice) }
}

// PartitionTable returns a Study.ReadTable that gives each of deviceCount
// devices an equal run of consecutive rows. If there are more devices than
// rows, each has one row, which it shares with its neighbors.
func PartitionTable(table *train.Table, deviceCount int) func(deviceIndex int) *train.Table {
	return func(deviceIndex int) *train.Table {
		start, end := deviceIndex*table.CountRows()/deviceCount, (deviceIndex+1)*table.CountRows()/deviceCount
		return table.SliceRows(start, max(end, start+1))
	}
}

// ChooseDeviceCount returns a number of devices for a table of rowCount rows.
// It is enough to publish, and as far as the rows allow, to fill the cohort.
func ChooseDeviceCount(config *fedfencev1.RoundConfig, rowCount int) int {
	cohortSize := int(config.GetCohortSize())
	return max(2*int(config.GetMinContributorCount()), rowCount/RowsPerDevice, min(rowCount, cohortSize+cohortSize/4))
}
