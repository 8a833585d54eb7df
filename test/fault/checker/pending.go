package checker

import (
	"math"
	"net/http"
	"slices"

	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	// unknownETag stands for the ETag of a pending write until a read shows it.
	unknownETag = "unknown"
	// endOfHistory is the return time of a pending operation.
	endOfHistory = math.MaxInt64
)

// isPending reports whether operation is a mutation without a definitive
// response. It may take effect at any time after its call, or never.
func isPending(operation *history.Operation) bool {
	return !operation.Request.Kind.IsRead() && !operation.Response.IsDefinitive()
}

// assumeSuccess returns a copy of a pending operation that succeeds after the end of the history.
func assumeSuccess(pending *history.Operation, etag, version string) *history.Operation {
	resolved := *pending
	resolved.Response, resolved.Return = history.Response{Status: http.StatusOK, ETag: etag, VersionID: version}, endOfHistory
	return &resolved
}

// resolveReadWrites assumes the success of each pending write whose content was
// read under a version ID that no acknowledged write has.
func resolveReadWrites(operations []*history.Operation) []*history.Operation {
	if !slices.ContainsFunc(operations, isPending) {
		return operations
	}
	type contentID struct {
		objectID
		content history.Content
	}
	versions, _ := indexVersions(operations)
	reads := map[contentID]*history.Response{}
	for _, read := range operations {
		id := versionID{getObjectID(read), read.Response.VersionID}
		if read.Request.Kind == history.GetObject && read.Response.IsSuccess() && versions[id] == nil {
			reads[contentID{id.objectID, read.Response.Content}] = &read.Response
		}
	}
	operations = slices.Clone(operations)
	for index, write := range operations {
		id := contentID{getObjectID(write), write.Request.Content}
		if read := reads[id]; read != nil && isPending(write) && write.Request.Kind.CreatesVersion() {
			operations[index] = assumeSuccess(write, read.ETag, read.VersionID)
			delete(reads, id)
		}
	}
	return operations
}

// resolveListedWrite assumes the success of the one pending write of a key. It
// takes the ETag and version ID from listed entries that no acknowledged write explains.
func resolveListedWrite(pending *history.Operation, operations []*history.Operation) *history.Operation {
	isAcknowledged := map[string]bool{"": true}
	for _, write := range operations {
		if write.Request.Key == pending.Request.Key && !write.Request.Kind.IsRead() && write.Response.IsSuccess() {
			isAcknowledged[write.Response.ETag], isAcknowledged[write.Response.VersionID] = true, true
		}
	}
	resolved := assumeSuccess(pending, "", "unknown")
	if pending.Request.Kind.CreatesVersion() {
		resolved.Response.ETag = unknownETag
	}
	for _, listing := range operations {
		if listing.Response.Page == nil {
			continue
		}
		for _, entry := range listing.Response.Page.Entries {
			if entry.Key != pending.Request.Key {
				continue
			}
			if !isAcknowledged[entry.ETag] && pending.Request.Kind.CreatesVersion() {
				resolved.Response.ETag = entry.ETag
			}
			if !isAcknowledged[entry.VersionID] {
				resolved.Response.VersionID = entry.VersionID
			}
		}
	}
	return resolved
}

// stepPendingWrite returns the state after a pending put or delete takes effect.
func stepPendingWrite(state registerState, request *history.Request) registerState {
	switch {
	case request.IfNoneMatch && state.etag != "", request.IfMatch != "" && request.IfMatch != state.etag && state.etag != unknownETag:
		return state
	case request.Kind.IsDelete():
		return registerState{}
	default:
		return registerState{unknownETag, request.Content}
	}
}

// revealETag returns the ETag that operation shows a key to have, or unknownETag.
func revealETag(operation *history.Operation) string {
	switch request, response := &operation.Request, &operation.Response; {
	case !response.IsSuccess():
	case request.Kind == history.GetObject:
		return response.ETag
	case response.Page != nil && len(response.Page.Entries) == 1:
		return response.Page.Entries[0].ETag
	case request.IfMatch != "":
		return request.IfMatch
	}
	return unknownETag
}
