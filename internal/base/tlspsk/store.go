package tlspsk

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	mathrand "math/rand/v2"
	"sync"
	"time"
)

const (
	// IdentitySize is the size of a Store's tickets.
	IdentitySize = aes.BlockSize
	// MaxEarlyDataSize applies to tickets and to exported keys. Early data are not buffered, so it only ends a connection that never sends Finished.
	MaxEarlyDataSize = 1 << 27
	// BytesPerTicket bounds a Store's memory for each ticket of its capacity.
	BytesPerTicket = 144
)

// Chain is what a server knows of a series of connections.
type Chain struct {
	// Owner is the client that the first connection authenticated.
	Owner [16]byte
	// EndTime is when the chain's tickets expire.
	EndTime time.Time
	// UseCount belongs to the caller.
	UseCount uint16
}

// storeEntry has no pointer, so the garbage collector does not scan a Store.
type storeEntry struct {
	key   secret
	owner [16]byte
	// serialNumber is 0 once the ticket was used.
	serialNumber uint64
	// The offsets are from Store.startTime.
	issueOffset, endOffset time.Duration
	ageAdd                 uint32
	useCount               uint16
	isExternal             bool
}

// Store holds a server's tickets in memory: only the latest one of each owner, so that no client can displace
// the others. When it is full, a new owner replaces a random one. It is safe for concurrent use.
type Store struct {
	startTime time.Time
	// An identity is the encryption of an index and a serial number, so an observer cannot link two tickets.
	identityCipher cipher.Block

	mutex sync.Mutex
	// entries never moves, which would leave copies of its keys. Its unused capacity takes no physical memory.
	entries          []storeEntry
	indexByOwner     map[[16]byte]uint32
	lastSerialNumber uint64
	block            [IdentitySize]byte
}

// NewStore returns a store for the tickets of capacity owners, and at least one.
func NewStore(capacity int) *Store {
	key := make([]byte, aes.BlockSize)
	rand.Read(key)
	identityCipher, _ := aes.NewCipher(key) // The key has a valid size.
	return &Store{startTime: time.Now(), identityCipher: identityCipher, entries: make([]storeEntry, 0, max(capacity, 1)), indexByOwner: make(map[[16]byte]uint32)}
}

// CountOwners returns the number of entries in use.
func (s *Store) CountOwners() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.entries)
}

// addEntry sets the fields of entry that chain has, and replaces the owner's previous entry.
func (s *Store) addEntry(chain Chain, entry storeEntry) (identity [IdentitySize]byte) {
	entry.owner, entry.useCount = chain.Owner, chain.UseCount
	entry.issueOffset = time.Since(s.startTime)
	entry.endOffset = min(chain.EndTime.Sub(s.startTime), entry.issueOffset+maxTicketLifetime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, hasEntry := s.indexByOwner[chain.Owner]
	if !hasEntry {
		if index = uint32(len(s.entries)); len(s.entries) < cap(s.entries) {
			s.entries = s.entries[:index+1]
		} else {
			index = mathrand.N(index)
			delete(s.indexByOwner, s.entries[index].owner)
		}
		s.indexByOwner[chain.Owner] = index
	}
	s.lastSerialNumber++
	entry.serialNumber = s.lastSerialNumber
	s.entries[index] = entry
	binary.BigEndian.PutUint64(s.block[:], uint64(index))
	binary.BigEndian.PutUint64(s.block[8:], entry.serialNumber)
	s.identityCipher.Encrypt(s.block[:], s.block[:])
	return s.block
}

// findEntry returns the unused, unexpired entry of identity. With deletesEntry, no later call finds it.
func (s *Store) findEntry(identity []byte, deletesEntry bool) (entry storeEntry, isFound bool) {
	if len(identity) != IdentitySize {
		return entry, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.identityCipher.Decrypt(s.block[:], identity)
	index, serialNumber := binary.BigEndian.Uint64(s.block[:]), binary.BigEndian.Uint64(s.block[8:])
	if index >= uint64(len(s.entries)) || serialNumber == 0 || s.entries[index].serialNumber != serialNumber {
		return entry, false
	}
	if entry = s.entries[index]; deletesEntry {
		s.entries[index] = storeEntry{owner: entry.owner}
	}
	return entry, time.Since(s.startTime) < entry.endOffset
}

// AddExternalKey stores the first key of chain, and returns the identity for the client's NewExternalTicket.
// The key must be exported from a crypto/tls connection that has authenticated the owner, and be stored only once.
func (s *Store) AddExternalKey(chain Chain, key [sha256.Size]byte) [IdentitySize]byte {
	return s.addEntry(chain, storeEntry{key: key, isExternal: true})
}

// RaiseUseCount gives the unused ticket of chain, if there is one, at least chain.UseCount.
func (s *Store) RaiseUseCount(chain Chain) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The end distinguishes the chains of one owner.
	if index, hasEntry := s.indexByOwner[chain.Owner]; hasEntry && s.entries[index].endOffset == chain.EndTime.Sub(s.startTime) {
		s.entries[index].useCount = max(s.entries[index].useCount, chain.UseCount)
	}
}
