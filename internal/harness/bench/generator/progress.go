package generator

import (
	"context"
	"encoding/json"
	"io"
	"sync"
	"time"
)

const progressInterval = 500 * time.Millisecond

// Progress is one JSON line of a generator's progress output.
type Progress struct {
	// AcknowledgedUploads counts uploads since the previous line, by aggregator name.
	AcknowledgedUploads map[string]int `json:"acknowledged_uploads"`
}

type progressCounter struct {
	mutex   sync.Mutex
	current map[string]int
}

func (c *progressCounter) countUpload(aggregator string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil {
		c.current = make(map[string]int)
	}
	c.current[aggregator]++
}

// writeProgress writes a line for each interval with uploads, until ctx ends or output fails.
func (c *progressCounter) writeProgress(ctx context.Context, output io.Writer) {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for encoder := json.NewEncoder(output); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		c.mutex.Lock()
		counts := c.current
		c.current = nil
		c.mutex.Unlock()
		if counts != nil && encoder.Encode(Progress{counts}) != nil {
			return
		}
	}
}
