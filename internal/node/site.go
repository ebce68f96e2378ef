package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
)

const (
	// LeaderPreferenceFileName is the file in a ledger's node directory that has the latest preference that the replica knows.
	LeaderPreferenceFileName      = "leader.json"
	leaderPreferenceFormatVersion = 1
)

// A site's name is a field of the server list header.
var siteNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,31}$`)

// ValidateSiteName accepts the empty name of a cluster with one site.
func ValidateSiteName(name string) error {
	if name != "" && !siteNamePattern.MatchString(name) {
		return fmt.Errorf("site %q is malformed, expected up to 32 ASCII letters, digits, dots, hyphens or underscores", name)
	}
	return nil
}

type leaderPreferenceFile struct {
	FormatVersion int      `json:"format_version"`
	Sequence      uint64   `json:"sequence"`
	Targets       []string `json:"targets"`
}

// LoadLeaderPreference reads the preference in a node directory. It returns nil if there is none.
func LoadLeaderPreference(directory string) (*fedfencev1.LeaderPreference, error) {
	var file leaderPreferenceFile
	if err := jsonfile.ReadValue(filepath.Join(directory, LeaderPreferenceFileName), leaderPreferenceFormatVersion, &file); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read leader preference: %w", err)
	}
	return &fedfencev1.LeaderPreference{Sequence: file.Sequence, Targets: file.Targets}, nil
}

// SaveLeaderPreference atomically replaces the preference in a node directory.
func SaveLeaderPreference(directory string, preference *fedfencev1.LeaderPreference) error {
	file := leaderPreferenceFile{leaderPreferenceFormatVersion, preference.GetSequence(), preference.GetTargets()}
	return jsonfile.WriteValue(filepath.Join(directory, LeaderPreferenceFileName), file, 0o600)
}

// GetDirectory returns the node directory.
func (c *Config) GetDirectory() string { return c.trust.directory }
