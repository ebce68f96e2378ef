package backup

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// truncateAtLostModel ends the log before the first record after acknowledgedPosition whose model is lost, if there is one.
// A gateway applies records before the archive has them, and holds no models. Such a version would stop its study.
func (m *Manifest) truncateAtLostModel(ctx context.Context, directory string, cluster *protocol.Cluster, acknowledgedPosition uint64, startStage StartStage) error {
	if len(m.LostModels) == 0 || m.Position <= acknowledgedPosition {
		return nil
	}
	models, err := m.listModels(ctx, directory, startStage)
	models = slices.DeleteFunc(models, func(model modelReference) bool {
		return model.position <= max(acknowledgedPosition, m.Snapshot.getPosition()) || !m.isLost(model)
	})
	if err != nil || len(models) == 0 {
		return err
	}
	lostPosition := slices.MinFunc(models, func(a, b modelReference) int { return cmp.Compare(a.position, b.position) }).position
	m.Segments = slices.DeleteFunc(m.Segments, func(segment Segment) bool { return segment.FirstPosition >= lostPosition })
	shortened := m.Segments[len(m.Segments)-1]
	m.Segments = m.Segments[:len(m.Segments)-1]
	if err := m.writeSegment(directory, shortened, func(write func(*fedfencev1.Record) error) error {
		return scanSegment(shortened.getPath(directory), shortened.Hash, func(records []*fedfencev1.Record) (err error) {
			for ; err == nil && len(records) > 0 && records[0].GetPosition() < lostPosition; records = records[1:] {
				err = write(records[0])
			}
			return err
		})
	}); err != nil {
		return err
	}
	m.Cluster = new(*cluster) // rescanRecords applies the rotations that remain.
	models, err = m.rescanRecords(ctx, directory, startStage)
	isNamed := make(map[string]bool)
	for _, model := range models {
		isNamed[hex.EncodeToString(model.hash[:])] = true
	}
	m.LostModels = slices.DeleteFunc(m.LostModels, func(hash string) bool { return !isNamed[hash] })
	return err
}
