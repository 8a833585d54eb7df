package s3api

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// objectMetadata has one versioned bucket for every name, in ranges without Raft. A request about unavailableKey waits for its context.
type objectMetadata struct {
	gateway.Metadata
	bucket *pb.Bucket
	mutex  sync.Mutex
	store  *objectstatetest.Store
}

const unavailableKey, bucketAccountID = "unavailable", "123456789012"

func (m *objectMetadata) QuerySystem(context.Context, keys.RangeKey, *pb.SystemQuery) (*pb.SystemResult, error) {
	return &pb.SystemResult{Buckets: []*pb.Bucket{m.bucket.CloneVT()}}, nil
}

func (m *objectMetadata) waitForRange(ctx context.Context, key keys.RangeKey) error {
	if bytes.Equal(key, keys.MakeObjectKey(m.bucket.Id, unavailableKey)) {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (m *objectMetadata) Propose(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	if err := m.waitForRange(ctx, key); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	outcome := m.store.ApplyCommand(key, command)
	return outcome, object.DecodeError(outcome.Error)
}

func (m *objectMetadata) Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	if err := m.waitForRange(ctx, key); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	result := m.store.RunQuery(key, query)
	return result, object.DecodeError(result.Error)
}

// readyCluster adds the key "user", whose policy allows only reads, and the key "costly", whose policy is costly to evaluate.
type readyCluster struct{ testCluster }

func (readyCluster) IsReady() bool { return true }

func (c readyCluster) GetPrincipal(ctx context.Context, id, accountID string) (*authorization.Principal, error) {
	document := authorization.GetBuiltinDocument("AmazonS3ReadOnlyAccess")
	if id == "costly" {
		document = []byte(`{"Statement": {"Effect": "Deny", "Action": "s3:*", "Resource": "arn:aws:s3:::*` + strings.Repeat("?", 500) + `x*"}}`)
	} else if id != "user" {
		return c.testCluster.GetPrincipal(ctx, id, accountID)
	}
	return authorization.NewPrincipal(&pb.Principal{
		Key: &pb.AccessKey{Id: id, Secret: testSecret, AccountId: bucketAccountID}, Account: &pb.Account{Id: bucketAccountID},
		User: &pb.User{InlinePolicies: []*pb.PolicyDocument{{Content: document}}},
	}, &authorization.PolicyCache{})
}

type emptyVolumes struct{ gateway.Volumes }

func (emptyVolumes) AreDisksFull() bool { return false }

var localKey = func() *clusterkey.Key {
	secret := clusterkey.Secret{}
	key, _ := secret.UnwrapKey(secret.CreateWrappedKey())
	return key
}()

// newLocalServer returns a server without a listener, so that it can run in a synctest bubble.
func newLocalServer(t *testing.T, options Options) *Server {
	config := &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED}
	metadata := &objectMetadata{bucket: &pb.Bucket{Id: 1, Name: "bucket", AccountId: bucketAccountID, Config: config}, store: objectstatetest.NewStore(t)}
	require.Nil(t, metadata.store.ConfigureBucket(metadata.bucket.Id, config))
	cluster := readyCluster{testCluster{testTime}}
	options.Cluster, options.Logger, options.GetKey = cluster, slog.New(slog.DiscardHandler), func() *clusterkey.Key { return localKey }
	options.Gateway = gateway.New(gateway.Options{Metadata: metadata, Volumes: emptyVolumes{}, Cluster: cluster, GetKey: options.GetKey, Logger: options.Logger})
	server, err := NewServer(options)
	require.NoError(t, err)
	return server
}

// localResponse adds the methods that a whole request needs.
type localResponse struct{ recordedResponse }

func newLocalResponse() *localResponse {
	return &localResponse{recordedResponse{header: http.Header{}}}
}

func (*localResponse) ConfirmClient()                   {}
func (*localResponse) GetTransfer() httpserver.Transfer { return httpserver.Transfer{} }

// serveLocalRequest is sendRequest without a connection. ctx ends when the client has disconnected.
func serveLocalRequest(ctx context.Context, t *testing.T, server *Server, accessKeyID, requestLine, body string, headers ...string) *localResponse {
	method, target, _ := strings.Cut(requestLine, " ")
	signed := httptest.NewRequest(method, "http://localhost"+target, strings.NewReader(body))
	for _, header := range append(headers, "x-amz-content-sha256: UNSIGNED-PAYLOAD") {
		name, value, _ := strings.Cut(header, ": ")
		signed.Header.Set(name, value)
	}
	credentials := aws.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: testSecret}
	assert.NoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, signed, "UNSIGNED-PAYLOAD", "s3", "us-east-1", testTime))
	request := &httpserver.Request{
		Context: ctx, Method: method, Path: signed.URL.Path, RawQuery: signed.URL.RawQuery, RemoteAddress: "127.0.0.1:1",
		ContentLength: signed.ContentLength, Body: signed.Body,
		Header: httpserver.Fields{{Name: "host", Value: signed.Host}, {Name: "content-length", Value: fmt.Sprint(len(body))}},
	}
	for name := range signed.Header {
		request.Header = append(request.Header, httpserver.Field{Name: strings.ToLower(name), Value: signed.Header.Get(name)})
	}
	response := newLocalResponse()
	server.serveRequest(response, request)
	return response
}

func makeDeleteDocument(objectKeys ...string) string {
	return "<Delete><Object><Key>" + strings.Join(objectKeys, "</Key></Object><Object><Key>") + "</Key></Object></Delete>"
}

// The upload has no parts, so a completion that reaches its range gets InvalidPart.
func TestUnavailableRangeBlocksNoOtherLargeCompletions(t *testing.T) {
	checkCompletionsBesideUnavailableRange(t, 1000, 100)
	checkCompletionsBesideUnavailableRange(t, object.MaxPartCount, 30)
	checkCompletionsBesideUnavailableRange(t, object.MaxPartCount, 30, "x-amz-checksum-type: FULL_OBJECT")
}

func checkCompletionsBesideUnavailableRange(t *testing.T, partCount, blockedCount int, headers ...string) {
	synctest.Test(t, func(t *testing.T) {
		server, parts := newLocalServer(t, Options{}), []byte{}
		for number := range partCount {
			parts = fmt.Appendf(parts, "<Part><PartNumber>%d</PartNumber><ETag>%032x</ETag></Part>", number+1, number)
		}
		document := "<CompleteMultipartUpload>" + string(parts) + "</CompleteMultipartUpload>"
		creation := serveLocalRequest(t.Context(), t, server, "root", "POST /bucket/key?uploads", "")
		require.Equal(t, http.StatusOK, creation.status, creation.body.String())
		var upload struct {
			ID string `xml:"UploadId"`
		}
		require.NoError(t, xml.Unmarshal([]byte(creation.body.String()), &upload))
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		var requests sync.WaitGroup
		defer requests.Wait()
		defer cancel()
		completeUpload := func(key string) *localResponse {
			return serveLocalRequest(ctx, t, server, "root", "POST /bucket/"+key+"?uploadId="+upload.ID, document, headers...)
		}
		for range blockedCount {
			require.Contains(t, completeUpload("key").body.String(), "InvalidPart")
			requests.Go(func() { completeUpload(unavailableKey) })
			synctest.Wait()
		}
		require.Contains(t, completeUpload("key").body.String(), "InvalidPart")
	})
}

func TestLargeBodiesFillOnlyTheirTenantsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 4 << 20
		server := new(Server)
		makeCall := func(tenant string) *call {
			return makeCallWithResponse(t, server, http.MethodGet, tenant, 2*maxUnchargedSize)
		}
		first := makeCall("stalled")
		for c := first; c.waitForDocumentMemory(size) == nil; c = makeCall("stalled") {
			require.Less(t, server.documentMemory.GetSize(), int64(documentMemorySize))
		}
		require.NoError(t, makeCall("stalled").chargeResponse())
		time.AfterFunc(time.Second, first.releaseDocumentMemory)
		require.NoError(t, makeCall("stalled").waitForDocumentMemory(size))
		require.NoError(t, makeCall("other").waitForDocumentMemory(size))
	})
}

func TestUnavailableRangeBlocksNoOtherDeleteObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newLocalServer(t, Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		var requests sync.WaitGroup
		defer requests.Wait()
		defer cancel()
		deleteKeys := func(key string) *localResponse {
			return serveLocalRequest(ctx, t, server, "root", "POST /bucket?delete", makeDeleteDocument(slices.Repeat([]string{key}, 128)...))
		}
		for range 20 {
			requests.Go(func() { deleteKeys(unavailableKey) })
		}
		synctest.Wait()
		startedAt := time.Now()
		require.Equal(t, http.StatusOK, deleteKeys("key").status)
		require.LessOrEqual(t, time.Since(startedAt), 2*deletionStallTimeout)
	})
}

func TestBurstOfDeleteObjectsWaitsForItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, runningCount = 300, 16
		server, document := newLocalServer(t, Options{}), makeDeleteDocument(slices.Repeat([]string{strings.Repeat("k", 50)}, maxDeleteCount)...)
		for index := range runningCount {
			ctx := admission.WithRequest(t.Context(), admission.MakeOwner(fmt.Sprint("tenant-", index), ""), admission.ClassBulk)
			release, err := server.gateway.ReserveDeletions(ctx, maxDeleteCount)
			require.NoError(t, err)
			time.AfterFunc(largeBodyTimeout+time.Second, release)
		}
		var requests sync.WaitGroup
		defer requests.Wait()
		for range requestCount {
			// The policy of this key denies each item, so that the batch ends without a command.
			requests.Go(func() {
				assert.Equal(t, http.StatusOK, serveLocalRequest(t.Context(), t, server, "user", "POST /bucket?delete", document).status)
			})
		}
	})
}

func TestDeleteObjectsEvaluatesNoPoliciesAfterADisconnect(t *testing.T) {
	t.Parallel()
	server := newLocalServer(t, Options{})
	document := makeDeleteDocument(slices.Repeat([]string{"key"}, maxDeleteCount)...)
	ctx, cancel := context.WithCancel(t.Context())
	require.Equal(t, maxDeleteCount, strings.Count(serveLocalRequest(ctx, t, server, "user", "POST /bucket?delete", document).body.String(), "AccessDenied"))
	cancel()
	require.NotContains(t, serveLocalRequest(ctx, t, server, "user", "POST /bucket?delete", document).body.String(), "AccessDenied")
}

func TestOnlyCostlyEvaluationsWaitForTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newLocalServer(t, Options{})
		server.evaluations = authorization.NewEvaluationGate(1, nil)
		// measureDenial sends a request while the only slot is taken for a second.
		measureDenial := func(accessKeyID, requestLine, body string, headers ...string) time.Duration {
			var holder sync.WaitGroup
			defer holder.Wait()
			holder.Go(func() {
				assert.NoError(t, server.evaluations.RunWork(t.Context(), admission.Owner{}, func() { time.Sleep(time.Second) }))
			})
			synctest.Wait()
			startedAt := time.Now()
			response := serveLocalRequest(t.Context(), t, server, accessKeyID, requestLine, body, headers...)
			require.Equal(t, http.StatusForbidden, response.status, response.body.String())
			return time.Since(startedAt)
		}
		deletion := "DELETE /bucket/" + strings.Repeat("k", 1000)
		require.Zero(t, measureDenial("user", deletion, ""))
		require.Equal(t, time.Second, measureDenial("costly", deletion, ""))
		publicPolicy := `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "*"}}`
		require.Equal(t, time.Second, measureDenial("root", "PUT /bucket?policy", publicPolicy))

		rule := &pb.CorsRule{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"GET"}, AllowedHeaders: slices.Repeat([]string{"a"}, 1000)}
		bucket, err := authorization.NewBucket(&pb.Bucket{Name: "shared", Access: &pb.BucketAccess{Cors: &pb.CorsRules{Rules: []*pb.CorsRule{rule}}}})
		require.NoError(t, err)
		server.buckets.PutEntry("shared", bucket.MakeCacheEntry(server.tracker.TakeStamp()))
		for nameCount, expectedDuration := range map[int]time.Duration{1: 0, 100: time.Second} {
			require.Equal(t, expectedDuration, measureDenial("root", "OPTIONS /shared", "", "origin: https://example.com",
				"access-control-request-method: GET", "access-control-request-headers: "+strings.Repeat("b,", nameCount)))
		}
	})
}

func TestLifecycleIsReadOnlyWithinTheTenantsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, owner := newLocalServer(t, Options{}), admission.MakeOwner("bucket", "bucket")
		readLifecycle := func() string {
			return serveLocalRequest(t.Context(), t, server, "root", "GET /bucket?lifecycle", "").body.String()
		}
		require.Contains(t, readLifecycle(), "NoSuchLifecycleConfiguration")
		require.Zero(t, server.documentMemory.GetSize())
		server.documentMemory.AddSize(owner, documentMemorySize-maxDocumentSize)
		require.Contains(t, readLifecycle(), "SlowDown")
	})
}
