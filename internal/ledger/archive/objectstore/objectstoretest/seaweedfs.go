package objectstoretest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
)

// Bucket is on a real server, behind a proxy that adds the answers that only AWS gives.
type Bucket struct {
	// Settings name the proxy, and retain no history on the replicas.
	Settings objectstore.Settings
	// DeniesListing replaces NoSuchKey with AccessDenied.
	DeniesListing atomic.Bool
	// ErrorCodes maps the name of an object to the code of a 403 for each read of it.
	ErrorCodes      sync.Map
	DownloadedBytes atomic.Int64
	// ProxyStatus, unless 0, is the status of a plain text response with which the proxy answers every request itself.
	ProxyStatus atomic.Int32

	t      *testing.T
	client *minio.Client
}

// StartSeaweedFS runs an S3 server with one bucket on loopback until the test
// ends. It skips the test if weed is not in PATH,
// unless FEDFENCE_REQUIRE_DEPENDENCIES is set.
func StartSeaweedFS(t *testing.T) *Bucket {
	testprogram.RequireProgram(t, "weed")
	settings := objectstore.Settings{FormatVersion: objectstore.SettingsFormatVersion, Bucket: "history", AccessKeyID: "test-key", SecretAccessKey: "test-secret"}
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), "weed", "-logtostderr", "server", "-s3", "-dir="+directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
		"-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=32", "-s3.port.iceberg=0",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")
	var ports freeport.Pool
	t.Cleanup(ports.ReleaseAddresses)
	var address string
	var err error
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, suffix := range []string{".grpc", ""} {
			address, err = ports.ReserveAddress()
			require.NoError(t, err)
			_, port, _ := net.SplitHostPort(address)
			command.Args = append(command.Args, fmt.Sprintf("-%s.port%s=%s", service, suffix, port))
		}
	}
	command.Dir = directory
	command.Env = []string{"HOME=" + filepath.Join(directory, "home"), "AWS_ACCESS_KEY_ID=" + settings.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + settings.SecretAccessKey}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(settings.AccessKeyID, settings.SecretAccessKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		require.NoError(collector, client.MakeBucket(t.Context(), settings.Bucket, minio.MakeBucketOptions{}))
	}, time.Minute, 100*time.Millisecond)
	b := &Bucket{Settings: settings, t: t, client: client}
	proxy := httputil.NewSingleHostReverseProxy(client.EndpointURL())
	proxy.ModifyResponse, proxy.ErrorLog = b.modifyResponse, log.New(io.Discard, "", 0)
	front := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if status := int(b.ProxyStatus.Load()); status != 0 {
			http.Error(writer, http.StatusText(status), status)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(front.Close)
	b.Settings.Endpoint, b.Settings.LocalDays = front.URL, new(uint16(0))
	return b
}

func (b *Bucket) modifyResponse(response *http.Response) error {
	if response.Request.Method != http.MethodGet {
		return nil
	}
	code, isDenied := b.ErrorCodes.Load(strings.TrimPrefix(response.Request.URL.Path, "/"+b.Settings.Bucket+"/"))
	if response.StatusCode == http.StatusNotFound && b.DeniesListing.Load() {
		code, isDenied = minio.AccessDenied, true
	}
	if !isDenied {
		b.DownloadedBytes.Add(response.ContentLength)
		return nil
	}
	defer response.Body.Close()
	response.StatusCode, response.Header = http.StatusForbidden, http.Header{}
	response.Body = io.NopCloser(strings.NewReader(fmt.Sprintf("<Error><Code>%s</Code></Error>", code)))
	return nil
}

// PutObject stores data as it is.
func (b *Bucket) PutObject(name string, data []byte) {
	_, err := b.client.PutObject(b.t.Context(), b.Settings.Bucket, name, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{})
	require.NoError(b.t, err)
}

// DeleteObject deletes one object.
func (b *Bucket) DeleteObject(name string) {
	require.NoError(b.t, b.client.RemoveObject(b.t.Context(), b.Settings.Bucket, name, minio.RemoveObjectOptions{}))
}

// ReadObjects maps the name of each object to its stored bytes.
func (b *Bucket) ReadObjects() map[string][]byte {
	objects := make(map[string][]byte)
	for info := range b.client.ListObjectsIter(b.t.Context(), b.Settings.Bucket, minio.ListObjectsOptions{Recursive: true}) {
		require.NoError(b.t, info.Err)
		object, err := b.client.GetObject(b.t.Context(), b.Settings.Bucket, info.Key, minio.GetObjectOptions{})
		require.NoError(b.t, err)
		objects[info.Key], err = io.ReadAll(object)
		require.NoError(b.t, errors.Join(err, object.Close()))
	}
	return objects
}
