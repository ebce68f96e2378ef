package generator

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"sync"

	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// downloadVerifier checks the models that one study's devices download. Seeded
// updates do not depend on the model, so no invariant would show an incorrect one.
type downloadVerifier struct {
	mutex sync.Mutex
	// models has, by size, the first valid download of the version with parentHash. In a rolling upgrade, a version has two encodings.
	models        map[int][]byte
	parentHash    protocol.Hash
	parentVersion uint64
}

// verifyDownload validates the first download of a version, and compares later ones with it.
func (v *downloadVerifier) verifyDownload(task *protocol.Task, parameterCount int) error {
	expected, err := v.loadFirstDownload(task, parameterCount)
	if err == nil && !bytes.Equal(task.Model, expected) {
		return fmt.Errorf("download differs from an earlier one of the version with hash %x", task.ParentModelHash[:])
	}
	return err
}

func (v *downloadVerifier) loadFirstDownload(task *protocol.Task, parameterCount int) ([]byte, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	model, parentHash := task.Model, task.ParentModelHash
	if v.models == nil || v.parentHash != parentHash {
		v.models, v.parentHash, v.parentVersion = make(map[int][]byte), parentHash, task.ParentVersion
	}
	if v.models[len(model)] == nil {
		if err := validateDownload(model, parentHash, parameterCount); err != nil {
			return nil, err
		}
		v.models[len(model)] = bytes.Clone(model)
	}
	return v.models[len(model)], nil
}

// compareLatestDownloads checks the values of one version's downloads, which no hash covers if they are rounded.
func (v *downloadVerifier) compareLatestDownloads(fetchVersion func(number uint64) ([]byte, error)) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.parentVersion == 0 {
		return nil
	}
	version, versionErr := fetchVersion(v.parentVersion)
	previous, previousErr := fetchVersion(v.parentVersion - 1)
	if err := cmp.Or(versionErr, previousErr); err != nil {
		return err
	}
	for _, download := range v.models {
		// Rounding to 8 bits changes a tensor by about 1% of its norm.
		const maxRelativeDistance = 0.1
		if distance := computeRelativeDistance(download, version); !(distance <= min(maxRelativeDistance, computeRelativeDistance(download, previous))) {
			return fmt.Errorf("download of version %d differs from it by %.3g of its norm: that exceeds %v, or its distance from the previous version",
				v.parentVersion, distance, maxRelativeDistance)
		}
	}
	return nil
}

// computeRelativeDistance divides the L2 distance by the download's norm. It returns NaN for an invalid file.
func computeRelativeDistance(download, version []byte) float64 {
	rounded, downloadErr := tensor.ParseModel(tensor.DecodeDownload(download))
	exact, versionErr := tensor.ParseModel(tensor.RemoveOptimizerState(version))
	if downloadErr != nil || versionErr != nil || len(rounded.Parameters) != len(exact.Parameters) {
		return math.NaN()
	}
	var distance, norm float64
	for i, value := range rounded.Parameters {
		distance, norm = math.Hypot(distance, float64(value-exact.Parameters[i])), math.Hypot(norm, float64(value))
	}
	return distance / norm
}

// validateDownload checks only the structure of a rounded download, which has another hash than its version.
func validateDownload(file []byte, parentHash protocol.Hash, parameterCount int) error {
	decoded := tensor.DecodeDownload(file)
	if hash := sha256.Sum256(file); len(decoded) == len(file) && hash != parentHash {
		return fmt.Errorf("download has hash %x, expected %x", hash, parentHash[:])
	}
	model, err := tensor.ParseModel(decoded)
	if err == nil && len(model.Parameters) != parameterCount {
		return fmt.Errorf("download has %d parameters, expected %d", len(model.Parameters), parameterCount)
	}
	return err
}
