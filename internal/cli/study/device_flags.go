package study

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// deviceFlags describe the devices of `fleet` and of `study simulate`.
type deviceFlags struct {
	dataPath, testDataPath, subjectColumn string
	deviceCount                           int
	dropoutFraction                       float64
}

// addFlags leaves --data to the command.
func (f *deviceFlags) addFlags(cmd *cobra.Command) {
	set := cmd.Flags()
	set.StringVar(&f.testDataPath, "test-data", "", "CSV `file` on which each version is scored")
	set.StringVar(&f.subjectColumn, "subject", "", "`column` of --data that identifies the patient: each of its values gets one device")
	set.IntVar(&f.deviceCount, "devices", 0, "number of devices (default: enough for the cohort and the data)")
	set.Float64Var(&f.dropoutFraction, "dropout", 0, "`fraction` of selected devices that never upload")
}

func (f *deviceFlags) validateDevices() error {
	switch {
	case f.subjectColumn != "" && (f.dataPath == "" || f.deviceCount != 0):
		return errors.New("--subject requires --data, and excludes --devices")
	case f.deviceCount < 0 || f.deviceCount > maxFleetSize:
		return fmt.Errorf("--devices is %d, expected 1 to %d", f.deviceCount, maxFleetSize)
	}
	return validateFraction("dropout", f.dropoutFraction)
}

func validateFraction(flagName string, value float64) error {
	if !(value >= 0 && value < 1) {
		return fmt.Errorf("--%s is %v, expected at least 0 and less than 1", flagName, value)
	}
	return nil
}

// loadTables returns the eligible rows of --data and those of each device. It sets the number of devices if that is unset.
func (f *deviceFlags) loadTables(
	output io.Writer, spec *train.Spec, config *fedfencev1.RoundConfig, criteria []protocol.Criterion,
) (*train.Table, func(deviceIndex int) *train.Table, error) {
	if f.subjectColumn != "" {
		return f.loadSubjects(output, spec, criteria)
	}
	table, err := spec.LoadFile(f.dataPath, criteria...)
	if err != nil {
		return nil, nil, err
	}
	printTableCounts(output, table, criteria)
	f.deviceCount = cmp.Or(f.deviceCount, fleet.ChooseDeviceCount(config, table.CountRows()))
	if f.deviceCount > table.CountRows() {
		fmt.Fprintf(output, "The %d devices share these rows, so statistics and evaluation count some more than once.\n", f.deviceCount)
	}
	return table, fleet.PartitionTable(table, f.deviceCount), nil
}

func (f *deviceFlags) loadSubjects(output io.Writer, spec *train.Spec, criteria []protocol.Criterion) (*train.Table, func(deviceIndex int) *train.Table, error) {
	table, subjects, err := spec.LoadSubjects(f.dataPath, f.subjectColumn, criteria...)
	if err != nil {
		return nil, nil, err
	}
	if f.deviceCount = len(subjects); f.deviceCount > maxFleetSize {
		return nil, nil, fmt.Errorf("column %q has %d subjects, above the limit of %d", f.subjectColumn, f.deviceCount, maxFleetSize)
	}
	printTableCounts(output, table, criteria)
	eligible := slices.DeleteFunc(slices.Clone(subjects), func(rows *train.Table) bool { return rows.CountRows() == 0 })
	fmt.Fprintf(output, "Subjects: %d, of which %d have such rows. The others never check in.\n", len(subjects), len(eligible))
	return table, func(deviceIndex int) *train.Table { return subjects[deviceIndex] }, nil
}

func printTableCounts(output io.Writer, table *train.Table, criteria []protocol.Criterion) {
	noun := "rows"
	if len(criteria) > 0 {
		noun = "eligible rows"
	}
	fmt.Fprintf(output, "Data: %d %s, with %d missing values. %d rows without a label are left out.\n",
		table.CountRows(), noun, table.MissingValueCount, table.UnlabeledRowCount)
	if exclusions := table.Exclusions; exclusions.InvalidRowCount > 0 {
		fmt.Fprintf(output, "The criteria exclude %d rows. In %d of them, such as line %d, a criterion's cell is missing, undeclared or implausible.\n",
			exclusions.RowCount, exclusions.InvalidRowCount, exclusions.FirstInvalidLine)
	} else if len(criteria) > 0 {
		fmt.Fprintf(output, "The criteria exclude %d rows.\n", exclusions.RowCount)
	}
	if table.ImplausibleValueCount > 0 {
		fmt.Fprintf(output, "%d of the missing values are numbers outside the ranges that the terms declare.\n", table.ImplausibleValueCount)
	}
}
