package server

import (
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// lane is a class of procedures whose calls compete with each other. Each role
// has its own pool of each lane, so a flood delays no other role and no other lane.
type lane struct {
	// A call holds a slot from the start of its work until its response is encoded.
	// The pool has slotCount plus slotsPerCore for each core, or no limit if that is 0.
	slotCount    int
	slotsPerCore float64
	// memoryBytes bounds the pool's large requests and responses, until they are sent. 0 means no limit.
	memoryBytes int64
	// beginsWithBarrier marks linearizable reads, which wait for the majority before they take a slot.
	beginsWithBarrier bool
	// barrierInterval, unless 0, is the time between the barriers that overlapping reads share.
	barrierInterval time.Duration
	class           admission.Class
}

var (
	// nodeLane has the calls on which rounds and recovery depend. Servers do not lie, so they never wait.
	nodeLane    = &lane{}
	consentLane = &lane{memoryBytes: 192 << 20, class: admission.ConsentWrite}
	// A read of one patient is short, and holds its slot mostly while it waits for a core or a lock.
	patientLane = &lane{slotsPerCore: 8, memoryBytes: 64 << 20, beginsWithBarrier: true, barrierInterval: 5 * time.Millisecond, class: admission.Read}
	deviceLane  = &lane{slotsPerCore: 1, memoryBytes: 64 << 20, beginsWithBarrier: true, barrierInterval: 50 * time.Millisecond, class: admission.Read}
	lookupLane  = &lane{slotsPerCore: 1, memoryBytes: 32 << 20, beginsWithBarrier: true, class: admission.Read}
	scanLane    = &lane{slotsPerCore: 0.5, memoryBytes: 64 << 20, beginsWithBarrier: true, class: admission.Bulk}
	// The calls of these lanes wait mostly for a disk or for other nodes.
	transferLane = &lane{slotCount: 8, memoryBytes: 256 << 20, class: admission.Bulk}
	statusLane   = &lane{slotCount: 8, memoryBytes: 32 << 20, class: admission.Read}
	stagingLane  = &lane{slotCount: 4, memoryBytes: 96 << 20}
	commandLane  = &lane{slotCount: 4, memoryBytes: 320 << 20, class: admission.Bulk}
)

const (
	// A message of at most unchargedBytes needs no memory of its pool, so single writes never wait for any.
	unchargedBytes = smallRequestBytes
	// slotBytes is what a call may build in its slot before it reserves memory.
	slotBytes = 256 << 10
	// These factors are the memory of a message and its copies, per encoded byte.
	requestMemoryFactor  = 4
	responseMemoryFactor = 3
	// nodeMemoryFactor lets four aggregators or replicas fetch the largest model at once.
	nodeMemoryFactor = 3
	// One holder of a credential may use the lane's memoryBytes, and all of a role credentialMemoryFactor times that.
	credentialMemoryFactor = 2
	// maxWaitingBatchCount bounds the anonymous requests that wait for memory. Over HTTP/2 each has a full receive window.
	maxWaitingBatchCount = 512
	// These bound one caller's calls in a pool, their transfer included.
	maxCallsPerCredential = 256
	maxCallsPerPatient    = 8
	// A patient's response above slotBytes counts as largeCallCount further calls, so that only one fits.
	largeCallCount = maxCallsPerPatient / 2
)

type poolKey struct {
	lane *lane
	role pki.Role
}

// pool has nil for each limit that its lane lacks.
type pool struct {
	slots   *semaphore.Weighted
	memory  *admission.Budget
	callers *admission.KeyedLimit[string]
	barrier sharedBarrier
	// callerMemory maps the name in a credential to its *admission.Budget.
	callerMemory sync.Map
	// isPublic marks a pool of the callers without a certificate.
	isPublic bool
}

// pools creates each pool at its first use. The zero value is empty.
type pools struct{ byKey sync.Map }

func (p *pools) getPool(l *lane, role pki.Role) *pool {
	if existing, found := p.byKey.Load(poolKey{l, role}); found {
		return existing.(*pool)
	}
	created, memoryBytes := &pool{callers: admission.NewKeyedLimit[string](maxCallsPerCredential)}, l.memoryBytes
	switch {
	case role == "":
		created.callers = admission.NewKeyedLimit[string](maxCallsPerPatient)
		created.isPublic = true
	case isNode(role):
		memoryBytes *= nodeMemoryFactor
	case l != consentLane:
		memoryBytes *= credentialMemoryFactor
	}
	if count := l.slotCount + int(math.Ceil(l.slotsPerCore*float64(runtime.GOMAXPROCS(0)))); count > 0 {
		created.slots = semaphore.NewWeighted(int64(count))
	}
	if memoryBytes > 0 {
		created.memory = admission.NewBudget(memoryBytes)
	}
	if created.isPublic && l == consentLane {
		created.memory.LimitWaiters(maxWaitingBatchCount)
	}
	stored, _ := p.byKey.LoadOrStore(poolKey{l, role}, created)
	return stored.(*pool)
}

func isNode(role pki.Role) bool { return role.GetServerName() != "" }
