package gateway

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func TestAdmissionGrantsSlotsInOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, admitted := admission{slots: make(chan struct{}, 1)}, make(chan int, 3)
		require.True(t, limiter.acquireSlot())
		for index := range cap(admitted) {
			go func() {
				if limiter.acquireSlot() {
					admitted <- index
				}
			}()
			synctest.Wait()
		}
		for index := range cap(admitted) {
			synctest.Wait()
			require.Empty(t, admitted)
			limiter.releaseSlot()
			require.Equal(t, index, <-admitted)
		}
	})
}

// The waits alternate, so that each reuses a timer that has either expired or been stopped.
func TestAdmissionWaitEndsWithASlotOrTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := admission{slots: make(chan struct{}, 1)}
		require.True(t, limiter.acquireSlot())
		for range 3 {
			start := time.Now()
			require.False(t, limiter.acquireSlot())
			require.Equal(t, maxAdmissionWait, time.Since(start))
			time.AfterFunc(maxAdmissionWait/2, limiter.releaseSlot)
			require.True(t, limiter.acquireSlot())
			require.Equal(t, maxAdmissionWait*3/2, time.Since(start))
		}
	})
}

func TestOnlySmallPartsWaitForAdmissionAndReturnTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, g := newFakeCluster(t)
		g.parts.slots = make(chan struct{}, 1)
		uploadID, err := g.CreateUpload(t.Context(), &CreateUploadRequest{ObjectName: testName})
		require.NoError(t, err)
		makeBody := func(size int) Body { return Body{Reader: bytes.NewReader(generateBytes(size)), Size: int64(size)} }
		uploadPart := func(body Body) error {
			_, err := g.UploadPart(t.Context(), &UploadPartRequest{UploadName: UploadName{testName, uploadID}, PartNumber: 1, Body: body})
			return err
		}
		start, corrupt := time.Now(), makeBody(100)
		corrupt.ExpectedMD5 = make([]byte, 16)
		require.NoError(t, uploadPart(makeBody(100)))
		require.ErrorIs(t, uploadPart(corrupt), object.BadDigest)

		require.True(t, g.parts.acquireSlot())
		require.NoError(t, uploadPart(makeBody(maxSmallSize+1)))
		_, err = g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: makeBody(100)})
		require.NoError(t, err)
		require.Zero(t, time.Since(start))
		require.NoError(t, uploadPart(makeBody(maxSmallSize)))
		require.Equal(t, maxAdmissionWait, time.Since(start))
		require.Len(t, g.parts.slots, 1, "a part without a slot has released one")
	})
}
