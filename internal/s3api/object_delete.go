package s3api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxDeleteCount    = 1000
	minDeleteItemSize = len("<Object><Key>k</Key></Object>")
	// maxETagTextSize keeps the command of an item as small as the limit on headers keeps that of DeleteObject.
	maxETagTextSize = 1 << 10
	// A batch without a result for deletionStallTimeout, as in an unavailable range, lets another one run.
	deletionStallTimeout = time.Second
)

func (c *call) deleteObject() error {
	request := gateway.DeleteObjectRequest{Caller: c.getCaller(), VersionName: c.getVersionName(), BypassGovernance: c.bypassesGovernance}
	err := c.authorizeDeletion(c.key, request.VersionID)
	if err != nil {
		return err
	}
	request.KeepsNullVersion = !c.useOptionalPermission(deleteVersionPermission, c.key)
	if request.Precondition, err = c.parsePrecondition(); err != nil {
		return err
	}
	result, err := c.server.gateway.DeleteObject(c.Context, &request)
	if err == nil && result.Version.GetIsDeleteMarker() {
		c.response.AddHeader("x-amz-delete-marker", "true")
	}
	return c.sendVersionStatus(http.StatusNoContent, result, err)
}

func (c *call) deleteObjects() error {
	items, results, isQuiet, err := c.executeDeletions()
	// A call that has failed as a whole has the results of the items too, unless none was started.
	for index, result := range results {
		c.writeAuditRecord(items[index].Key, items[index].VersionID, result.VersionResult, result.Err)
	}
	if err != nil {
		return err
	}
	c.document.startDocument("DeleteResult")
	for index, result := range results {
		if result.Err != nil || !isQuiet {
			c.writeDeleteResult(&items[index], result)
		}
	}
	return c.sendDocument()
}

// executeDeletions parses the body only once the batch may run, so that one that waits or is refused costs little.
func (c *call) executeDeletions() (items []gateway.DeleteItem, results []gateway.DeleteResult, isQuiet bool, err error) {
	// The response can no longer be refused, and even a small body may have a large one.
	if err := c.chargeDocumentMemory(maxUnchargedSize); err != nil {
		return nil, nil, false, err
	}
	content, err := c.readDocumentBytes()
	if err != nil {
		return nil, nil, false, err
	}
	// Until its turn, a batch holds only its body.
	parsedSize := c.chargedSize
	c.reduceDocumentMemory(int64(maxUnchargedSize + cap(content)))
	release, err := c.server.gateway.ReserveDeletions(c.Context, len(content)/minDeleteItemSize)
	if err != nil {
		return nil, nil, false, err
	}
	release = sync.OnceFunc(release)
	defer release()
	stallTimer := time.AfterFunc(deletionStallTimeout, release)
	defer stallTimer.Stop()
	reportProgress := func() { stallTimer.Reset(deletionStallTimeout) }
	if err := c.chargeDocumentMemory(parsedSize - c.chargedSize); err != nil {
		return nil, nil, false, err
	}
	root, err := parseXML(content, "Delete")
	if err == nil {
		// The MinIO client for JavaScript writes an absent version ID as an empty element.
		items, isQuiet, err = parseDeleteItems(root, strings.Contains(c.Header.Get("user-agent"), "minio-js/"))
	}
	if err != nil {
		return nil, nil, false, err
	}
	// Unread responses may have filled the share during the waits. The result of an item has its key up to twice.
	if err := c.chargeDocumentMemory(int64(2*len(content) + gateway.GetDeletionWorkerSize(len(items)))); err != nil {
		return nil, nil, false, err
	}
	for index := range items {
		if err := c.Context.Err(); err != nil {
			return nil, nil, false, object.NewError(object.ServiceUnavailable, "The request ended before its keys were authorized: %v.", err)
		}
		item := &items[index]
		item.ReportProgress = reportProgress
		item.BypassGovernance, item.KeepsNullVersion = c.bypassesGovernance, !c.useOptionalPermission(deleteVersionPermission, item.Key)
		if item.Refusal = cmp.Or(item.Refusal, checkKeySize(item.Key)); item.Refusal == nil {
			item.Refusal = c.authorizeDeletion(item.Key, item.VersionID)
		}
	}
	c.traffic.isAuthorized = slices.ContainsFunc(items, func(item gateway.DeleteItem) bool { return item.Refusal == nil })
	results, err = c.server.gateway.DeleteObjects(c.Context, c.getCaller(), c.bucket, items)
	return items, results, isQuiet, err
}

func parseDeleteItems(root *xmlElement, allowsEmptyVersionID bool) (items []gateway.DeleteItem, isQuiet bool, err error) {
	entries := root.allowChildren("Object", "Quiet").listChildren("Object")
	if len(entries) == 0 || len(entries) > maxDeleteCount {
		return nil, false, object.NewError(malformedXML, "Delete must list 1 to %d objects, not %d.", maxDeleteCount, len(entries))
	}
	for _, entry := range entries {
		entry.allowChildren("Key", "VersionId", "ETag")
		item := gateway.DeleteItem{Key: entry.getChild("Key").getText(), VersionID: entry.getChild("VersionId").getTrimmedText()}
		if item.Key == "" {
			entry.recordError(malformedXML, "Every Object requires a Key that is not empty.")
		}
		if item.VersionID == "" && entry.getChild("VersionId") != nil && !allowsEmptyVersionID {
			item.Refusal = object.NewError(object.InvalidArgument, "The element VersionId is empty.")
		}
		if item.VersionID == "" && isSystemKey(item.Key) {
			item.Refusal = newSystemObjectError(item.Key)
		}
		if etag := entry.getChild("ETag"); len(etag.getText()) > maxETagTextSize {
			entry.recordError(malformedXML, "An ETag may have at most %d bytes.", maxETagTextSize)
		} else if etag != nil {
			item.Precondition = &pb.Precondition{IfMatch: parseETags(etag.getText(), strongComparison)}
		}
		items = append(items, item)
	}
	isQuiet = root.getChild("Quiet").getBoolean()
	return items, isQuiet, root.getError()
}

func (c *call) writeDeleteResult(item *gateway.DeleteItem, result gateway.DeleteResult) {
	w, name := &c.document, "Deleted"
	if result.Err != nil {
		name = "Error"
	}
	w.openElement(name)
	w.writeText("Key", item.Key)
	w.writeOptionalText("VersionId", item.VersionID)
	if result.Err != nil {
		c.writeErrorFields(result.Err)
	} else if result.Version.GetIsDeleteMarker() {
		w.writeBoolean("DeleteMarker", true)
		w.writeText("DeleteMarkerVersionId", result.VersionID)
	}
	w.closeElement(name)
}
