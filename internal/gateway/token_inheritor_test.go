package gateway

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/gateway/upload"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// recreateBucket replaces testBucket by one to which no token is copied.
func (c *fakeCluster) recreateBucket() {
	c.replaceBucket()
	c.buckets[testBucket].PredecessorIds = append([]uint64{c.deletedBucket.Id}, c.deletedBucket.PredecessorIds...)
}

func (c *fakeCluster) deleteAllVersions(g *Gateway) {
	page, err := g.ListVersions(c.t.Context(), &ListRequest{Bucket: testBucket, MaxEntries: MaxPageSize})
	require.NoError(c.t, err)
	for _, entry := range page.Entries {
		name := VersionName{ObjectName{Bucket: testBucket, Key: string(entry.Key)}, string(AppendListedVersionID(nil, entry))}
		_, err := g.DeleteObject(c.t.Context(), &DeleteObjectRequest{VersionName: name})
		require.NoError(c.t, err)
	}
}

// Each request takes another path to the range.
func TestRetryKeepsItsOutcomeBeforeTheTokensAreCopied(t *testing.T) {
	target := ObjectName{Bucket: testBucket, Key: "new"}
	makePut := func(size int, precondition *pb.Precondition) func(*Gateway, Caller) (any, error) {
		return func(g *Gateway, caller Caller) (any, error) {
			result, err := g.PutObject(t.Context(), &PutObjectRequest{
				Caller: caller, ObjectName: target, Body: makeBody(generateBytes(size)), Precondition: precondition,
			})
			return result.VersionID, err
		}
	}
	requests := map[string]func(*Gateway, Caller) (any, error){
		"empty":       makePut(0, nil),
		"batched":     makePut(1, nil),
		"streamed":    makePut(object.ChunkSize+1, nil),
		"conditional": makePut(upload.MaxGroupedChunkSize+1, &pb.Precondition{IfNoneMatch: []string{"*"}}),
		"copy": func(g *Gateway, caller Caller) (any, error) {
			result, err := g.CopyObject(t.Context(), &CopyObjectRequest{Caller: caller, ObjectName: target, Source: CopySource{VersionName: currentTestVersion}})
			return result.VersionID, err
		},
		"deletion": func(g *Gateway, caller Caller) (any, error) {
			result, err := g.DeleteObject(t.Context(), &DeleteObjectRequest{Caller: caller, VersionName: currentTestVersion})
			return result.VersionID, err
		},
		"upload": func(g *Gateway, caller Caller) (any, error) {
			id, err := g.CreateUpload(t.Context(), &CreateUploadRequest{Caller: caller, ObjectName: testName})
			if err != nil {
				return nil, err
			}
			name := UploadName{ObjectName: testName, UploadID: id}
			part, err := g.UploadPart(t.Context(), &UploadPartRequest{Caller: caller, UploadName: name, PartNumber: 1, Body: makeBody([]byte("a"))})
			if err != nil {
				return nil, err
			}
			result, err := g.CompleteUpload(t.Context(), &CompleteUploadRequest{
				Caller: caller, UploadName: name, Parts: []CompletedPart{{Number: 1, ETag: string(object.AppendETag(nil, part.MD5[:], 0))}},
			})
			return []any{id, result.VersionID}, err
		},
	}
	for name, sendRequest := range requests {
		for _, caller := range []Caller{testCaller, {AccessKeyID: "agent", ClientToken: "token"}} {
			for _, isDeleted := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/token=%s/deleted=%t", name, caller.ClientToken, isDeleted), func(t *testing.T) {
					cluster, g := newFakeCluster(t)
					putBytes(t, g, testName.Key, []byte("source"))
					original, err := sendRequest(g, caller)
					require.NoError(t, err)
					cluster.deleteAllVersions(g)
					cluster.recreateBucket()
					cluster.recreateBucket()
					if isDeleted {
						cluster.deleteBucket()
					} else {
						putBytes(t, cluster.newGateway(0), target.Key, nil)
					}
					// The first gateway has cached the oldest ID, and the second looks up the newest.
					for _, retrying := range []*Gateway{g, cluster.newGateway(0)} {
						retried, err := sendRequest(retrying, caller)
						require.NoError(t, err)
						require.Equal(t, original, retried)
					}
					if !isDeleted {
						require.Equal(t, 1, countVersions(t, g))
					}
				})
			}
		}
	}
}

func TestGatewayAsksAPredecessorOnlyDuringTheInheritance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, g := newFakeCluster(t)
		cluster.recreateBucket()
		queryCount := 0
		cluster.beforeQuery = func(keys.RangeKey) { queryCount++ }
		deleteObject := func(caller Caller) {
			_, err := g.DeleteObject(t.Context(), &DeleteObjectRequest{Caller: caller, VersionName: currentTestVersion})
			require.NoError(t, err)
		}
		deleteObject(Caller{})
		require.Zero(t, queryCount, "a generated token has no earlier attempt")
		time.Sleep(inheritanceCheckInterval)
		deleteObject(Caller{ClientToken: "first"})
		deleteObject(Caller{ClientToken: "second"})
		require.Equal(t, 2, queryCount)

		cluster.buckets[testBucket].PredecessorIds = nil
		time.Sleep(inheritanceCheckInterval)
		deleteObject(Caller{ClientToken: "third"})
		queryCount = 0
		deleteObject(Caller{ClientToken: "fourth"})
		require.Zero(t, queryCount)

		for range 20 {
			cluster.deleteAllVersions(g)
			cluster.recreateBucket()
			time.Sleep(inheritanceCheckInterval)
			_, err := g.GetBucket(t.Context(), testBucket)
			require.NoError(t, err)
		}
		require.Len(t, g.inheritor.listInheritances(), 1)
	})
}
