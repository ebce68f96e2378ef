package limits

import (
	"time"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Quota is a token bucket for what one caller stores. Each replica counts in its own memory.
type Quota struct {
	// The caller may use Burst units at once, and then one per Interval.
	Burst    int64
	Interval time.Duration
	// MaxDebt, unless 0, caps the delay that one large batch causes afterwards.
	MaxDebt time.Duration
	// OverheadBytes is added for each command. It stands for index rows, Merkle nodes and rewritten state.
	OverheadBytes int
}

var (
	PatientWriteQuota = &Quota{Burst: 200, Interval: 10 * time.Millisecond, MaxDebt: 4 * time.Second}
	PatientByteQuota  = &Quota{Burst: 4 << 20, Interval: time.Second / 256, OverheadBytes: 256}
	InitialModelQuota = &Quota{Burst: 4 << 30, Interval: time.Second / (16 << 10)}
	// CommandQuotas has each client role whose calls add records.
	CommandQuotas = map[pki.Role]*Quota{
		pki.RoleRegistrar:  {Burst: 1 << 30, Interval: time.Second / (16 << 10), OverheadBytes: 256},
		pki.RoleResearcher: {Burst: 128 << 20, Interval: time.Second / 1024, OverheadBytes: 4 << 10},
		pki.RoleReviewer:   {Burst: 128 << 20, Interval: time.Second / 1024, OverheadBytes: 4 << 10},
		pki.RoleOperator:   {Burst: 32 << 20, Interval: time.Second / 1024, OverheadBytes: 4 << 10},
	}
)

// GetBurstDuration returns the time in which an empty bucket refills.
func (q *Quota) GetBurstDuration() time.Duration { return time.Duration(q.Burst) * q.Interval }

// Account is the holder of a credential, or one key generation of a patient.
type Account struct {
	Holder        string
	Patient       protocol.PatientID
	KeyGeneration uint32
	// IsSecondary marks the writes that others than the patient can send.
	IsSecondary bool
}

// Charge takes Amount units from the bucket of an account.
type Charge struct {
	Quota *Quota
	Account
	Amount int
}
