package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ErrBudgetExhausted means that another contribution would exceed the signed privacy budget.
var ErrBudgetExhausted = errors.New("patient's privacy budget for the study is spent")

// Spending is a device's own count of a patient's privacy budget in one study, in units of 1e-9 rho.
type Spending struct {
	// Spent counts every upload until the ledger shows that no version includes it.
	Spent uint64 `json:"spent"`
	// Unrecorded is the part of Spent that the ledger of Cluster lacks. A restore charges the rounds that it loses, unless it loses the whole study.
	Unrecorded uint64             `json:"unrecorded"`
	Cluster    protocol.ClusterID `json:"cluster_id"`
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
	// CountedPosition is a key of earlier releases.
	CountedPosition uint64 `json:"counted_position,omitempty"`
}

// NewSpendingStore returns the file PATH.spent as a store. It is a separate file, so that training never rewrites one that holds keys.
func NewSpendingStore(path string, patient protocol.PatientID) SpendingStore {
	const formatVersion = 1
	path = jsonfile.ResolvePath(jsonfile.ResolvePath(path) + ".spent")
	return func(study string, update func(*Spending)) error {
		content, key := spendingFile{formatVersion, map[string]storedSpending{}}, fmt.Sprintf("%s/%s", patient, study)
		err := jsonfile.UpdateValue(path, formatVersion, &content, func() error {
			spending := content.Studies[key].Spending
			if text := content.Studies[key].ClusterText; text != "" {
				if err := spending.Cluster.UnmarshalText([]byte(text)); err != nil {
					return err
				}
			}
			if update(&spending); spending == (Spending{}) {
				delete(content.Studies, key)
			} else {
				content.Studies[key] = storedSpending{Spending: spending, ClusterText: spending.Cluster.String()}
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
func (t *turn[F]) chargeBudget(ctx context.Context, privacy protocol.Privacy) error {
	spending, err := t.Patient.getSpending(t.study)
	if err != nil {
		return err
	}
	cluster := t.Patient.client.Cluster()
	mayBeLost := spending.Spent > 0 && spending.Cluster != cluster.ID && !cluster.LogComplete
	// Aborted rounds cost nothing, so they must not end the patient's participation.
	needsLedgerCount, recorded := mayBeLost || !privacy.AllowsContribution(spending.Spent), uint64(0)
	if needsLedgerCount {
		if recorded, err = t.fetchRecordedSpending(ctx); err != nil {
			return err
		}
	}
	var refusal error
	err = t.Patient.updateSpending(t.study, func(s *Spending) {
		if mayBeLost && s.Cluster != cluster.ID {
			s.Unrecorded = max(s.Unrecorded, s.Spent-min(s.Spent, recorded))
		}
		if s.Cluster = cluster.ID; needsLedgerCount {
			s.Spent = recorded + s.Unrecorded
		}
		if privacy.AllowsContribution(s.Spent) {
			s.Spent += privacy.Charge
		} else {
			refusal = ErrBudgetExhausted
		}
	})
	return errors.Join(refusal, err)
}

func (t *turn[F]) fetchRecordedSpending(ctx context.Context) (uint64, error) {
	response, err := t.Patient.listDeviceMandates(ctx, t.Device.key, nil)
	if err != nil {
		return 0, fmt.Errorf("read the spent privacy budget: %w", err)
	}
	if listed := findListedMandate(response, t.study); listed != nil {
		return listed.GetSpent(), nil
	}
	return 0, ErrNoMandate
}

// refundCharge undoes chargeBudget for a turn that sends nothing. After a storage failure, the ledger's count corrects it later.
func (t *turn[F]) refundCharge(privacy protocol.Privacy) {
	_ = t.Patient.updateSpending(t.study, func(s *Spending) { s.Spent -= min(s.Spent, privacy.Charge) })
}

// getEarlierGrantLimit returns an upper bound on the position of the patient's earlier grants for the study, or 0 if there is none.
// The first grant after a restore has the previous position 0, whatever preceded it.
func (p *Patient) getEarlierGrantLimit(mandate Mandate) uint64 {
	if mandate.Grant.PreviousPosition == 0 && len(p.client.Cluster().PreviousIDs) > 0 {
		return mandate.Position
	}
	return mandate.Grant.PreviousPosition
}
