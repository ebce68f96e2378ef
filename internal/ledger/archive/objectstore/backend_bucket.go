package objectstore

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/vuong-health-commons/fedfence/internal/node"
)

const (
	maxErrorBodyBytes   = 64 << 10
	maxListingPageBytes = 64 << 20
)

type bucketBackend struct {
	Settings
	client *minio.Client
}

func newBucketBackend(s Settings) (*bucketBackend, error) {
	endpoint, err := url.Parse(s.Endpoint)
	if err != nil || len(endpoint.Path) > 1 || (endpoint.Scheme != "https" && (endpoint.Scheme != "http" || !net.ParseIP(endpoint.Hostname()).IsLoopback())) {
		return nil, fmt.Errorf("endpoint is %q, expected https://HOST[:PORT], or http with a loopback address", s.Endpoint)
	}
	if s.Bucket == "" || s.AccessKeyID == "" || s.SecretAccessKey == "" {
		return nil, errors.New("bucket, access_key_id and secret_access_key are required")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	return newBackendWithTransport(s, endpoint, transport)
}

func newBackendWithTransport(s Settings, endpoint *url.URL, transport http.RoundTripper) (*bucketBackend, error) {
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(s.AccessKeyID, s.SecretAccessKey, ""), Secure: endpoint.Scheme == "https", Region: s.Region,
		Transport:  listingValidator{notFoundValidator{node.ProgressTransport{RoundTripper: transport}}},
		MaxRetries: 1, // The callers retry, and may have another source.
	})
	return &bucketBackend{s, client}, err
}

// notFoundValidator fails a request with status 404 unless its body has the S3 error NoSuchKey. Any other is
// about the endpoint or the bucket, but minio-go reports a proxy's plain 404 as NoSuchKey too.
type notFoundValidator struct{ http.RoundTripper }

func (v notFoundValidator) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := v.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusNotFound {
		return response, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	var failure minio.ErrorResponse
	if xml.Unmarshal(body, &failure) != nil {
		return nil, errors.New("status 404 without an S3 error, as from a proxy")
	} else if failure.Code != minio.NoSuchKey {
		return nil, fmt.Errorf("status 404 with the S3 error %.80q", failure.Code)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// listingValidator fails a listing with status 200 unless its root element is that of a listing.
// minio-go takes any other well-formed document, such as a proxy's page, for an empty one.
type listingValidator struct{ http.RoundTripper }

func (v listingValidator) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := v.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !request.URL.Query().Has("list-type") {
		return response, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxListingPageBytes))
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	var root struct{ XMLName xml.Name }
	// S3 names it ListBucketResult. The prefix also admits a store that names it after the operation.
	if xml.Unmarshal(body, &root) != nil || !strings.HasPrefix(root.XMLName.Local, "List") {
		return nil, errors.New("status 200 without an S3 listing, as from a proxy")
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

func (b *bucketBackend) String() string { return fmt.Sprintf("bucket %s at %s", b.Bucket, b.Endpoint) }

// describeError does not wrap err, because callers would take its timeout for their own. It returns nil for nil.
func (b *bucketBackend) describeError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	message := fmt.Sprintf("%s object %s in bucket %s: %v", operation, name, b.Bucket, err)
	switch response := minio.ToErrorResponse(err); {
	case response.StatusCode == 0:
		return fmt.Errorf("%s: %w", message, ErrUnreachable)
	case response.Code == minio.InvalidObjectState:
		return fmt.Errorf("%s: %w", message, ErrArchived)
	case response.Code == minio.NoSuchKey:
		return fmt.Errorf("%s: %w", message, fs.ErrNotExist)
	}
	return errors.New(message)
}

// getBytes returns the errors of minio-go.
func (b *bucketBackend) getBytes(ctx context.Context, name string, maxSizeBytes int64) ([]byte, error) {
	ctx, cancel := node.WithProgressTimeout(ctx, transferTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if maxSizeBytes < MaxObjectBytes {
		_ = options.SetRange(0, maxSizeBytes-1) // It fails only for a negative range.
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.Bucket, name, options)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, maxSizeBytes))
}

func (b *bucketBackend) GetObject(ctx context.Context, name string) ([]byte, error) {
	data, err := b.getBytes(ctx, name, MaxObjectBytes)
	return data, b.describeError("read", name, err)
}

func (b *bucketBackend) PutObject(ctx context.Context, name string, data []byte) error {
	ctx, cancel := node.WithProgressTimeout(ctx, transferTimeout)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	info, err := b.client.PutObject(ctx, b.Bucket, name, bytes.NewReader(data), int64(len(data)), options)
	if err == nil && info.ETag == "" {
		err = errors.New("status 200 without an ETag, as from a proxy")
	}
	return b.describeError("write", name, err)
}

func (b *bucketBackend) DeleteObject(ctx context.Context, name string) error {
	ctx, cancel := node.WithProgressTimeout(ctx, transferTimeout)
	defer cancel()
	return ignoreAbsence(b.describeError("delete", name, b.client.RemoveObject(ctx, b.Bucket, name, minio.RemoveObjectOptions{})))
}

// listObjectKeys returns them without options.Prefix.
func (b *bucketBackend) listObjectKeys(ctx context.Context, options minio.ListObjectsOptions) (keys []string, err error) {
	for object := range b.client.ListObjectsIter(ctx, b.Bucket, options) {
		if object.Err != nil {
			return nil, b.describeError("list", options.Prefix+"*", object.Err)
		}
		keys = append(keys, strings.TrimPrefix(object.Key, options.Prefix))
	}
	return keys, context.Cause(ctx) // The iterator ends without an error when ctx does.
}

func (b *bucketBackend) ListNames(ctx context.Context, directory, startAfter string) ([]string, error) {
	options := minio.ListObjectsOptions{Prefix: directory + "/", Recursive: true}
	if startAfter != "" {
		options.StartAfter = options.Prefix + startAfter
	}
	names, err := b.listObjectKeys(ctx, options)
	slices.Sort(names)
	// SeaweedFS also lists empty directories.
	return slices.DeleteFunc(names, func(name string) bool { return name <= startAfter || strings.HasSuffix(name, "/") }), err
}

func (b *bucketBackend) ListDirectories(ctx context.Context) (names []string, err error) {
	keys, err := b.listObjectKeys(ctx, minio.ListObjectsOptions{})
	for _, key := range keys {
		if name, isDirectory := strings.CutSuffix(key, "/"); isDirectory {
			names = append(names, name)
		}
	}
	return names, err
}
