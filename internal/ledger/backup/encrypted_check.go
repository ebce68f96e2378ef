package backup

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
)

// quarantineName is the directory, beside a cluster's objects, to which a run moves those that fail their checksum.
const quarantineName = "damaged"

// checkObjects reads every pack, model and snapshot file of archive. It passes the name of each damaged one to handleDamage, concurrently.
func checkObjects(ctx context.Context, archive *logarchive.Archive, startStage StartStage, handleDamage func(name string, damage error) error) error {
	var names []string
	for _, directory := range []string{"records", "models", "snapshots"} {
		listed, err := archive.ListNames(ctx, directory)
		if err != nil {
			return err
		}
		for _, name := range listed {
			if !strings.HasPrefix(filepath.Base(name), ".") { // A file manager's, or a partial copy of rsync.
				names = append(names, directory+"/"+name)
			}
		}
	}
	advance := startStage("files", len(names))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(modelConcurrency)
	for index := 0; index < len(names) && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			defer advance(1)
			err := archive.CheckObject(groupContext, names[index])
			if errors.Is(err, logarchive.ErrDamaged) {
				return handleDamage(names[index], err)
			}
			return err
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

func (r *encryptedRun) getClusterPath() string {
	return filepath.Join(r.directory, r.ClusterID.String())
}

// quarantineObject makes the run replace the object, as it does a deleted one.
func (r *encryptedRun) quarantineObject(name string, _ error) error {
	directory := filepath.Join(r.getClusterPath(), quarantineName)
	if err := durable.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	r.damagedCount.Add(1)
	return os.Rename(filepath.Join(r.getClusterPath(), name), filepath.Join(directory, filepath.Base(name)))
}

// checkLastRecord refuses a ledger that has another record at the backup's end, before its records fill any gap.
func (r *encryptedRun) checkLastRecord(ctx context.Context) error {
	errConfirmed, errDiverged := errors.New("the ledger has the last record"), newDivergenceError(r.directory, r.Position)
	err := r.origin.exportRecords(ctx, r.Position-1, func(record *fedfencev1.Record) error {
		if identifyRecord(record) != r.LastRecordID {
			return errDiverged
		}
		return errConfirmed
	})
	if errors.Is(err, errConfirmed) || errors.Is(err, errRecordsLost) {
		return nil
	}
	return cmp.Or(err, errDiverged)
}
