package auditor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// pageAttemptCount keeps one node that is down from using up --timeout, which would end the reads of the others.
const pageAttemptCount = 4

// AccessRecord is one entry in the output of 'access-log'. Its fields are those of fedfencev1.Access.
type AccessRecord struct {
	TimeMs        int64            `json:"time_ms"`
	Node          command.UserText `json:"node"`
	Reader        command.UserText `json:"reader"`
	SerialNumber  command.UserText `json:"serial_number"`
	Resource      command.UserText `json:"resource"`
	PatientID     command.UserText `json:"patient_id"`
	StudyID       uint32           `json:"study_id"`
	Version       uint64           `json:"version"`
	FirstPosition uint64           `json:"first_position"`
	LastPosition  uint64           `json:"last_position"`
}

// mergedLog collects the access logs of all members.
type mergedLog struct {
	exchange *client.Client
	advance  func(entryCount int)

	mutex    sync.Mutex
	records  []AccessRecord
	warnings []string
}

// readNodes reads all members in parallel, and sorts the records by time.
func (m *mergedLog) readNodes(ctx context.Context, filter *fedfencev1.ListAccessesRequest, roles []pki.Role) error {
	names, err := m.exchange.ListMemberNames(ctx)
	if err != nil {
		return err
	}
	errs := make([]error, len(names))
	var group sync.WaitGroup
	for i, name := range names {
		group.Go(func() {
			for _, role := range roles {
				if err := m.readLog(ctx, name, role, filter); err != nil {
					errs[i] = fmt.Errorf("the entries of %s are missing: %w", name, err)
					return
				}
			}
		})
	}
	group.Wait()
	slices.SortStableFunc(m.records, func(a, b AccessRecord) int {
		return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Node, b.Node))
	})
	return errors.Join(errs...)
}

func (m *mergedLog) readLog(ctx context.Context, name string, role pki.Role, filter *fedfencev1.ListAccessesRequest) error {
	request := proto.CloneOf(filter)
	request.Role = string(role)
	for {
		page, err := m.exchange.ListAccesses(ctx, name, request, client.MaxAttempts(pageAttemptCount))
		if role == pki.RoleWitness && client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT) {
			return nil // A replica of an earlier release serves no witness.
		}
		if err != nil {
			return err
		}
		m.addPage(name, role, filter.GetFromMs(), page)
		if request.PageToken = page.GetNextPageToken(); len(request.PageToken) == 0 {
			return nil
		}
	}
}

func (m *mergedLog) addPage(name string, role pki.Role, fromMs int64, page *fedfencev1.ListAccessesResponse) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advance(len(page.GetAccesses()))
	for _, a := range page.GetAccesses() {
		m.records = append(m.records, AccessRecord{
			TimeMs: a.GetTimeMs(), Node: command.UserText(name), Reader: command.UserText(a.GetReader()),
			SerialNumber: command.UserText(a.GetSerialNumber()), Resource: command.UserText(a.GetResource()),
			PatientID: command.UserText(a.GetPatientId()), StudyID: a.GetStudyId(), Version: a.GetVersion(),
			FirstPosition: a.GetFirstPosition(), LastPosition: a.GetLastPosition(),
		})
	}
	if timeMs := page.GetRetainedFromMs(); timeMs > fromMs {
		m.warnings = append(m.warnings, fmt.Sprintf("%s has deleted entries of the role %s before %s", name, role, command.FormatTime(timeMs)))
	}
	if count := page.GetDamagedLineCount(); count > 0 {
		m.warnings = append(m.warnings, fmt.Sprintf("%s has damaged lines for the role %s: %d", name, role, count))
	}
}
