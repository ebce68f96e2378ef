package server

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/accesslog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/disclosure"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/barrier"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	accessLogDirectoryName = "access-log"
	accessLogSyncInterval  = time.Second
	// accessLogSyncTimeout bounds the wait of a read for a stalled disk.
	accessLogSyncTimeout = limits.QuorumTimeout
)

var errAccessLog = rpcerror.NewUnavailable("replica cannot write its access log")

// roleLog is the access log of one role, whose concurrent reads share an fsync.
type roleLog struct {
	*accesslog.Log
	syncs barrier.Shared
}

// commitEntries writes the earlier entries, and returns an error unless they are durable within accessLogSyncTimeout.
func (l *roleLog) commitEntries(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, accessLogSyncTimeout)
	defer cancel()
	return l.syncs.AwaitBarrier(ctx, 0, l.SyncEntries)
}

// newAccessLogs returns one log for each role that reads.
func newAccessLogs(config *node.Config) map[pki.Role]*roleLog {
	logs := make(map[pki.Role]*roleLog)
	for _, role := range append([]pki.Role{protocol.PatientReader, pki.RoleAggregator}, pki.ClientRoles...) {
		newLog := accesslog.New
		if slices.Contains(pki.ClientRoles, role) {
			newLog = accesslog.NewShared
		}
		logs[role] = &roleLog{Log: newLog(filepath.Join(config.DataDirectory, accessLogDirectoryName, string(role)), config.AccessLogBytes)}
	}
	return logs
}

// recordAccess completes and logs the caller's read. The caller may have the data only if it returns nil:
// a person's entry must first pass commitEntries. Aggregators never wait, so no disk delays a round.
func (s *server) recordAccess(ctx context.Context, access *fedfencev1.Access) error {
	caller := getCaller(ctx)
	access.Reader, access.SerialNumber = caller.String(), fmt.Sprintf("%x", limits.GetCall(ctx).Credential.GetSerialNumber())
	err := s.appendAccess(caller.Role, access)
	if caller.Role != pki.RoleAggregator && (err != nil || s.accessLogs[caller.Role].commitEntries(ctx) != nil) {
		return errAccessLog
	}
	return nil
}

// recordAudit logs a read of a patient's data. A patient's own read is never refused for the log.
func (s *server) recordAudit(ctx context.Context, request *fedfencev1.GetAuditRequest, resource string, patient protocol.PatientID) error {
	access := &fedfencev1.Access{Reader: protocol.PatientReader, Resource: resource, PatientId: patient.String()}
	if request.GetSignedRequest() == nil {
		return s.recordAccess(ctx, access)
	}
	_ = s.appendAccess(protocol.PatientReader, access)
	return nil
}

func (s *server) recordVersionAccess(ctx context.Context, resource string, studyID uint32, version uint64) error {
	return s.recordAccess(ctx, &fedfencev1.Access{Resource: resource, StudyId: studyID, Version: version})
}

// recordManifestAccess logs nothing for a caller who gets only the commitment.
func (s *server) recordManifestAccess(ctx context.Context, studyID uint32, version uint64) error {
	if !disclosure.CanReadManifests(getCaller(ctx)) {
		return nil
	}
	return s.recordVersionAccess(ctx, protocol.ResourceManifest, studyID, version)
}

// recordVersionReceiptAccess logs a receipt that contains the manifest as a read of that.
func (s *server) recordVersionReceiptAccess(ctx context.Context, studyID uint32, version uint64) error {
	resource := protocol.ResourceReceipt
	if disclosure.CanReadManifests(getCaller(ctx)) {
		resource = protocol.ResourceManifest
	}
	return s.recordVersionAccess(ctx, resource, studyID, version)
}

func (s *server) appendAccess(role pki.Role, access *fedfencev1.Access) error {
	access.TimeMs = s.estimateTimeMs()
	err := s.accessLogs[role].AppendEntry(access)
	if err != nil {
		s.metrics.accessLogErrors.Inc()
	}
	return err
}

// syncAccessLogs runs until ctx ends.
func (s *server) syncAccessLogs(ctx context.Context) {
	for wasFailing := false; timeutil.SleepUntilMultiple(ctx, accessLogSyncInterval) == nil; {
		var err error
		for _, log := range s.accessLogs {
			err = errors.Join(err, log.SyncEntries())
		}
		if err != nil {
			s.metrics.accessLogErrors.Inc()
		}
		if err != nil && !wasFailing {
			s.logger.Error("cannot write the access log", "error", err)
		}
		wasFailing = err != nil
	}
}

func (s *server) closeAccessLogs() {
	for role, log := range s.accessLogs {
		if err := log.Close(); err != nil {
			s.logger.Error("entries of the access log are lost", "role", role, "error", err)
		}
	}
}
