package backup

import (
	"bytes"
	"context"
	"errors"
	"math"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/accesslog"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// copyAccessLogs gives the replica of config the access log entries of all previous nodes, from the first log archive.
func (s *Sources) copyAccessLogs(ctx context.Context, config *node.Config) error {
	archives, logsByRole := s.listArchives(), make(map[string]*accesslog.Log)
	if len(archives) == 0 {
		return nil
	}
	err := archives[0].archive.ScanAccessLog(ctx, func(_, role string, lines []byte) (err error) {
		if logsByRole[role] == nil {
			logsByRole[role] = accesslog.New(filepath.Join(config.DataDirectory, "access-log", filepath.Base(role)), math.MaxInt32)
		}
		for line := range bytes.Lines(lines) {
			if entry := new(fedfencev1.Access); err == nil && protojson.Unmarshal(line, entry) == nil {
				err = logsByRole[role].AppendEntry(entry)
			}
		}
		return errors.Join(err, logsByRole[role].WriteEntries())
	})
	if isDamage(err) {
		config.Logger.Warn("the restored access log lacks entries", "error", err)
		err = nil
	}
	for _, log := range logsByRole {
		err = errors.Join(err, log.Close())
	}
	return err
}
