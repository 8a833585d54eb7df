package s3api

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
)

// getObject serves GetObject and HeadObject.
func (c *call) getObject() error {
	// As HTTP allows, a Range header that is invalid or has several ranges selects the whole object.
	request := gateway.GetObjectRequest{VersionName: c.getVersionName(), Conditions: c.parseReadConditions(""), Range: parseRange(c.Header.Get("range"))}
	request.CustomerKey = c.customerKey
	var err error
	if c.Query.HasField("partNumber") {
		if request.PartNumber, err = c.parsePartNumber(); err != nil {
			return err
		}
		if request.Range != nil {
			return object.NewError(object.InvalidRequest, "A request cannot have both a Range header and partNumber.")
		}
	}
	result, err := c.readObject(&request)
	if validator := c.Header.Get("if-range"); validator != "" && request.Range != nil && result.Version != nil && !matchesRangeValidator(validator, &result) {
		result.Body.Close()
		request.Range = nil
		result, err = c.readObject(&request)
	}
	if err != nil {
		return c.describeReadError(result, err)
	}
	defer result.Body.Close()
	c.addVersionETagHeader(result.Version)
	c.addVersionHeaders(result.VersionResult)
	c.addStoredHeaders(result.Version.GetAttributes().GetHeaders())
	if result.IsNotModified {
		return c.sendStatus(http.StatusNotModified, nil)
	}
	if c.addLockHeaders(result.Version.Attributes); result.IsEncrypted {
		c.addEncryptionHeaders()
	}
	if class := result.Version.Attributes.GetStorageClass(); class != object.StandardClass {
		c.response.AddHeader(storageClassHeader, object.GetStorageClassName(class))
	}
	if tagCount := len(result.Version.GetAttributes().GetTags()); tagCount > 0 && c.useOptionalPermission(readTagsPermission, c.key) {
		c.response.AddHeader("x-amz-tagging-count", strconv.Itoa(tagCount))
	}
	if result.Primary != nil {
		c.addReplicationStatus(&result)
	}
	c.sendHeader(c.addSelectionHeaders(&request, &result), result.Length)
	if result.Body == nil {
		return nil
	}
	var client gateway.Client = c.response
	if result.Length >= minMeteredSize {
		client = c.meterDownload()
	}
	sentSize, err := result.Body.SendTo(client)
	if result.Length < minMeteredSize {
		c.countObjectBytes(sent, sentSize)
	}
	return err
}

// matchesRangeValidator evaluates If-Range, which RFC 9110 limits to strong validators. A date is one only if it identifies the content.
func matchesRangeValidator(validator string, result *gateway.ObjectResult) bool {
	if date, err := http.ParseTime(validator); err == nil {
		return result.HasUniqueDate && date.Unix() == time.UnixMicro(result.Version.LastModifiedUs).Unix()
	}
	return strings.EqualFold(strings.Trim(validator, `"`), strings.Trim(formatVersionETag(result.Version), `"`))
}

func (c *call) readObject(request *gateway.GetObjectRequest) (gateway.ObjectResult, error) {
	if c.Method == http.MethodHead {
		return c.server.gateway.HeadObject(c.Context, request)
	}
	return c.server.gateway.GetObject(c.Context, request)
}

// readVersionMetadata reads the version that the request names, which needs no customer key.
func (c *call) readVersionMetadata() (gateway.ObjectResult, error) {
	return c.server.gateway.HeadObject(c.Context, &gateway.GetObjectRequest{VersionName: c.getVersionName(), IgnoresEncryption: true})
}

// headVersion is readVersionMetadata with the response headers of a failed read.
func (c *call) headVersion() (gateway.ObjectResult, error) {
	result, err := c.readVersionMetadata()
	if err != nil {
		return result, c.describeReadError(result, err)
	}
	return result, nil
}

func (c *call) addVersionHeaders(result gateway.VersionResult) {
	// HTTP permits no Date before Last-Modified, and the response issues that date anyway.
	if lastModifiedUs := result.Version.LastModifiedUs; lastModifiedUs <= c.now.UnixMicro() {
		c.maxDateUs = max(c.maxDateUs, lastModifiedUs)
	}
	field := appendHTTPTime(append(c.fieldStorage[:0], "Last-Modified: "...), time.UnixMicro(result.Version.LastModifiedUs))
	c.response.AddFields(append(field, "\r\n"...))
	c.addOptionalHeader("x-amz-version-id", result.VersionID)
}

// addSelectionHeaders describes the selected bytes and returns the status of the response.
func (c *call) addSelectionHeaders(request *gateway.GetObjectRequest, result *gateway.ObjectResult) int {
	version := result.Version
	c.response.AddHeader("Accept-Ranges", "bytes")
	if request.PartNumber > 0 && version.PartCount > 0 {
		c.response.AddHeader("x-amz-mp-parts-count", strconv.Itoa(int(version.PartCount)))
	}
	// Clients compare a checksum with the bytes that they receive, so it must cover exactly those.
	if strings.EqualFold(c.Header.Get("x-amz-checksum-mode"), "ENABLED") {
		if request.PartNumber > 0 && version.PartCount > 0 {
			if version.Checksum != nil && c.addChecksumHeader(result.PartChecksum, 0) {
				c.response.AddHeader("x-amz-checksum-type", getChecksumType(version.Checksum))
			}
		} else if result.Length == version.Size {
			c.addVersionChecksumHeaders(version)
		}
	}
	if request.Range == nil && request.PartNumber == 0 || result.Length == 0 {
		return http.StatusOK
	}
	c.response.AddHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", result.Offset, result.Offset+result.Length-1, version.Size))
	return http.StatusPartialContent
}

// describeReadError adds the headers that accompany a failed read, and returns the error to send.
func (c *call) describeReadError(result gateway.ObjectResult, err error) error {
	switch {
	case result.Version.GetIsDeleteMarker():
		c.response.AddHeader("x-amz-delete-marker", "true")
		c.addVersionHeaders(result.VersionResult)
		if errors.Is(err, object.MethodNotAllowed) {
			c.response.AddHeader("Allow", http.MethodDelete)
		}
	case errors.Is(err, object.NoSuchKey):
		c.response.AddHeader("x-amz-delete-marker", "false")
	case errors.Is(err, object.InvalidRange) && result.Version != nil:
		c.response.AddHeader("Content-Range", fmt.Sprintf("bytes */%d", result.Version.Size))
	case errors.Is(err, object.InvalidPartNumber):
		return object.NewError(object.InvalidPart, "The object has %d parts, so part %s does not exist.",
			max(result.Version.GetPartCount(), 1), c.Query.Get("partNumber"))
	}
	return err
}

func (c *call) getObjectAttributes() error {
	if err := c.authorizeAction(getReadPermission(c.Query.Get("versionId")), c.bucket, c.key); err != nil {
		return err
	}
	names := strings.FieldsFunc(c.Header.Join("x-amz-object-attributes"), func(r rune) bool { return r == ',' || r == ' ' })
	supported := []string{"ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"}
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(supported, name) }) {
		return object.NewError(object.InvalidArgument, "x-amz-object-attributes must list some of %s.", strings.Join(supported, ", "))
	}
	result, err := c.server.gateway.HeadObject(c.Context,
		&gateway.GetObjectRequest{VersionName: c.getVersionName(), Conditions: c.parseReadConditions(""), CustomerKey: c.customerKey})
	if err != nil {
		return c.describeReadError(result, err)
	}
	if result.IsNotModified {
		c.addVersionETagHeader(result.Version)
		c.addVersionHeaders(result.VersionResult)
		return c.sendStatus(http.StatusNotModified, nil)
	}
	version, w := result.Version, &c.document
	w.startDocument("GetObjectAttributesResponse")
	if slices.Contains(names, "ETag") {
		w.writeText("ETag", strings.Trim(formatVersionETag(version), `"`))
	}
	if slices.Contains(names, "Checksum") && version.Checksum != nil {
		w.openElement("Checksum")
		w.writeVersionChecksum(version)
		w.closeElement("Checksum")
	}
	if slices.Contains(names, "ObjectParts") && version.PartCount > 0 {
		if err := c.writeObjectParts(&result); err != nil {
			return err
		}
	}
	if slices.Contains(names, "StorageClass") {
		w.writeStorageClass(version.Attributes.GetStorageClass())
	}
	if slices.Contains(names, "ObjectSize") {
		w.writeInteger("ObjectSize", version.Size)
	}
	c.addVersionHeaders(result.VersionResult)
	return c.sendDocument()
}

func (c *call) writeObjectParts(head *gateway.ObjectResult) error {
	version := head.Version
	maxParts, maxPartsErr := parseCount(c.Header, "x-amz-max-parts", gateway.MaxPageSize, gateway.MaxPageSize)
	marker, markerErr := parseCount(c.Header, "x-amz-part-number-marker", 0, math.MaxInt32)
	if err := errors.Join(maxPartsErr, markerErr); err != nil {
		return err
	}
	page, err := c.server.gateway.ListPartsByPosition(c.Context, head, uint32(marker), maxParts)
	if err != nil {
		return err
	}
	w := &c.document
	w.openElement("ObjectParts")
	w.writeInteger("PartsCount", int64(version.PartCount))
	w.writePartPagination(page, marker, maxParts)
	for _, part := range page.Parts {
		w.openElement("Part")
		w.writeInteger("PartNumber", int64(part.Number))
		w.writeInteger("Size", part.Size)
		if version.Checksum != nil {
			w.writeChecksum(part.Checksum, 0)
		}
		w.closeElement("Part")
	}
	w.closeElement("ObjectParts")
	return nil
}
