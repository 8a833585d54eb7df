package s3api

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// listWriter writes keys in the encoding that the request selects.
type listWriter struct {
	*xmlWriter
	isURLEncoded bool
}

func (c *call) newListWriter() (listWriter, error) {
	encoding := c.Query.Get("encoding-type")
	if encoding != "" && !strings.EqualFold(encoding, "url") {
		return listWriter{}, object.NewError(object.InvalidArgument, "encoding-type must be url, not %.32q.", encoding)
	}
	return listWriter{&c.document, encoding != ""}, nil
}

// parseListRequest reads the parameters that all listings share.
func (c *call) parseListRequest(limitName, markerName string) (*gateway.ListRequest, listWriter, error) {
	w, err := c.newListWriter()
	if err != nil {
		return nil, w, err
	}
	request := &gateway.ListRequest{Bucket: c.bucket, Prefix: c.Query.Get("prefix"), Delimiter: c.Query.Get("delimiter"), KeyMarker: c.Query.Get(markerName)}
	request.MaxEntries, err = parseCount(c.Query, limitName, gateway.MaxPageSize, gateway.MaxPageSize)
	return request, w, err
}

func (c *call) listObjectsV1() error {
	request, w, err := c.parseListRequest("max-keys", "marker")
	if err != nil {
		return err
	}
	page, err := c.server.gateway.ListObjects(c.Context, request)
	if err != nil {
		return err
	}
	w.startDocument("ListBucketResult")
	w.writeText("Name", c.bucket)
	w.writeText("Prefix", w.encodeV1Prefix(request.Prefix))
	w.writeKey("Marker", []byte(request.KeyMarker))
	w.writeOptionalKey("NextMarker", page.NextKeyMarker)
	w.writePagination("MaxKeys", request, page)
	w.writeObjects(page.Entries, true)
	return c.sendDocument()
}

func (c *call) listObjectsV2() error {
	if listType := c.Query.Get("list-type"); listType != "2" {
		return object.NewError(object.InvalidArgument, "list-type must be 2, not %.32q.", listType)
	}
	request, w, err := c.parseListRequest("max-keys", "start-after")
	if err != nil {
		return err
	}
	request.ContinuationToken = c.Query.Get("continuation-token")
	page, err := c.server.gateway.ListObjects(c.Context, request)
	if err != nil {
		return err
	}
	w.startDocument("ListBucketResult")
	w.writeText("Name", c.bucket)
	w.writeKey("Prefix", []byte(request.Prefix))
	w.writeOptionalKey("StartAfter", request.KeyMarker)
	if c.Query.HasField("continuation-token") {
		w.writeText("ContinuationToken", request.ContinuationToken)
	}
	w.writeOptionalText("NextContinuationToken", page.NextContinuationToken)
	w.writeInteger("KeyCount", int64(len(page.Entries)))
	w.writePagination("MaxKeys", request, page)
	w.writeObjects(page.Entries, strings.EqualFold(c.Query.Get("fetch-owner"), "true"))
	return c.sendDocument()
}

func (c *call) listVersions() error {
	request, w, err := c.parseListRequest("max-keys", "key-marker")
	if err != nil {
		return err
	}
	request.IDMarker = c.Query.Get("version-id-marker")
	page, err := c.server.gateway.ListVersions(c.Context, request)
	if err != nil {
		return err
	}
	w.startDocument("ListVersionsResult")
	w.writeText("Name", c.bucket)
	w.writeKeyAndIDMarkers("VersionIdMarker", request, page)
	w.writePagination("MaxKeys", request, page)
	for _, entry := range page.Entries {
		if !entry.IsCommonPrefix {
			w.writeVersion(entry)
		}
	}
	w.writeCommonPrefixes(page.Entries)
	return c.sendDocument()
}

func (c *call) listUploads() error {
	request, w, err := c.parseListRequest("max-uploads", "key-marker")
	if err != nil {
		return err
	}
	request.IDMarker = c.Query.Get("upload-id-marker")
	page, err := c.server.gateway.ListUploads(c.Context, request)
	if err != nil {
		return err
	}
	w.startDocument("ListMultipartUploadsResult")
	w.writeText("Bucket", c.bucket)
	w.writeKeyAndIDMarkers("UploadIdMarker", request, page)
	w.writePagination("MaxUploads", request, page)
	for _, entry := range page.Entries {
		if entry.IsCommonPrefix {
			continue
		}
		w.openElement("Upload")
		w.writeKey("Key", entry.Key)
		w.openElement("UploadId")
		w.bytes = gateway.AppendUploadID(w.bytes, entry.UploadId)
		w.closeElement("UploadId")
		w.writeUploadOwner()
		w.writeStorageClass(entry.StorageClass)
		w.writeChecksumKind(entry.ChecksumAlgorithm, entry.IsChecksumComposite)
		w.writeTime("Initiated", entry.LastModifiedUs)
		w.closeElement("Upload")
	}
	w.writeCommonPrefixes(page.Entries)
	return c.sendDocument()
}

func (w listWriter) writeKey(name string, key []byte) {
	w.openElement(name)
	if w.isURLEncoded {
		w.bytes = auth.AppendEncodedPath(w.bytes, key)
	} else {
		w.bytes = appendEscaped(w.bytes, key)
	}
	w.closeElement(name)
}

// encodeV1Prefix encodes only what decoding would change or XML cannot hold, because only some clients decode this one element.
func (w listWriter) encodeV1Prefix(prefix string) string {
	if !w.isURLEncoded {
		return replaceControlCharacters(prefix)
	}
	var encoded []byte
	for prefix != "" {
		_, size := utf8.DecodeRuneInString(prefix)
		if character := prefix[:size]; character == "%" || character == "+" || replaceControlCharacters(character) != character {
			encoded = auth.AppendEncodedPath(encoded, character)
		} else {
			encoded = append(encoded, character...)
		}
		prefix = prefix[size:]
	}
	return string(encoded)
}

func (w listWriter) writeOptionalKey(name, key string) {
	if key != "" {
		w.writeKey(name, []byte(key))
	}
}

func (w listWriter) writeEncodingType() {
	if w.isURLEncoded {
		w.writeText("EncodingType", "url")
	}
}

func (w listWriter) writeKeyAndIDMarkers(idName string, request *gateway.ListRequest, page gateway.ListPage) {
	w.writeKey("Prefix", []byte(request.Prefix))
	w.writeKey("KeyMarker", []byte(request.KeyMarker))
	w.writeText(idName, request.IDMarker)
	w.writeOptionalKey("NextKeyMarker", page.NextKeyMarker)
	w.writeOptionalText("Next"+idName, page.NextIDMarker)
}

func (w listWriter) writePagination(limitName string, request *gateway.ListRequest, page gateway.ListPage) {
	w.writeInteger(limitName, int64(request.MaxEntries))
	w.writeOptionalKey("Delimiter", request.Delimiter)
	w.writeEncodingType()
	w.writeBoolean("IsTruncated", page.IsTruncated)
}

func (w listWriter) writeObjects(entries []*pb.ListEntry, includesOwner bool) {
	for _, entry := range entries {
		if entry.IsCommonPrefix {
			continue
		}
		w.writeRaw("<Contents>")
		w.writeKey("Key", entry.Key)
		w.writeTime("LastModified", entry.LastModifiedUs)
		w.writeContentFields(entry)
		if includesOwner {
			w.writeOwner("Owner")
		}
		w.writeRaw("</Contents>")
	}
	w.writeCommonPrefixes(entries)
}

func (w listWriter) writeVersion(entry *pb.ListEntry) {
	name := "Version"
	if entry.IsDeleteMarker {
		name = "DeleteMarker"
	}
	w.openElement(name)
	w.writeKey("Key", entry.Key)
	w.writeRaw("<VersionId>")
	w.bytes = gateway.AppendListedVersionID(w.bytes, entry)
	w.writeRaw("</VersionId>")
	w.writeBoolean("IsLatest", entry.IsLatest)
	w.writeTime("LastModified", entry.LastModifiedUs)
	if !entry.IsDeleteMarker {
		w.writeContentFields(entry)
	}
	w.writeOwner("Owner")
	w.closeElement(name)
}

func (w listWriter) writeContentFields(entry *pb.ListEntry) {
	w.writeETag(entry.EtagDigest, entry.EtagPartCount)
	w.writeChecksumKind(entry.ChecksumAlgorithm, entry.IsChecksumComposite)
	w.writeRaw("<Size>")
	w.bytes = strconv.AppendInt(w.bytes, entry.Size, 10)
	w.writeRaw("</Size>")
	w.writeStorageClass(entry.StorageClass)
}

func (w listWriter) writeCommonPrefixes(entries []*pb.ListEntry) {
	for _, entry := range entries {
		if entry.IsCommonPrefix {
			w.writeRaw("<CommonPrefixes>")
			w.writeKey("Prefix", entry.Key)
			w.writeRaw("</CommonPrefixes>")
		}
	}
}
