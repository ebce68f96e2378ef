package diagnosis

import (
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// checkDevices follows checkPatients.
func (d *diagnostics) checkDevices(counts []*fedfencev1.DeviceCount) {
	lacksDevices := slices.ContainsFunc(*d, func(diagnostic *fedfencev1.Diagnostic) bool { return diagnostic.GetCode() == "too_few_devices" })
	for _, count := range counts {
		amount := fmt.Sprint("up to ", count.GetValue())
		switch state := count.GetState(); {
		case state == fedfencev1.DeviceState_DEVICE_STATE_UNSPECIFIED && lacksDevices:
			d.addWarning("never_connected", "Patients whose device has not reported since they signed: %s. They must pair it and open its app.", amount)
		case state == fedfencev1.DeviceState_DEVICE_STATE_NOT_ELIGIBLE:
			d.addWarning("not_eligible", "Patients whose records do not meet the criteria: %s.", amount)
		case count.GetColumn() != "":
			d.addWarning("data_missing", "Patients whose device lacks the column %q: %s. Compare that name with the one in the app or the data file.", count.GetColumn(), amount)
		case state == fedfencev1.DeviceState_DEVICE_STATE_DATA_MISSING:
			d.addWarning("data_missing", "Patients whose device has no record for the study: %s.", amount)
		case state == fedfencev1.DeviceState_DEVICE_STATE_DATA_UNAVAILABLE:
			d.addWarning("data_unavailable", "Patients whose device cannot read its records: %s. It may be locked, lack a permission, or have a damaged file.", amount)
		case state == fedfencev1.DeviceState_DEVICE_STATE_APP_TOO_OLD:
			d.addWarning("app_too_old", "Patients whose app cannot run the study: %s. It lacks the study's code, or the model exceeds its limits.", amount)
		}
	}
}
