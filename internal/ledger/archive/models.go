package archive

import (
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// getBlock returns the number, from 1, of the block that has a version above 0.
func getBlock(version uint64) uint32 { return uint32((version-1)/auditindex.BlockSize) + 1 }

// GetModelArchiveRange returns the last version of a study whose model is in a segment, and the last one
// whose model may be added to one. Both are multiples of auditindex.BlockSize. Version 0 is never archived.
// An earlier block has no segment if one of its models was lost.
func (c *catalog) GetModelArchiveRange(studyID uint32) (archivedVersion, archivableVersion uint64) {
	archivedCount := c.countSegments(series{modelSegment, studyID})
	archivableCount := max(archivedCount, c.countSegments(series{manifestSegment, studyID}))
	return uint64(archivedCount) * auditindex.BlockSize, uint64(archivableCount) * auditindex.BlockSize
}

// FindUnarchivedVersion returns the first version, from version on, whose model is in no segment.
func (c *catalog) FindUnarchivedVersion(studyID uint32, version uint64) uint64 {
	if version == 0 {
		return 0
	}
	return max(version, uint64(c.findAbsentSegment(series{modelSegment, studyID}, getBlock(version))-1)*auditindex.BlockSize+1)
}

// WriteModelSegment stores the models of the block that begins at firstVersion.
func WriteModelSegment(segments *segment.Store, firstVersion uint64, models *[auditindex.BlockSize][]byte, publishTimeMs int64) (segment.Reference, error) {
	var entries []segment.Entry
	for offset, model := range models {
		entries = append(entries, segment.Entry{Key: firstVersion + uint64(offset), Value: model})
	}
	reference, data := segment.EncodeSegment(entries, publishTimeMs)
	return reference, segments.WriteSegment(reference, data)
}

// AddModelReference adds the segment of the block that has version, unless that block is archived. Calls must not overlap.
func (d *Database) AddModelReference(studyID uint32, version uint64, reference segment.Reference) error {
	models, block := series{modelSegment, studyID}, getBlock(version)
	if d.hasSegment(models, block) {
		return nil
	}
	batch := d.NewBatch()
	return errors.Join(d.commitReference(batch, models, block, reference), batch.Close())
}

// ReadModel returns the model of a version that FindUnarchivedVersion skips.
func (d *Database) ReadModel(studyID uint32, version uint64) ([]byte, error) {
	return readEntry(d, d.segments, pageID{series{modelSegment, studyID}, getBlock(version), version})
}

// ReadModelReference returns the reference of the segment that has the model of an archived version.
func (d *Database) ReadModelReference(studyID uint32, version uint64) (segment.Reference, error) {
	return series{modelSegment, studyID}.readReference(d, getBlock(version))
}

// InheritModelSegments adds the study's model segments that only previous has. The sender of
// a snapshot may have archived fewer models than its recipient, which has deleted their files.
func (d *Database) InheritModelSegments(previous *Database, studyID uint32) error {
	models := series{modelSegment, studyID}
	for block := d.findAbsentSegment(models, 1); block <= previous.countSegments(models); block = d.findAbsentSegment(models, block+1) {
		if !previous.hasSegment(models, block) {
			continue
		}
		reference, err := models.readReference(previous, block)
		if err != nil {
			return err
		}
		if err := d.AddModelReference(studyID, uint64(block)*auditindex.BlockSize, reference); err != nil {
			return err
		}
	}
	return nil
}

// ReadVersionRecords returns the records that created the versions of the archived block that has version. It needs no segment of versions.
func (d *Database) ReadVersionRecords(studyID uint32, version uint64) ([]*fedfencev1.Record, error) {
	reference, err := series{manifestSegment, studyID}.readReference(d, getBlock(version))
	if err != nil {
		return nil, err
	}
	data, err := d.segments.ReadSegment(reference)
	if err != nil {
		return nil, err
	}
	// The records are in position order, before the tiles.
	records := make([]*fedfencev1.Record, auditindex.BlockSize)
	for index, value := range segment.SplitValues(data)[:len(records)] {
		if records[index], err = schema.RecordRow(value).ParseRecord(); err != nil {
			return nil, err
		}
	}
	return records, nil
}
