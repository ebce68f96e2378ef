package modelstore

// These functions read the directory of a stopped replica, and write nothing.

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// ListRoundModels returns the round and the model hash of each file and derivation from firstRound through lastRound.
func ListRoundModels(fileSystem vfs.FS, directory string, studyID uint32, firstRound, lastRound uint64) (models []*fedfencev1.Version, err error) {
	layout := Store{config: Config{FS: fileSystem, Directory: directory}}
	for shard := firstRound / roundsPerDirectory; shard <= lastRound/roundsPerDirectory; shard++ {
		names, listErr := listFiles(fileSystem, layout.getRoundDirectory(studyID, shard*roundsPerDirectory))
		err = errors.Join(err, listErr)
		for _, name := range names {
			if round, isValid := parseRound(name); isValid && firstRound <= round && round <= lastRound && parseHash(name) != nil {
				models = append(models, &fedfencev1.Version{StudyId: studyID, Round: round, ModelHash: parseHash(name)})
			}
		}
	}
	return models, err
}

// ListInitialModels returns the model hash of each candidate for a version 0.
func ListInitialModels(fileSystem vfs.FS, directory string) (models []*fedfencev1.Version, err error) {
	layout := Store{config: Config{FS: fileSystem, Directory: directory}}
	names, err := listFiles(fileSystem, layout.getInitialDirectory())
	for _, name := range names {
		if hash := parseHash(name); hash != nil {
			models = append(models, &fedfencev1.Version{ModelHash: hash})
		}
	}
	return models, err
}

// parseHash returns the model hash in the name of a model or a derivation, or nil.
func parseHash(name string) []byte {
	_, suffix, _ := strings.Cut(name, "-")
	encoded, _, _ := strings.Cut(suffix, "-")
	if hash, err := hex.DecodeString(encoded); err == nil && len(hash) == sha256.Size {
		return hash
	}
	return nil
}
