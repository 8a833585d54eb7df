package client

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/test/fault/history"
)

type uploadKey struct{ bucket, key, uploadID string }

type uploadState struct {
	creation *history.Operation
	// hasOtherContent is set once a part was sent that does not belong to the content of creation.
	hasOtherContent atomic.Bool
}

// SetDeletionsHeld sets history.Operation.MayBeHeld for later requests that a recovered range can refuse.
func (c *Client) SetDeletionsHeld(areHeld bool) {
	c.recoveryEnd.Store(math.MaxInt64)
	c.areDeletionsHeld.Store(areHeld)
}

// RecordRecoveryEnd exempts the uploads that are created from now on from the hold.
func (c *Client) RecordRecoveryEnd() { c.recoveryEnd.Store(int64(c.history.GetTime())) }

func (c *Client) recordUpload(operation *history.Operation) {
	if request := &operation.Request; request.Kind == history.CreateUpload && operation.Response.IsSuccess() {
		c.uploads.Store(uploadKey{request.Bucket, request.Key, operation.Response.UploadID}, &uploadState{creation: operation})
	}
}

// evaluateHold returns history.Operation.MayBeHeld for request, and updates the state of its upload.
func (c *Client) evaluateHold(request *history.Request) bool {
	value, found := c.uploads.Load(uploadKey{request.Bucket, request.Key, request.UploadID})
	if !found || request.Kind.IsRead() {
		return request.Kind.IsDelete() && request.VersionID != "" && c.areDeletionsHeld.Load()
	}
	upload := value.(*uploadState)
	if request.Kind == history.UploadPart && request.Content != upload.creation.Request.Content {
		upload.hasOtherContent.Store(true)
	}
	return c.areDeletionsHeld.Load() && upload.creation.Call < time.Duration(c.recoveryEnd.Load()) &&
		(request.Kind == history.AbortUpload || upload.hasOtherContent.Load())
}
