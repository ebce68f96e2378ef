package portal

import (
	"bytes"
	"net/http"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// minCompressedBytes is about one packet, which compression cannot shorten.
const minCompressedBytes = 1 << 10

// compressors is indexed by level. One has about 1 MB, so none is held during a write to a browser.
var compressors [gzip.BestCompression + 1]sync.Pool

func compressBody(body []byte, level int) []byte {
	compressor, isReused := compressors[level].Get().(*gzip.Writer)
	if !isReused {
		compressor, _ = gzip.NewWriterLevel(nil, level) // The level is valid.
	}
	defer compressors[level].Put(compressor)
	output := bytes.NewBuffer(make([]byte, 0, len(body)/2))
	compressor.Reset(output)
	_, _ = compressor.Write(body) // A bytes.Buffer does not fail.
	_ = compressor.Close()
	return output.Bytes()
}

// selectEncoding returns body, or the result of compress, and sets the response's headers to match.
func selectEncoding(writer http.ResponseWriter, request *http.Request, body []byte, compress func() []byte) []byte {
	writer.Header().Set("Vary", "Accept-Encoding")
	if len(body) < minCompressedBytes || !strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		return body
	}
	writer.Header().Set("Content-Encoding", "gzip")
	return compress()
}
