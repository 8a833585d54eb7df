package s3api

import (
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxMetadataSize limits the names, without their prefix, and the values of x-amz-meta-* headers.
	maxMetadataSize = 2 << 10
	// maxStoredHeaderSize limits all headers that are stored with a version.
	maxStoredHeaderSize = 8 << 10
	defaultContentType  = "binary/octet-stream"
	storageClassHeader  = "x-amz-storage-class"
)

// storedHeader is a standard header that is stored with a version and that a GET can override.
type storedHeader struct{ name, responseName, overrideParameter string }

var storedHeaders = [...]storedHeader{
	{"cache-control", "Cache-Control", "response-cache-control"},
	{"content-disposition", "Content-Disposition", "response-content-disposition"},
	{"content-encoding", "Content-Encoding", "response-content-encoding"},
	{"content-language", "Content-Language", "response-content-language"},
	{"content-type", "Content-Type", "response-content-type"},
	{"expires", "Expires", "response-expires"},
}

// parseAttributes returns the headers, tags, storage class and lock of a new version, and checks their grants.
func (c *call) parseAttributes() (*pb.ObjectAttributes, error) {
	attributes := &pb.ObjectAttributes{}
	var err error
	if attributes.Headers, err = parseStoredHeaders(c.Header); err != nil {
		return nil, err
	}
	if attributes.Tags, err = parseTagHeader(c.Header.Get("x-amz-tagging")); err != nil {
		return nil, err
	}
	// The router has refused any other name.
	if attributes.StorageClass, _ = object.ParseStorageClass(c.Header.Get(storageClassHeader)); attributes.StorageClass != object.StandardClass {
		if err := c.requireVersion5("The storage class " + object.GetStorageClassName(attributes.StorageClass)); err != nil {
			return nil, err
		}
	}
	if attributes.Retention, attributes.LegalHold, err = parseLockHeaders(c.Header); err != nil {
		return nil, err
	}
	if hasLock(attributes) {
		c.auditDetails = appendLock(nil, "", attributes)
	}
	if attributes.Tags != nil {
		err = c.authorizeAction(tagPermission, c.bucket, c.key)
	}
	if err == nil && attributes.Retention != nil {
		err = c.authorizeAction(retentionPermission, c.bucket, c.key)
	}
	if err == nil && attributes.LegalHold == pb.LegalHold_LEGAL_HOLD_ON {
		err = c.authorizeAction(legalHoldPermission, c.bucket, c.key)
	}
	return attributes, err
}

// parseStoredHeaders sorts by name, so that the fingerprint of a retry does not depend on header order.
func parseStoredHeaders(header httpserver.Fields) ([]*pb.Attribute, error) {
	var stored []*pb.Attribute
	var metadataSize, totalSize int
	for index, field := range header {
		metadataName, isMetadata := strings.CutPrefix(field.Name, metadataPrefix)
		isStandard := slices.ContainsFunc(storedHeaders[:], func(candidate storedHeader) bool { return candidate.name == field.Name })
		if !isMetadata && !isStandard || header[:index].HasField(field.Name) {
			continue
		}
		value := header.Join(field.Name)
		if field.Name == "content-encoding" {
			value = removeChunkedEncoding(value)
		}
		if isStandard && value == "" {
			continue
		}
		if isMetadata {
			// A presigned URL can put any text in a name.
			if !httpserver.IsToken(metadataName) {
				return nil, object.NewError(object.InvalidArgument, "The metadata name %.64q is not valid in a header.", field.Name)
			}
			metadataSize += len(metadataName) + len(value)
		}
		if totalSize += len(field.Name) + len(value); metadataSize > maxMetadataSize || totalSize > maxStoredHeaderSize {
			return nil, object.NewError(metadataTooLarge, "User metadata may have %d bytes, and all stored headers %d bytes.", maxMetadataSize, maxStoredHeaderSize)
		}
		stored = append(stored, &pb.Attribute{Name: field.Name, Value: []byte(value)})
	}
	slices.SortFunc(stored, compareAttributes)
	return stored, nil
}

func compareAttributes(left, right *pb.Attribute) int { return strings.Compare(left.Name, right.Name) }

func removeChunkedEncoding(value string) string {
	encodings := slices.DeleteFunc(strings.Split(value, ","), func(encoding string) bool {
		return strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked")
	})
	return strings.TrimSpace(strings.Join(encodings, ","))
}

// addStoredHeaders adds the headers of a version, with the overrides in the query.
func (c *call) addStoredHeaders(stored []*pb.Attribute) {
	for index := range storedHeaders {
		header := &storedHeaders[index]
		value := c.Query.Get(header.overrideParameter)
		for _, attribute := range stored {
			if value == "" && attribute.Name == header.name {
				value = string(attribute.Value)
			}
		}
		if value == "" && header.name == "content-type" {
			value = defaultContentType
		}
		c.addOptionalHeader(header.responseName, value)
	}
	for _, attribute := range stored {
		if strings.HasPrefix(attribute.Name, metadataPrefix) {
			c.response.AddHeader(attribute.Name, string(attribute.Value))
		}
	}
}
