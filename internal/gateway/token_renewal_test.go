package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/gateway/requesttoken"
	"github.com/rangestore/rangestore/internal/object"
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(destination []byte) (int, error) { return f(destination) }

// makeThrottledBody returns a body of 300 bytes, each of which takes a minute and then calls onByte with its index.
func (c *fakeCluster) makeThrottledBody(onByte func(index int)) Body {
	body, index := makeBody(make([]byte, 300)), 0
	source := body.Reader
	body.Reader = readerFunc(func(destination []byte) (int, error) {
		c.uptime.Add(time.Minute.Microseconds())
		onByte(index)
		index++
		return source.Read(destination[:1])
	})
	return body
}

func TestSmallBodyMayTakeLongerThanTheRetryWindow(t *testing.T) {
	// Another attempt commits at the given minute, or never.
	for _, retryIndex := range []int{-1, 1, 50} {
		cluster, g := newFakeCluster(t)
		body := cluster.makeThrottledBody(func(index int) {
			if index == retryIndex {
				_, err := cluster.newGateway(0).PutObject(t.Context(), &PutObjectRequest{Caller: testCaller, ObjectName: testName, Body: makeBody(make([]byte, 300))})
				require.NoError(t, err)
			}
		})
		_, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: testCaller, ObjectName: testName, Body: body})
		require.NoError(t, err)
		require.Equal(t, 1, countVersions(t, g), "retry index %d", retryIndex)
	}
}

func TestSmallPartMayTakeLongerThanTheRetryWindow(t *testing.T) {
	cluster, g := newFakeCluster(t)
	name := uploadOnePart(t, g, &CreateUploadRequest{ObjectName: testName}, "a").UploadName
	_, err := g.UploadPart(t.Context(), &UploadPartRequest{Caller: testCaller, UploadName: name, PartNumber: 2, Body: cluster.makeThrottledBody(func(int) {})})
	require.NoError(t, err)
}

func TestLateRenewalDoesNotExecuteAnExpiredTokenAgain(t *testing.T) {
	cluster, g := newFakeCluster(t)
	_, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: testCaller, ObjectName: testName, Body: makeBody(make([]byte, 300))})
	require.NoError(t, err)
	body := cluster.makeThrottledBody(func(index int) {
		if index == 1 {
			cluster.uptime.Add(3 * requesttoken.InvocationIDWindow.Microseconds())
		}
	})
	_, err = g.PutObject(t.Context(), &PutObjectRequest{Caller: testCaller, ObjectName: testName, Body: body})
	require.ErrorIs(t, err, object.ServiceUnavailable)
	require.Equal(t, 1, countVersions(t, g))
}
