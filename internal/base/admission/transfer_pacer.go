package admission

import (
	"io"
	"sync"
	"time"
)

const (
	// transferBytesPerToken is about the traffic of one consent write, and gives transfers at least 100 KB/s.
	transferBytesPerToken = 4 << 10
	// transferDelayFactor divides the Pacer's target, so that transfers yield before the handshakes of any replica on the link.
	transferDelayFactor = 2
	// A longer chunk would continue at full speed after the link has become congested.
	maxTransferChunkBytes = 128 << 10
	tokenPollInterval     = 5 * time.Millisecond
)

// TransferPacer gives bulk transfers only the part of a congested link that consent writes and Raft leave.
// It is safe for concurrent use. See journal/decisions/bounded-retries.md.
type TransferPacer struct {
	// GetQueueDelay returns the queueing delay of the link. It must not block.
	GetQueueDelay func() time.Duration

	// mutex is held during a wait for a token, so that transfers take turns.
	mutex sync.Mutex
	pacer Pacer
}

// awaitBytes returns how many of byteCount bytes may be transferred now, which is at least one token's.
func (p *TransferPacer) awaitBytes(byteCount int) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; ; time.Sleep(tokenPollInterval) {
		p.pacer.RefillTokens(time.Now(), transferDelayFactor*p.GetQueueDelay())
		if tokenCount := min(p.pacer.GetTokenCount(), (byteCount-1)/transferBytesPerToken+1); tokenCount > 0 {
			p.pacer.TakeTokens(tokenCount)
			return min(byteCount, tokenCount*transferBytesPerToken)
		}
	}
}

// WrapWriter returns a writer that passes bytes to writer at the pacer's rate.
func (p *TransferPacer) WrapWriter(writer io.Writer) io.Writer { return pacedWriter{writer, p} }

// WrapReader returns a reader whose reads return once the pacer's rate covers their bytes.
func (p *TransferPacer) WrapReader(reader io.ReadCloser) io.ReadCloser { return pacedReader{reader, p} }

type pacedWriter struct {
	writer io.Writer
	pacer  *TransferPacer
}

func (w pacedWriter) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		count := w.pacer.awaitBytes(min(len(data)-writtenCount, maxTransferChunkBytes))
		count, err = w.writer.Write(data[writtenCount:][:count])
		writtenCount += count
	}
	return writtenCount, err
}

type pacedReader struct {
	io.ReadCloser
	pacer *TransferPacer
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer[:min(len(buffer), maxTransferChunkBytes)])
	for remainingCount := count; remainingCount > 0; {
		remainingCount -= r.pacer.awaitBytes(remainingCount)
	}
	return count, err
}
