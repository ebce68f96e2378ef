package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// exportReader is the logReader of a ledger export, such as a witness's log. It has records, but no models.
type exportReader struct {
	path     string
	verifier *audit.Verifier
}

// openExports adds the exports of the selected cluster. It checks their records against their signed checkpoints, because another organization may supply them.
func (s *Sources) openExports() error {
	if len(s.exportPaths) == 0 {
		return nil
	}
	verifier, err := audit.NewVerifier(s.Cluster)
	if err != nil {
		return err
	}
	for _, path := range s.exportPaths {
		reader := exportReader{path, verifier}
		log := newStoredLog(path, reader)
		if err := reader.readExport(func(export *audit.Document) error {
			if export.GetClusterID() != s.ClusterID {
				s.earlierExports = append(s.earlierExports, earlierExport{path, export.GetClusterID(), export.Checkpoint.Size})
				return nil
			}
			tree, last := audit.NewExportWriter(io.Discard, nil), new(fedfencev1.Record)
			var lastLeaf []byte
			err := export.ReadLeaves(func(leaf []byte) error {
				lastLeaf = leaf
				return tree.AppendLeaf(leaf)
			})
			err = cmp.Or(err, tree.FinishExport(export.Checkpoint), proto.Unmarshal(lastLeaf, last))
			log.cluster, log.end.Position, log.end.TimeMs = s.Cluster, export.Checkpoint.Size, last.GetTimeMs()
			s.logs.logs = append(s.logs.logs, log)
			return err
		}); err != nil {
			return fmt.Errorf("source %s: %w", path, err)
		}
	}
	return nil
}

// earlierExport is one of a cluster that the selected one has replaced.
type earlierExport struct {
	path      string
	clusterID protocol.ClusterID
	position  uint64
}

// checkEarlierExports fails if an earlier restore left out records of an export, which the operator evidently wants restored.
func (s *Sources) checkEarlierExports(ctx context.Context, merged *Manifest, directory string, startStage StartStage) error {
	if len(s.earlierExports) == 0 {
		return nil
	}
	keptPositions := make(map[string]uint64)
	if _, err := merged.scanRecords(ctx, directory, startStage, func(records []*fedfencev1.Record) error {
		for _, record := range records {
			if restore := record.GetCommand().GetRestore(); restore != nil {
				keptPositions[string(restore.GetPreviousClusterId())] = record.GetPosition() - 1
			}
		}
		return nil
	}); err != nil {
		return err
	}
	for _, export := range s.earlierExports {
		if keptPosition := keptPositions[string(export.clusterID[:])]; export.position > keptPosition {
			return fmt.Errorf("%s has the records of cluster %v through position %d, but its successor %v shows them only through position %d: restore that cluster with --cluster-id %[2]v, or omit the export",
				export.path, export.clusterID, export.position, s.ClusterID, keptPosition)
		}
	}
	return nil
}

func (r exportReader) readExport(read func(*audit.Document) error) error {
	file, err := os.Open(r.path)
	if err != nil {
		return err
	}
	defer file.Close()
	export, err := r.verifier.OpenDocument(file)
	if err != nil {
		return err
	}
	return read(export)
}

func (r exportReader) scanRecords(_ context.Context, afterPosition uint64, handle func([]*fedfencev1.Record) error) error {
	return r.readExport(func(export *audit.Document) error {
		var position uint64
		return export.ReadLeaves(func(leaf []byte) error {
			if position++; position <= afterPosition {
				return nil
			}
			record := new(fedfencev1.Record)
			if err := proto.Unmarshal(leaf, record); err != nil {
				return err
			}
			return handle([]*fedfencev1.Record{record})
		})
	})
}

func (exportReader) readModel(context.Context, modelReference) ([]byte, error) {
	return nil, modelstore.ErrMissing
}

func (exportReader) readSegment(context.Context, segment.Reference) ([]byte, error) {
	return nil, modelstore.ErrMissing
}
