package modelstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// derivationRetentionMs is how long a round's derivations stay after none can be published. A retry
// extends them instead of sending the sum again, which would not fit within a hold.
const derivationRetentionMs = 60_000

// openCandidates holds the files of open rounds. Those of an earlier process have no manifest, because no Publish counts it as a holder.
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
func (s *Store) registerCandidate(key roundKey, path string, manifests ...[]byte) {
	s.candidates.mutex.Lock()
	defer s.candidates.mutex.Unlock()
	if s.candidates.rounds[key] == nil {
		s.candidates.rounds[key] = &roundCandidates{manifests: make(map[string][][]byte)}
	}
	round := s.candidates.rounds[key]
	round.manifests[path], round.derivationExpiryMs = append(round.manifests[path], manifests...), 0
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

// RegisterInheritedCandidates makes the candidates that an earlier process staged for open rounds obsolete, unless they are staged again.
// Call it only after the ledger has applied this replica's current incarnation: from that entry on, no Publish can count an earlier one as a holder.
func (s *Store) RegisterInheritedCandidates() error {
	for _, study := range s.config.Ledger.ListStudies() {
		key := roundKey{study.GetId(), study.GetLastRound().GetNumber()}
		if checkRoundIsOpen(study, key.round) != nil {
			continue
		}
		directory := s.getRoundDirectory(key.studyID, key.round)
		names, err := listFiles(s.config.FS, directory)
		if err != nil {
			return fmt.Errorf("list candidates of study %d, round %d: %w", key.studyID, key.round, err)
		}
		for _, name := range names {
			if round, _ := parseRound(name); round == key.round {
				s.registerCandidate(key, s.config.FS.PathJoin(directory, name))
			}
		}
	}
	return nil
}
