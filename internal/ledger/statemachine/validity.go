package statemachine

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A client discards a rejected write or command while its other attempts may be in flight, so a rejection must be final.
// One with a validity cannot apply after its expiry, so the ledger stores its rejection only until then.

const (
	reasonRequestExpired = fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED
	// maxDeletedRejectionCount bounds the expired rejections that one entry deletes.
	maxDeletedRejectionCount = 1000
)

// expiringRejections summarizes schema.ExpiringRejectionTable, so that most commands and entries read none of its rows.
type expiringRejections struct {
	// rowCounts is indexed by the result of getSender.
	rowCounts map[protocol.ID]int
	// nextExpiryMs is at most the expiry of every row.
	nextExpiryMs int64
}

// hasExpiry is false for a command that names an earlier cluster version, whose rules store its rejection permanently.
func (c *command) hasExpiry() bool { return c.validity.ClusterVersion >= ArchiveClusterVersion }

// CheckNamedVersion returns a rejection if message needs a later cluster version than its validity names. No state changes the result.
func CheckNamedVersion(message *fedfencev1.Command) *fedfencev1.Rejection {
	if message.GetValidity() == nil {
		return nil
	}
	requested := schema.RemoveAttemptFields(message)
	if required, _ := findRequiredVersion(requested); required > message.Validity.ClusterVersion {
		return newRejection(reasonClusterVersion, "command needs cluster version %d, but names %d: upgrade every replica first, and send a new request",
			required, message.Validity.ClusterVersion)
	}
	return nil
}

func (r rules) checkValidity(c *command) *fedfencev1.Rejection {
	switch named := c.validity.ClusterVersion; {
	case !c.validity.IsSet():
		return nil
	// Versions below QuotaClusterVersion did not store every rejection.
	case named < QuotaClusterVersion || named > r.ClusterVersion:
		return newRejection(reasonClusterVersion, "request names cluster version %d, but the ledger is at %d: send a new request", named, r.ClusterVersion)
	case c.hasExpiry() && r.TimeMs >= c.validity.ExpiryMs:
		rejection := newRejection(reasonRequestExpired, "request expired at ledger time %d ms: send a new request", c.validity.ExpiryMs)
		rejection.TimeMs = r.TimeMs
		return rejection
	}
	return CheckNamedVersion(c.Command)
}

// getSender identifies whose limit a stored rejection counts against: a patient's key generation, or a certificate.
func (c *command) getSender() (sender protocol.ID, maxRowCount int) {
	if c.payload != nil {
		hash := sha256.Sum256(schema.GetPatientKeyKey(c.patient, c.keyGeneration))
		return protocol.ID(hash[:]), maxRejectedGrantCount
	}
	hash := sha256.Sum256(getRejectedCallCountKey(c.Credential))
	return protocol.ID(hash[:]), maxRejectedCallCount
}

func (c *command) getExpiringRejectionKey(sender protocol.ID) schema.Key {
	hash := sha256.Sum256(c.identityKey)
	return schema.ExpiringRejectionTable.NewKey().AddUint64(uint64(c.validity.ExpiryMs)).AddBytes(sender[:]).AddBytes(hash[:])
}

// needsStoredRejection is false if no later state accepts c, or if the client takes the rejection as temporary.
func (t *transaction) needsStoredRejection(c *command, reason fedfencev1.RejectionReason) bool {
	if reason == reasonGrantConflict {
		return c.grant.PreviousPosition > t.Position
	}
	return t.TimeMs < c.validity.ExpiryMs &&
		reason != reasonStaleKeyGeneration && reason != reasonAccountClosed && reason != reasonDeviceRemoved && reason != reasonModelNotDurable
}

// keepRejectedUntilExpiry returns the final rejection of a new command whose checks gave rejection. Either may be nil.
func (t *transaction) keepRejectedUntilExpiry(c *command, rejection *fedfencev1.Rejection) (*fedfencev1.Rejection, error) {
	stored := &t.store.expiringRejections
	if rejection == nil && len(stored.rowCounts) == 0 {
		return nil, nil
	}
	sender, maxRowCount := c.getSender()
	var storedReason uint8
	if stored.rowCounts[sender] > 0 {
		if err := t.readRejectionRow(c.getExpiringRejectionKey(sender), &storedReason); err != nil {
			return nil, err
		}
	}
	switch reason := fedfencev1.RejectionReason(storedReason); {
	case storedReason != 0 && (rejection == nil || rejection.Reason == reasonModelNotDurable):
		if rejection = newRejection(reason, "this request was rejected before, which is final: send a new one"); reason == reasonGrantConflict {
			rejection.CurrentPosition = c.grant.PreviousPosition
		}
	case storedReason != 0 || rejection == nil || !t.needsStoredRejection(c, rejection.Reason):
	case stored.rowCounts[sender] >= maxRowCount:
		rejection = &fedfencev1.Rejection{Reason: reasonQuotaExceeded, IsRetryable: true, Message: fmt.Sprintf(
			"the sender has %d unexpired rejections, so the request waits until it expires or this cause ends: %s", maxRowCount, rejection.Message)}
	default:
		stored.addRow(sender, c.validity.ExpiryMs)
		t.setRejectionRow(c.getExpiringRejectionKey(sender), uint8(rejection.Reason))
	}
	return rejection, nil
}

func (e *expiringRejections) addRow(sender protocol.ID, expiryMs int64) {
	e.rowCounts[sender]++
	e.nextExpiryMs = min(e.nextExpiryMs, expiryMs)
}

// deleteExpiredRejections precedes the entry's commands, so the database is current.
func (t *transaction) deleteExpiredRejections() error {
	stored, deletedCount := &t.store.expiringRejections, 0
	firstExpiryMs := stored.nextExpiryMs
	if t.TimeMs < firstExpiryMs {
		return nil
	}
	stored.nextExpiryMs = math.MaxInt64
	return t.store.scanExpiringRejections(firstExpiryMs, func(k schema.Key, sender protocol.ID, expiryMs int64) error {
		if expiryMs > t.TimeMs || deletedCount == maxDeletedRejectionCount {
			stored.nextExpiryMs = expiryMs
			return schema.ErrStopScan
		}
		t.deleteRow(k)
		deletedCount++
		if stored.rowCounts[sender]--; stored.rowCounts[sender] == 0 {
			delete(stored.rowCounts, sender)
		}
		return nil
	})
}

func (s *store) loadExpiringRejections() error {
	s.expiringRejections = expiringRejections{rowCounts: make(map[protocol.ID]int), nextExpiryMs: math.MaxInt64}
	return s.scanExpiringRejections(0, func(_ schema.Key, sender protocol.ID, expiryMs int64) error {
		s.expiringRejections.addRow(sender, expiryMs)
		return nil
	})
}

func (s *store) scanExpiringRejections(firstExpiryMs int64, visit func(k schema.Key, sender protocol.ID, expiryMs int64) error) error {
	table := schema.ExpiringRejectionTable
	return schema.ScanRows(s.db, table.NewKey().AddUint64(uint64(firstExpiryMs)), table.NewKey().GetPrefixEnd(), func(k schema.Key, _ []byte) error {
		if len(k) != 1+8+len(protocol.ID{})+sha256.Size {
			return schema.NewMalformedRowError(table)
		}
		return visit(k, protocol.ID(k[1+8:]), int64(binary.BigEndian.Uint64(k[1:])))
	})
}
