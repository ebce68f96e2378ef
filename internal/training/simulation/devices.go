package simulation

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Devices compute the uploads of a simulation.
type Devices interface {
	// ListEligibleIndexes returns the devices that have records for the study. The others never check in.
	ListEligibleIndexes() []uint32
	// ComputeUploads returns one Upload for each of the assignment's DeviceIndexes.
	ComputeUploads(context.Context, *Assignment) ([]Upload, error)
}

// Assignment is a round's task for some devices.
type Assignment struct {
	StudyID       uint32
	Task          *protocol.Task
	Terms         *protocol.Terms
	Seed          uint64
	DurationMs    uint32
	DeviceIndexes []uint32
}

// Upload is a device's result. It has no Payload if the device uploads nothing.
type Upload struct {
	Payload       []byte `json:"payload"`
	ScaleExponent uint8  `json:"scale_exponent"`
	Weight        uint32 `json:"weight"`
	// Failure is the error of the device's computation, or empty.
	Failure string `json:"failure"`
}

// TableDevices are the devices of a built-in model. They answer every round that those of a fleet answer. Concurrent simulations may share them.
type TableDevices []tableDevice

type tableDevice struct {
	table *train.Table
	cache train.ExampleCache
}

// NewTableDevices calls readTable once for each device, for its eligible rows.
func NewTableDevices(deviceCount int, readTable func(deviceIndex int) *train.Table) TableDevices {
	devices := make(TableDevices, deviceCount)
	for index := range devices {
		devices[index].table = readTable(index)
	}
	return devices
}

// ListEligibleIndexes implements Devices.
func (d TableDevices) ListEligibleIndexes() (indexes []uint32) {
	for index := range d {
		if d[index].table.CountRows() > 0 {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

// ComputeUploads implements Devices, on all cores.
func (d TableDevices) ComputeUploads(ctx context.Context, assignment *Assignment) ([]Upload, error) {
	// Several chunks for each worker even out the devices' row counts.
	const chunksPerWorker = 16
	round, err := client.NewOfflineRound[struct{}](assignment.StudyID, assignment.Task, assignment.Terms)
	if err != nil {
		return nil, err
	}
	network, err := train.CompileTask(round.GetTask())
	if err != nil {
		return nil, err
	}
	uploads, workerCount := make([]Upload, len(assignment.DeviceIndexes)), runtime.GOMAXPROCS(0)
	chunkLength := 1 + len(uploads)/(chunksPerWorker*workerCount)
	var workers sync.WaitGroup
	var takenCount atomic.Int64
	for range workerCount {
		workers.Go(func() {
			var participant client.Participant[struct{}]
			var index uint32
			device := train.Device{Network: network, ReadTable: func(*train.Spec, *train.Task) (*train.Table, error) { return d[index].table, nil }}
			for end := 0; end < len(uploads) && ctx.Err() == nil; {
				end = int(takenCount.Add(int64(chunkLength)))
				for i := end - chunkLength; i < min(end, len(uploads)); i++ {
					index = assignment.DeviceIndexes[i]
					device.Cache = &d[index].cache
					fleet.SeedDevice(&participant, device, assignment.Seed, int(index))
					uploads[i] = convertUpload(round.ComputeUpload(ctx, &participant))
				}
			}
		})
	}
	workers.Wait()
	return uploads, ctx.Err()
}

func convertUpload(upload *protocol.Upload, err error) (converted Upload) {
	if upload != nil {
		converted = Upload{Payload: upload.Payload, ScaleExponent: upload.ScaleExponent, Weight: upload.Weight}
	}
	if err != nil && !errors.Is(err, client.ErrNoExamples) {
		converted.Failure = err.Error()
	}
	return converted
}
