package generator

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// downloadVerifier checks the models that one study's devices download. Seeded
// updates do not depend on the model, so no invariant would show an incorrect one.
type downloadVerifier struct {
	mutex sync.Mutex
	// model is the first valid download of the version with parentHash.
	model      []byte
	parentHash protocol.Hash
}

// verifyDownload validates the first download of a version, and compares later ones with it.
func (v *downloadVerifier) verifyDownload(model []byte, parentHash protocol.Hash, parameterCount int) error {
	expected, err := v.loadFirstDownload(model, parentHash, parameterCount)
	if err == nil && !bytes.Equal(model, expected) {
		return fmt.Errorf("download differs from an earlier one of the version with hash %x", parentHash[:])
	}
	return err
}

func (v *downloadVerifier) loadFirstDownload(model []byte, parentHash protocol.Hash, parameterCount int) ([]byte, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.model == nil || v.parentHash != parentHash {
		if err := validateDownload(model, parentHash, parameterCount); err != nil {
			return nil, err
		}
		v.model, v.parentHash = bytes.Clone(model), parentHash
	}
	return v.model, nil
}

// validateDownload checks only the structure of a large model, whose download is rounded and so has another hash.
func validateDownload(file []byte, parentHash protocol.Hash, parameterCount int) error {
	if parameterCount < tensor.MinLargeParameterCount {
		if hash := sha256.Sum256(file); hash != parentHash {
			return fmt.Errorf("download has hash %x, expected %x", hash, parentHash[:])
		}
		return nil
	}
	model, err := tensor.ParseModel(tensor.DecodeDownload(file))
	if err == nil && len(model.Parameters) != parameterCount {
		return fmt.Errorf("download has %d parameters, expected %d", len(model.Parameters), parameterCount)
	}
	return err
}
