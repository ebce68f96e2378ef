package privacy

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
)

// Seed determines the noise of one round. Whoever learns it can subtract that noise.
type Seed [32]byte

// NewSeed returns a seed from the operating system's random generator.
func NewSeed() Seed {
	var seed Seed
	rand.Read(seed[:])
	return seed
}

// SeedRecord is one line of a benchmark cluster's seed file. A round has
// a record for each coordinator that drew its noise.
type SeedRecord struct {
	Study uint32
	Round uint64
	Seed  Seed
}

const seedRecordFormat = "%d %d %x\n"

// FormatLine returns the record's line, with its line feed.
func (r SeedRecord) FormatLine() string {
	return fmt.Sprintf(seedRecordFormat, r.Study, r.Round, r.Seed[:])
}

// ReadSeedRecords parses a seed file.
func ReadSeedRecords(reader io.Reader) ([]SeedRecord, error) {
	var records []SeedRecord
	lines := bufio.NewScanner(reader)
	for lines.Scan() {
		var record SeedRecord
		var seed []byte
		if _, err := fmt.Sscanf(lines.Text(), seedRecordFormat, &record.Study, &record.Round, &seed); err != nil || len(seed) != len(record.Seed) {
			return nil, fmt.Errorf("line %d of the seed file is malformed, expected a study ID, a round and %d hexadecimal bytes", len(records)+1, len(record.Seed))
		}
		record.Seed = Seed(seed)
		records = append(records, record)
	}
	return records, lines.Err()
}
