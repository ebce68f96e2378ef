package limits

import (
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/governor"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/barrier"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// Lane is a class of procedures whose calls compete with each other. Each role
// has its own pool of each lane, so a flood delays no other role and no other lane.
type Lane struct {
	// A call holds a slot from the start of its work until its response is encoded.
	// The pool has SlotCount plus slotsPerCore for each core, or no limit if that is 0.
	SlotCount    int
	slotsPerCore float64
	// MemoryBytes bounds the pool's large requests and responses, until they are sent. 0 means no limit.
	MemoryBytes int64
	// BeginsWithBarrier marks linearizable reads, which wait for the majority before they take a slot.
	BeginsWithBarrier bool
	// BarrierInterval, unless 0, is the time between the barriers that overlapping reads share.
	BarrierInterval time.Duration
	Class           admission.Class
}

var (
	// NodeLane has the calls on which rounds and recovery depend. Servers do not lie, so they never wait.
	NodeLane    = &Lane{}
	ConsentLane = &Lane{MemoryBytes: 192 << 20, Class: admission.ConsentWrite}
	// KeyLane has the read that precedes a grant.
	KeyLane = &Lane{MemoryBytes: 32 << 20, BeginsWithBarrier: true, BarrierInterval: 5 * time.Millisecond, Class: admission.ConsentWrite}
	// A read of one patient is short, and holds its slot mostly while it waits for a core or a lock.
	PatientLane = &Lane{slotsPerCore: 8, MemoryBytes: 64 << 20, BeginsWithBarrier: true, BarrierInterval: 5 * time.Millisecond, Class: admission.Read}
	DeviceLane  = &Lane{slotsPerCore: 1, MemoryBytes: 64 << 20, BeginsWithBarrier: true, BarrierInterval: 50 * time.Millisecond, Class: admission.Read}
	LookupLane  = &Lane{slotsPerCore: 1, MemoryBytes: 32 << 20, BeginsWithBarrier: true, Class: admission.Read}
	ScanLane    = &Lane{slotsPerCore: 0.5, MemoryBytes: 64 << 20, BeginsWithBarrier: true, Class: admission.Bulk}
	// ReportLane has the statuses of devices, which yield to every read.
	ReportLane = &Lane{slotsPerCore: 1, MemoryBytes: 32 << 20, BarrierInterval: 50 * time.Millisecond, Class: admission.Bulk}
	// The calls of these lanes wait mostly for a disk or for other nodes.
	TransferLane = &Lane{SlotCount: 8, MemoryBytes: 256 << 20, Class: admission.Bulk}
	StatusLane   = &Lane{SlotCount: 8, MemoryBytes: 32 << 20, Class: admission.Read}
	StagingLane  = &Lane{SlotCount: 4, MemoryBytes: 96 << 20}
	CommandLane  = &Lane{SlotCount: 4, MemoryBytes: 320 << 20, Class: admission.Bulk}
)

const (
	// A message of at most UnchargedBytes needs no memory of its pool, so single writes never wait for any.
	UnchargedBytes = SmallRequestBytes
	// SlotBytes is what a call may build in its slot before it reserves memory.
	SlotBytes = 256 << 10
	// These factors are the memory of a message and its copies, per encoded byte.
	requestMemoryFactor  = 4
	ResponseMemoryFactor = 3
	// nodeMemoryFactor lets four aggregators or replicas fetch the largest model at once.
	nodeMemoryFactor = 3
	// One holder of a credential may use the lane's memoryBytes, and all of a role credentialMemoryFactor times that.
	credentialMemoryFactor = 2
	// maxWaitingBatchCount bounds the anonymous requests that wait for memory. Over HTTP/2 each has a full receive window.
	maxWaitingBatchCount = 512
	// These bound one caller's calls in a pool, their transfer included.
	maxCallsPerCredential = 256
	maxCallsPerPatient    = 8
	// A patient's response above SlotBytes counts as largeCallCount further calls, so that only one fits.
	largeCallCount = maxCallsPerPatient / 2
)

type poolKey struct {
	Lane *Lane
	role pki.Role
}

// Pool has nil for each limit that its lane lacks.
type Pool struct {
	Slots   *semaphore.Weighted
	Memory  *admission.Budget
	callers *admission.KeyedLimit[string]
	Barrier barrier.Shared
	// callerMemory maps the name in a credential to its *admission.Budget.
	callerMemory sync.Map
	// isPublic marks a pool of the callers without a certificate.
	isPublic bool
}

// Pools creates each pool at its first use. The zero value is empty.
type Pools struct{ byKey sync.Map }

func (p *Pools) GetPool(l *Lane, role pki.Role) *Pool {
	if existing, found := p.byKey.Load(poolKey{l, role}); found {
		return existing.(*Pool)
	}
	created, memoryBytes := &Pool{callers: admission.NewKeyedLimit[string](maxCallsPerCredential)}, l.MemoryBytes
	switch {
	case role == "":
		created.callers = admission.NewKeyedLimit[string](maxCallsPerPatient)
		created.isPublic = true
	case IsNode(role):
		memoryBytes *= nodeMemoryFactor
	case l != ConsentLane:
		memoryBytes *= credentialMemoryFactor
	}
	if count := l.SlotCount + int(math.Ceil(l.slotsPerCore*float64(governor.GetMaxCoreCount()))); count > 0 {
		created.Slots = semaphore.NewWeighted(int64(count))
	}
	if memoryBytes > 0 {
		created.Memory = admission.NewBudget(memoryBytes)
	}
	if created.isPublic && l == ConsentLane {
		created.Memory.LimitWaiters(maxWaitingBatchCount)
	}
	stored, _ := p.byKey.LoadOrStore(poolKey{l, role}, created)
	return stored.(*Pool)
}

func IsNode(role pki.Role) bool { return role.GetServerName() != "" }
