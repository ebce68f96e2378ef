package objectstoretest

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
)

// MockBucket is an in-memory S3 server on loopback, which starts at once.
type MockBucket struct {
	Settings objectstore.Settings

	mutex       sync.Mutex
	objects     map[string][]byte
	interceptor func(*http.Request) (status int)
}

// StartMockBucket serves until the test ends.
func StartMockBucket(t testing.TB) *MockBucket {
	b := &MockBucket{objects: make(map[string][]byte)}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	b.Settings = objectstore.Settings{
		FormatVersion: objectstore.SettingsFormatVersion, Endpoint: server.URL, Region: "test", Bucket: "archive", AccessKeyID: "test-key", SecretAccessKey: "test-secret",
	}
	return b
}

// SetInterceptor has interceptor, unless it is nil, called before each request. It may block.
// A result other than 0 is the status of a plain text response, as from a proxy.
func (b *MockBucket) SetInterceptor(interceptor func(*http.Request) (status int)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.interceptor = interceptor
}

// AccessObjects lets access read or change the objects, by name.
func (b *MockBucket) AccessObjects(access func(objects map[string][]byte)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	access(b.objects)
}

func (b *MockBucket) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err == nil && request.Header.Get("X-Amz-Decoded-Content-Length") != "" {
		body, err = io.ReadAll(httputil.NewChunkedReader(bufio.NewReader(bytes.NewReader(body))))
	}
	b.mutex.Lock()
	interceptor, status := b.interceptor, 0
	b.mutex.Unlock()
	if interceptor != nil {
		status = interceptor(request)
	}
	if err != nil || request.Context().Err() != nil {
		status = http.StatusBadRequest
	}
	if status != 0 {
		http.Error(writer, http.StatusText(status), status)
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	name := strings.TrimPrefix(request.URL.Path, "/"+b.Settings.Bucket+"/")
	writer.Header().Set("ETag", `"0"`)
	writer.Header().Set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
	switch object, exists := b.objects[name]; {
	case request.Method == http.MethodPut:
		b.objects[name] = body
	case request.Method == http.MethodDelete:
		delete(b.objects, name)
		writer.WriteHeader(http.StatusNoContent)
	case name == "":
		b.writeListing(writer, request.URL.Query().Get("prefix"), request.URL.Query().Get("start-after"), request.URL.Query().Get("delimiter") != "")
	case exists:
		_, _ = writer.Write(object)
	default:
		http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

func (b *MockBucket) writeListing(writer io.Writer, prefix, startAfter string, hasDelimiter bool) {
	var elements []string
	for _, name := range slices.Sorted(maps.Keys(b.objects)) {
		relativeName, hasPrefix := strings.CutPrefix(name, prefix)
		if directory, _, isNested := strings.Cut(relativeName, "/"); hasPrefix && isNested && hasDelimiter {
			elements = append(elements, "<CommonPrefixes><Prefix>"+prefix+directory+"/</Prefix></CommonPrefixes>")
		} else if hasPrefix && name > startAfter {
			elements = append(elements, "<Contents><Key>"+name+"</Key></Contents>")
		}
	}
	fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", strings.Join(slices.Compact(elements), ""))
}
