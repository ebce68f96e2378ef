package modelstore

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
)

// derivationRetentionMs is how long a round's derivations stay after none can be published. A retry
// extends them instead of sending the sum again, which would not fit within a hold.
const derivationRetentionMs = 60_000

// openCandidates holds what this process has staged for open rounds. A Publish counts no earlier process as a holder.
type openCandidates struct {
	// mutex is held from the decision to delete a file until its deletion, so a later registration writes it again.
	mutex  sync.Mutex
	rounds map[roundKey]*roundCandidates
}

type roundKey struct {
	studyID uint32
	round   uint64
}

type roundCandidates struct {
	// manifests maps a path to each manifest with which it was staged. Several may give the same model.
	manifests map[string][][]byte
	// derivationExpiryMs is renewed by each staging, and while a derivation can be published.
	derivationExpiryMs int64
}

// registerCandidate must precede the write of path, and any check of the files that it depends on.
func (s *Store) registerCandidate(key roundKey, path string, manifest []byte) {
	s.candidates.mutex.Lock()
	defer s.candidates.mutex.Unlock()
	if s.candidates.rounds[key] == nil {
		s.candidates.rounds[key] = &roundCandidates{manifests: make(map[string][][]byte)}
	}
	round := s.candidates.rounds[key]
	round.manifests[path], round.derivationExpiryMs = append(round.manifests[path], manifest), 0
}

// ManifestCheck reports whether the round is open, and no later entry can publish manifest in it.
type ManifestCheck func(studyID uint32, round uint64, manifest []byte) bool

// DeleteObsoleteCandidates deletes the candidates of open rounds for all of whose manifests isObsolete is true.
// timeMs is ledger time. DeleteEndedCandidates finds a file that a power loss brings back.
func (s *Store) DeleteObsoleteCandidates(timeMs int64, isObsolete ManifestCheck) (err error) {
	s.candidates.mutex.Lock()
	defer s.candidates.mutex.Unlock()
	maps.DeleteFunc(s.candidates.rounds, func(key roundKey, _ *roundCandidates) bool {
		return key.round <= getLastEndedRound(s.findStudy(key.studyID))
	})
	for key, round := range s.candidates.rounds {
		for _, path := range round.listObsoletePaths(timeMs, func(manifest []byte) bool { return !isObsolete(key.studyID, key.round, manifest) }) {
			// The registration stays, because the write of path may not have ended.
			err = errors.Join(err, s.removeFile(s.config.FS.PathDir(path), s.config.FS.PathBase(path)))
		}
	}
	return err
}

func (r *roundCandidates) listObsoletePaths(timeMs int64, isPublishable func(manifest []byte) bool) (paths []string) {
	isDerivation := func(path string) bool { return strings.HasSuffix(path, derivationSuffix) }
	for path, manifests := range r.manifests {
		if !slices.ContainsFunc(manifests, isPublishable) {
			paths = append(paths, path)
		} else if isDerivation(path) {
			r.derivationExpiryMs = 0
		}
	}
	if r.derivationExpiryMs == 0 {
		r.derivationExpiryMs = timeMs + derivationRetentionMs
	}
	if timeMs < r.derivationExpiryMs {
		return slices.DeleteFunc(paths, isDerivation)
	}
	return paths
}
