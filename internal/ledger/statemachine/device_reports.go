package statemachine

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxReportDeletionCount bounds a batch of DeleteEndedDeviceReports.
const maxReportDeletionCount = 1000

// getDeviceReportKey includes the grant, so no entry writes a row again once its mandate has ended.
func getDeviceReportKey(study uint32, patient protocol.PatientID, grantPosition uint64, deviceIndex uint32) schema.Key {
	return schema.DeviceReportTable.NewKey().AddUint32(study).AddBytes(patient[:]).AddUint64(grantPosition).AddUint32(deviceIndex)
}

// describesActiveMandate needs tableMutex.
func (s *store) describesActiveMandate(patient protocol.PatientID, report *fedfencev1.DeviceReport) bool {
	link := s.patients.getPatient(patient).getLink(report.GetStudyId())
	return link.isActive && link.position == report.GetStatus().GetGrantPosition()
}

// storeDeviceReports reads only memory, and adds no record. No rule depends on its rows.
func (t *transaction) storeDeviceReports(c *command) *fedfencev1.Rejection {
	if rejection := t.checkClusterVersion(ArchiveClusterVersion); rejection != nil {
		return rejection
	}
	for _, report := range c.GetStoreDeviceReports().GetReports() {
		if t.store.describesActiveMandate(c.patient, report) && report.DeviceIndex < protocol.MaxDeviceKeyCount {
			row := schema.CopyShallow(report)
			row.Status = schema.CopyShallow(report.Status)
			row.Status.TimeMs = t.TimeMs
			t.setMessage(getDeviceReportKey(report.StudyId, c.patient, row.Status.GrantPosition, report.DeviceIndex), row)
		}
	}
	return nil
}

// GetDeviceStatus returns an empty status unless the device has reported one for the grant at grantPosition.
func (l *Ledger) GetDeviceStatus(study uint32, patient protocol.PatientID, deviceIndex int, grantPosition uint64) (*fedfencev1.DeviceStatus, error) {
	return readStore(l, func(s *store) (*fedfencev1.DeviceStatus, error) {
		report := new(fedfencev1.DeviceReport)
		err := schema.ReadRow(s.db, getDeviceReportKey(study, patient, grantPosition, uint32(deviceIndex)), func(value []byte) error {
			return schema.ParseMessage(schema.DeviceReportTable, value, report)
		})
		if errors.Is(err, schema.ErrNotFound) {
			return new(fedfencev1.DeviceStatus), nil
		}
		return report.Status, err
	})
}

// VisitDeviceReports passes the reports of each patient's active mandate for the study to visit, which must not retain the slice.
// It includes mandates that cover no round: otherwise a count would show whose budget has been spent.
func (l *Ledger) VisitDeviceReports(study uint32, timeMs int64, visit func([]*fedfencev1.DeviceReport)) error {
	var patient protocol.PatientID
	var reports []*fedfencev1.DeviceReport
	_, err := readStore(l, func(s *store) (struct{}, error) {
		return struct{}{}, s.scanDeviceReports(schema.DeviceReportTable.NewKey().AddUint32(study), timeMs, func(row deviceReportRow) error {
			if !row.isActive {
				return nil
			}
			if row.patient != patient && len(reports) > 0 {
				visit(reports)
				reports = reports[:0]
			}
			patient, reports = row.patient, append(reports, row.report)
			return nil
		})
	})
	if len(reports) > 0 {
		visit(reports)
	}
	return err
}

// DeleteEndedDeviceReports deletes the rows of revoked, superseded and expired mandates. In ApplyEntry that would slow down
// revocations. Reads skip such rows, and a mandate never becomes active again, so each replica deletes its own at any time.
func (l *Ledger) DeleteEndedDeviceReports(ctx context.Context) error {
	_, err := readStore(l, func(s *store) (struct{}, error) {
		batch := s.db.NewBatch()
		err := s.scanDeviceReports(schema.DeviceReportTable.NewKey(), s.head.Load().TimeMs, func(row deviceReportRow) (err error) {
			if !row.isActive {
				err = batch.Delete(row.key, nil)
			}
			if err == nil && batch.Count() == maxReportDeletionCount {
				err = errors.Join(batch.Commit(pebble.NoSync), batch.Close())
				batch = s.db.NewBatch()
			}
			return cmp.Or(err, ctx.Err(), s.getFailure())
		})
		if err == nil {
			err = batch.Commit(pebble.NoSync)
		}
		return struct{}{}, errors.Join(err, batch.Close())
	})
	return err
}

type deviceReportRow struct {
	// key is valid only during the visit.
	key     schema.Key
	patient protocol.PatientID
	report  *fedfencev1.DeviceReport
	// isActive is set if the report's mandate has neither ended nor expired.
	isActive bool
}

func (s *store) scanDeviceReports(prefix schema.Key, timeMs int64, visit func(deviceReportRow) error) error {
	return schema.ScanPrefix(s.db, prefix, func(k schema.Key, value []byte) error {
		if len(k) != 1+4+schema.PatientIDSize+8+4 {
			return schema.NewMalformedRowError(schema.DeviceReportTable)
		}
		row := deviceReportRow{key: k, patient: protocol.PatientID(k[1+4:]), report: new(fedfencev1.DeviceReport)}
		if err := schema.ParseMessage(schema.DeviceReportTable, value, row.report); err != nil {
			return err
		}
		s.tableMutex.RLock()
		row.isActive = row.report.ExpiryMs > timeMs && s.describesActiveMandate(row.patient, row.report)
		s.tableMutex.RUnlock()
		return visit(row)
	})
}
