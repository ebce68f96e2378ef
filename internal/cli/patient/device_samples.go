package patient

import (
	"context"
	"fmt"
	"os"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/training/healthfile"
	"github.com/vuong-health-commons/fedfence/internal/training/linkeddevice"
)

func getSamplesDirectory(devicePath string) string {
	return jsonfile.ResolvePath(devicePath) + ".samples"
}

func openSampleStore(patient *client.LinkedPatient, device *identity.Device, devicePath string) (*samples.Store, error) {
	seed := device.DeviceKey.Seed()
	return patient.Patient.OpenSampleStore(samples.Config{Directory: getSamplesDirectory(devicePath), Key: seed[:]})
}

// pruneSampleStore deletes what no mandate needs from the store of an earlier run. After an error, the next run does that.
func pruneSampleStore(exchange *client.Client, device *identity.Device, devicePath string) {
	if _, err := os.Stat(getSamplesDirectory(devicePath)); err != nil {
		return
	}
	if patient, err := device.NewLinkedPatient(exchange); err == nil {
		_, _ = openSampleStore(patient, device, devicePath)
	}
}

// openHealthData returns nil unless dataPath is an export. A device with other data needs no store, so it deletes any.
func openHealthData(ctx context.Context, patient *client.LinkedPatient, device *identity.Device, devicePath, dataPath string, report func(string)) (_ *linkeddevice.HealthData, err error) {
	var isExport bool
	if dataPath != "" {
		if isExport, err = healthfile.IsHealthData(ctx, dataPath); err != nil {
			return nil, fmt.Errorf("read data file: %w", err)
		}
	}
	if !isExport {
		return nil, os.RemoveAll(getSamplesDirectory(devicePath))
	}
	store, err := openSampleStore(patient, device, devicePath)
	if err != nil {
		return nil, err
	}
	return linkeddevice.NewHealthData(ctx, store, dataPath, getSamplesDirectory(devicePath), report), nil
}
