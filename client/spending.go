package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// optionalReadTimeout bounds how long an unreachable ledger delays training.
const optionalReadTimeout = 5 * time.Second

// lateReadTimeout bounds an optional read that continues during training. A new connection needs three round trips of up to 3 s.
const lateReadTimeout = 20 * time.Second

// ErrBudgetExhausted means that another contribution would exceed the signed privacy budget.
var ErrBudgetExhausted = errors.New("patient's privacy budget for the study is spent")

// Spending is a device's own count of a patient's privacy budget in one study, in units of 1e-9 rho.
type Spending struct {
	// Spent counts every upload until the ledger shows that no version includes it. It also has
	// the charges of the patient's other devices, or those would cancel this device's in Unrecorded.
	Spent uint64 `json:"spent"`
	// Unrecorded is the part of Spent that the ledger of Cluster lost in restores from backups.
	Unrecorded uint64             `json:"unrecorded"`
	Cluster    protocol.ClusterID `json:"cluster_id"`
	// CountedPosition is the position of the mandate under which the device last read the ledger's count.
	CountedPosition uint64 `json:"counted_position,omitempty"`
	// EvaluatedGrant is the latest grant for which the device has decided IsEligible, as CLUSTER_ID/POSITION,
	// followed by /codes if a criterion has a quoted code.
	EvaluatedGrant string `json:"evaluated_grant"`
	IsEligible     bool   `json:"eligible"`
}

// SpendingStore calls update on the stored Spending of a study, or on the zero
// value, and durably stores the result. Calls must not interleave.
// study is the study's name, or its decimal ID while the device does not know the name.
type SpendingStore func(study string, update func(*Spending)) error

type spendingFile struct {
	FormatVersion int `json:"format_version"`
	// Studies has keys of the form PATIENT_ID/STUDY, because a device can be linked to another patient.
	Studies map[string]storedSpending `json:"studies"`
}

type storedSpending struct {
	Spending
	// ClusterText is empty in an entry that the Python library of an earlier release wrote before the first charge.
	ClusterText string `json:"cluster_id"`
}

// NewSpendingStore returns the file PATH.spent as a store. It is a separate file, so that training never rewrites one that holds keys.
func NewSpendingStore(path string, patient protocol.PatientID) SpendingStore {
	const formatVersion = 1
	path = jsonfile.ResolvePath(jsonfile.ResolvePath(path) + ".spent")
	return func(study string, update func(*Spending)) error {
		content, key := spendingFile{formatVersion, map[string]storedSpending{}}, fmt.Sprintf("%s/%s", patient, study)
		err := jsonfile.UpdateValue(path, formatVersion, &content, func() error {
			stored := content.Studies[key]
			if stored.ClusterText != "" {
				if err := stored.Cluster.UnmarshalText([]byte(stored.ClusterText)); err != nil {
					return err
				}
			}
			spending := stored.Spending
			if update(&spending); spending == (Spending{}) {
				delete(content.Studies, key)
			} else {
				content.Studies[key] = storedSpending{spending, spending.Cluster.String()}
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("update the spent privacy budget: %w", err)
		}
		return nil
	}
}

// PersistSpendingWith replaces the default store. Call it before a Participant runs.
func (p *Patient) PersistSpendingWith(store SpendingStore) { p.spendingStore = store }

// updateSpending uses the study's name, because a restore reuses IDs. It first moves any count that is stored under the ID.
func (p *Patient) updateSpending(study uint32, update func(*Spending)) error {
	id, name := strconv.FormatUint(uint64(study), 10), p.GetState().findStudyName(study)
	if name == "" {
		return p.updateStoredSpending(id, update)
	}
	var unnamed Spending
	if err := p.updateStoredSpending(id, func(s *Spending) { unnamed = *s }); err != nil {
		return err
	}
	if unnamed != (Spending{}) {
		err := p.updateStoredSpending(name, func(s *Spending) {
			if *s == (Spending{}) || unnamed.Spent > s.Spent {
				*s = unnamed
			}
		})
		if err != nil {
			return err
		}
		if err := p.updateStoredSpending(id, func(s *Spending) { *s = Spending{} }); err != nil {
			return err
		}
	}
	return p.updateStoredSpending(name, update)
}

func (p *Patient) updateStoredSpending(study string, update func(*Spending)) error {
	if p.spendingStore != nil {
		return p.spendingStore(study, update)
	}
	if p.statePath != "" {
		return NewSpendingStore(p.statePath, p.id)(study, update)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.spending == nil {
		p.spending = make(map[string]Spending)
	}
	spending := p.spending[study]
	update(&spending)
	p.spending[study] = spending
	return nil
}

func (p *Patient) getSpending(study uint32) (spending Spending, err error) {
	err = p.updateSpending(study, func(stored *Spending) { spending = *stored })
	return spending, err
}

// chargeBudget counts a contribution before any data is read for it. It follows an
// assignment, so every earlier round has ended, and the ledger's count is final.
// The caller must wait for lateRead after the upload.
func (t *turn[F]) chargeBudget(ctx context.Context, privacy protocol.Privacy, lateRead *sync.WaitGroup) error {
	spending, err := t.Patient.getSpending(t.study)
	if err != nil {
		return err
	}
	cluster := t.Patient.client.cluster.ID
	isRestored := spending.Spent > 0 && spending.Cluster != cluster
	// Aborted rounds cost nothing, so they must not end the patient's participation.
	needsLedgerCount := isRestored || !privacy.AllowsContribution(spending.Spent)
	var listed *fedfencev1.DeviceMandate
	var pendingRead <-chan spendingReadResult
	hasLedgerCount := needsLedgerCount
	if needsLedgerCount {
		var countedClusterID []byte
		if isRestored {
			countedClusterID = spending.Cluster[:]
		}
		if listed, err = t.fetchRecordedSpending(ctx, countedClusterID); err != nil {
			return err
		}
	} else if t.mayLackCharges(spending) {
		// The ledger enforces its own count, so a failure must not skip the round. The next charge repeats the read.
		results := t.startOptionalRead(ctx)
		select {
		case result := <-results:
			if listed, hasLedgerCount = result.listed, result.err == nil; errors.Is(result.err, ErrNoMandate) {
				return result.err
			}
		case <-time.After(min(optionalReadTimeout, time.Until(t.deadline)/4)):
			pendingRead = results
		}
		if err := context.Cause(ctx); err != nil {
			return err
		}
	}
	var refusal error
	recorded := listed.GetSpent()
	err = t.Patient.updateSpending(t.study, func(s *Spending) {
		if isRestored && s.Cluster != cluster {
			// Spent lacks the charges of other devices since the restore, so they must not cancel lost ones.
			spentAtRestore := recorded - min(recorded, listed.GetSpentSinceRestore())
			s.Unrecorded = max(s.Unrecorded, s.Spent-min(s.Spent, spentAtRestore))
		}
		if needsLedgerCount {
			s.Spent = recorded + s.Unrecorded
		}
		if hasLedgerCount {
			s.Spent, s.CountedPosition = max(s.Spent, recorded+s.Unrecorded), t.mandate.Position
		}
		s.Cluster = cluster
		if privacy.AllowsContribution(s.Spent) {
			s.Spent += privacy.Charge
		} else {
			refusal = ErrBudgetExhausted
		}
		spending = *s
	})
	if err = errors.Join(refusal, err); err == nil && pendingRead != nil {
		lateRead.Go(func() { t.applyLateRead(<-pendingRead, spending, privacy.Charge) })
	}
	return err
}

type spendingReadResult struct {
	listed *fedfencev1.DeviceMandate
	err    error
}

func (t *turn[F]) startOptionalRead(ctx context.Context) <-chan spendingReadResult {
	results := make(chan spendingReadResult, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, min(lateReadTimeout, time.Until(t.deadline)/2))
		defer cancel()
		listed, err := t.fetchRecordedSpending(ctx, nil, MaxAttempts(mandateReadAttemptCount))
		results <- spendingReadResult{listed, err}
	}()
	return results
}

// applyLateRead raises the count if it still equals charged, its value after the turn's charge.
func (t *turn[F]) applyLateRead(result spendingReadResult, charged Spending, charge uint64) {
	if result.err != nil {
		return
	}
	// After a storage failure, the next charge repeats the read.
	_ = t.Patient.updateSpending(t.study, func(s *Spending) {
		if *s == charged {
			s.Spent, s.CountedPosition = max(s.Spent, result.listed.GetSpent()+s.Unrecorded+charge), t.mandate.Position
		}
	})
}

// mayLackCharges reports whether another device can have contributed since the last read of the ledger's count.
func (t *turn[F]) mayLackCharges(s Spending) bool {
	return len(t.mandate.Grant.DeviceKeys) > 1 || t.Patient.getEarlierGrantLimit(t.mandate) > 0 && s.CountedPosition != t.mandate.Position
}

func (t *turn[F]) fetchRecordedSpending(ctx context.Context, countedClusterID []byte, options ...CallOption) (*fedfencev1.DeviceMandate, error) {
	response, err := t.Patient.listDeviceMandates(ctx, t.Device.key, countedClusterID, options)
	if err != nil {
		return nil, fmt.Errorf("read the spent privacy budget: %w", err)
	}
	if listed := findListedMandate(response, t.study); listed != nil {
		return listed, nil
	}
	return nil, ErrNoMandate
}
