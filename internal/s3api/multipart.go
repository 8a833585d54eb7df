package s3api

import (
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/prefetch"
)

func (c *call) createUpload() error {
	request := gateway.CreateUploadRequest{Caller: c.getCaller(), ObjectName: c.getObjectName()}
	var err error
	if request.Attributes, err = c.parseAttributes(); err != nil {
		return err
	}
	if request.Checksum, err = c.parseUploadChecksum(); err != nil {
		return err
	}
	if request.Precondition, err = c.parsePrecondition(); err != nil {
		return err
	}
	uploadID, err := c.server.gateway.CreateUpload(c.Context, &request)
	if err != nil {
		return err
	}
	if request.Checksum != nil {
		c.response.AddHeader("x-amz-checksum-algorithm", getChecksumKind(request.Checksum.Algorithm).name)
		c.response.AddHeader("x-amz-checksum-type", getChecksumType(request.Checksum))
	}
	c.addEncryptionHeaders()
	c.document.startDocument("InitiateMultipartUploadResult")
	c.document.writeText("Bucket", c.bucket)
	c.document.writeText("Key", replaceControlCharacters(c.key))
	c.document.writeText("UploadId", uploadID)
	return c.sendDocument()
}

// checkRepeatedPrecondition admits the If-Match that the AWS CRT client copies to every request of an upload.
func (c *call) checkRepeatedPrecondition() error {
	precondition, err := c.parsePrecondition()
	if precondition == nil {
		return err
	}
	return c.server.gateway.CheckRepeatedPrecondition(c.Context, c.getUploadName(), precondition)
}

// checkRepeatedMetadata admits the x-amz-meta-* headers that minio-go's Core API also sends with the completion, and MinIO's
// library for .NET with each part.
func (c *call) checkRepeatedMetadata() error {
	if !slices.ContainsFunc(c.Header, func(field httpserver.Field) bool { return strings.HasPrefix(field.Name, metadataPrefix) }) {
		return nil
	}
	headers, err := parseStoredHeaders(c.Header)
	metadata := slices.DeleteFunc(headers, func(header *pb.Attribute) bool { return !strings.HasPrefix(header.Name, metadataPrefix) })
	if err != nil || len(metadata) == 0 {
		return err
	}
	return c.server.gateway.CheckRepeatedMetadata(c.Context, c.getUploadName(), metadata)
}

func (c *call) uploadPart() error {
	request := gateway.UploadPartRequest{Caller: c.getCaller(), UploadName: c.getUploadName()}
	var err error
	if request.PartNumber, err = c.parsePartNumber(); err != nil {
		return err
	}
	if request.Body, err = c.parseObjectBody(); err != nil {
		return err
	}
	if err := c.checkRepeatedPrecondition(); err != nil {
		return err
	}
	if err := c.checkRepeatedMetadata(); err != nil {
		return err
	}
	response := c.response // Reading it after the wait would be a cache miss before its prefetch.
	part, err := c.server.gateway.UploadPart(c.Context, &request)
	prefetch.LoadTarget(response)
	if prefetch.LoadValue(c); err != nil {
		return err
	}
	c.addETagHeader(part.MD5[:], 0)
	c.addChecksumHeader(part.Checksum, 0)
	c.addEncryptionHeaders()
	return c.sendStatus(http.StatusOK, nil)
}

func (c *call) copyPart() error {
	request := gateway.CopyPartRequest{Caller: c.getCaller(), UploadName: c.getUploadName()}
	var err error
	if request.PartNumber, err = c.parsePartNumber(); err != nil {
		return err
	}
	if request.Source, err = c.parseCopySource(); err != nil {
		return err
	}
	if text, found := c.Header.Lookup("x-amz-copy-source-range"); found {
		if request.Range = parseRange(text); request.Range == nil || request.Range.First == nil || request.Range.Last == nil {
			return object.NewError(object.InvalidArgument, "x-amz-copy-source-range must have the form bytes=FIRST-LAST, not %.64q.", text)
		}
	}
	if err := c.checkRepeatedPrecondition(); err != nil {
		return err
	}
	if err := c.checkRepeatedMetadata(); err != nil {
		return err
	}
	keepAlive := c.newKeepAlive("CopyPartResult")
	defer keepAlive.stopSending()
	request.Source.OnStart, request.Source.BeforeCommit = keepAlive.startSending, c.checkCopyCommit
	result, err := c.server.gateway.CopyPart(c.Context, &request)
	if keepAlive.stopSending(); err != nil {
		return err
	}
	c.addOptionalHeader("x-amz-copy-source-version-id", result.SourceVersionID)
	c.addEncryptionHeaders()
	c.document.startDocument("CopyPartResult")
	c.document.writeTime("LastModified", result.Part.LastModifiedUs)
	c.document.writeETag(result.Part.Md5, 0)
	c.document.writeChecksum(result.Part.Checksum, 0)
	if c.hasStartedDocument {
		c.document.writeOptionalText("CopySourceVersionId", result.SourceVersionID)
	}
	return c.sendDocument()
}

func (c *call) completeUpload() error {
	request := gateway.CompleteUploadRequest{UploadName: c.getUploadName()}
	var err error
	if request.Precondition, err = c.parsePrecondition(); err != nil {
		return err
	}
	if err := c.checkRepeatedMetadata(); err != nil {
		return err
	}
	// Here a checksum header describes the object, not the request body.
	if request.ExpectedChecksum, err = c.parseObjectChecksum(); err != nil {
		return err
	}
	expectedSize, err := parseCount(c.Header, "x-amz-mp-object-size", -1, math.MaxInt)
	if err != nil {
		return err
	}
	if expectedSize >= 0 {
		request.ExpectedSize = new(int64(expectedSize))
	}
	body, err := c.parseBodyWithoutChecksum()
	if err != nil {
		return err
	}
	content, err := c.readVerifiedBody(body)
	if err != nil {
		return err
	}
	if request.Parts, err = parseCompletedParts(content); err != nil {
		return err
	}
	// The caller has the rights that it has kept until the end of the body.
	request.Caller = c.getCaller()
	checksumType, err := c.checkDeclaredChecksum(&request)
	if err != nil {
		return err
	}
	// A completion that waits for an unavailable range must leave its tenant's share to those of other ranges.
	request.OnSummarized = func(summarySize int) error {
		request.Parts = nil
		c.reduceDocumentMemory(int64(summarySize))
		return c.checkUploadChecksumType(&request, checksumType)
	}
	result, err := c.server.gateway.CompleteUpload(c.Context, &request)
	if err != nil {
		return err
	}
	if err := compareCompletedVersion(&request, checksumType, result.Version); err != nil {
		return err
	}
	c.traffic.written = result.Version
	if c.setResult(result); result.IsEncrypted {
		c.addEncryptionHeaders()
	}
	w := &c.document
	w.startDocument("CompleteMultipartUploadResult")
	w.writeText("Location", c.server.scheme+"://"+c.Header.Get("host")+c.Path)
	w.writeText("Bucket", c.bucket)
	w.writeText("Key", replaceControlCharacters(c.key))
	w.writeETag(result.Version.GetEtag().GetDigest(), result.Version.GetEtag().GetPartCount())
	w.writeVersionChecksum(result.Version)
	return c.sendDocument()
}

func (c *call) abortUpload() error {
	if err := c.checkRepeatedPrecondition(); err != nil {
		return err
	}
	return c.sendStatus(http.StatusNoContent, c.server.gateway.AbortUpload(c.Context, c.getCaller(), c.getUploadName()))
}

func (c *call) listParts() error {
	maxParts, maxPartsErr := parseCount(c.Query, "max-parts", gateway.MaxPageSize, gateway.MaxPageSize)
	marker, markerErr := parseCount(c.Query, "part-number-marker", 0, math.MaxInt32)
	w, encodingErr := c.newListWriter()
	if err := errors.Join(maxPartsErr, markerErr, encodingErr); err != nil {
		return err
	}
	name := c.getUploadName()
	page, err := c.server.gateway.ListParts(c.Context, name, c.customerKey, uint32(marker), maxParts)
	if err != nil {
		return err
	}
	w.startDocument("ListPartsResult")
	w.writeText("Bucket", c.bucket)
	if w.isURLEncoded {
		w.writeKey("Key", []byte(c.key))
	} else {
		w.writeText("Key", replaceControlCharacters(c.key))
	}
	w.writeEncodingType()
	w.writeText("UploadId", name.UploadID)
	w.writeUploadOwner()
	w.writeStorageClass(page.Upload.GetStorageClass())
	w.writeChecksumKind(page.Upload.GetChecksum().GetAlgorithm(), page.Upload.GetChecksum().GetIsComposite())
	w.writePartPagination(page, marker, maxParts)
	for _, part := range page.Parts {
		w.openElement("Part")
		w.writeInteger("PartNumber", int64(part.Number))
		w.writeTime("LastModified", part.LastModifiedUs)
		w.writeETag(part.Md5, 0)
		w.writeInteger("Size", part.Size)
		w.writeChecksum(part.Checksum, 0)
		w.closeElement("Part")
	}
	return c.sendDocument()
}

func (w *xmlWriter) writeUploadOwner() {
	w.writeOwner("Initiator")
	w.writeOwner("Owner")
}

func (w *xmlWriter) writeStorageClass(class pb.StorageClass) {
	w.writeRaw("<StorageClass>")
	w.writeRaw(object.GetStorageClassName(class))
	w.writeRaw("</StorageClass>")
}

func (w *xmlWriter) writeChecksumKind(algorithm pb.ChecksumAlgorithm, isComposite bool) {
	if kind := getChecksumKind(algorithm); kind != nil {
		w.writeText("ChecksumAlgorithm", kind.name)
		w.writeText("ChecksumType", getChecksumType(&pb.Checksum{IsComposite: isComposite}))
	}
}

func (w *xmlWriter) writePartPagination(page gateway.PartPage, marker, maxParts int) {
	w.writeInteger("PartNumberMarker", int64(marker))
	if len(page.Parts) > 0 {
		marker = int(page.Parts[len(page.Parts)-1].Number)
	}
	w.writeInteger("NextPartNumberMarker", int64(marker))
	w.writeInteger("MaxParts", int64(maxParts))
	w.writeBoolean("IsTruncated", page.IsTruncated)
}
