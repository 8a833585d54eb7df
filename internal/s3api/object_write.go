package s3api

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
)

func (c *call) putObject() error {
	request := gateway.PutObjectRequest{Caller: c.getCaller(), ObjectName: c.getObjectName()}
	var err error
	if request.Attributes, err = c.parseAttributes(); err != nil {
		return err
	}
	if request.Precondition, err = c.parsePrecondition(); err != nil {
		return err
	}
	if request.Body, err = c.parseObjectBody(); err != nil {
		return err
	}
	result, err := c.server.gateway.PutObject(c.Context, &request)
	if err != nil {
		return err
	}
	c.traffic.written = result.Version
	c.addVersionETagHeader(result.Version)
	c.addVersionChecksumHeaders(result.Version)
	c.addEncryptionHeaders()
	return c.sendVersionStatus(http.StatusOK, result, nil)
}

func (c *call) copyObject() error {
	request := gateway.CopyObjectRequest{Caller: c.getCaller(), ObjectName: c.getObjectName()}
	request.NamesStorageClass, request.NamesEncryption = c.Header.Get(storageClassHeader) != "", c.namesEncryption
	var err error
	if request.Source, err = c.parseCopySource(); err != nil {
		return err
	}
	if request.Attributes, err = c.parseAttributes(); err != nil {
		return err
	}
	if request.Precondition, err = c.parsePrecondition(); err != nil {
		return err
	}
	if request.ReplaceHeaders, request.RequestsSourceHeaders, err = c.parseDirective("x-amz-metadata-directive"); err != nil {
		return err
	}
	if request.ReplaceTags, request.RequestsSourceTags, err = c.parseDirective("x-amz-tagging-directive"); err != nil {
		return err
	}
	if !request.ReplaceTags && request.Source.Refusal == nil {
		request.TagRefusal = c.authorizeCopiedTags(request.Source.VersionName)
		c.mayCopyTags = request.TagRefusal == nil
	}
	if request.ChecksumAlgorithm, err = c.parseChecksumAlgorithm(); err != nil {
		return err
	}
	keepAlive := c.newKeepAlive("CopyObjectResult")
	defer keepAlive.stopSending()
	request.Source.OnStart, request.Source.BeforeCommit = keepAlive.startSending, c.checkCopyCommit
	result, err := c.server.gateway.CopyObject(c.Context, &request)
	if keepAlive.stopSending(); err != nil {
		return err
	}
	return c.sendCopyResult(result)
}

// authorizeCopiedTags returns the error of a copy whose source turns out to have tags.
func (c *call) authorizeCopiedTags(source gateway.VersionName) error {
	if !c.useOptionalPermission(tagPermission, c.key) {
		return object.NewError(object.AccessDenied,
			`copying the source's tags to key %q needs the action "tag"; x-amz-tagging-directive REPLACE omits them`, c.key)
	}
	if source.VersionID != "" {
		return c.authorizeSource(readVersionTagsPermission, source)
	}
	return c.authorizeSource(readTagsPermission, source)
}

func (c *call) sendCopyResult(result gateway.CopyObjectResult) error {
	c.traffic.written = result.Version
	c.setResult(result.VersionResult)
	c.addOptionalHeader("x-amz-copy-source-version-id", result.SourceVersionID)
	c.addEncryptionHeaders()
	c.document.startDocument("CopyObjectResult")
	c.document.writeTime("LastModified", result.Version.LastModifiedUs)
	c.document.writeText("ETag", formatVersionETag(result.Version))
	c.document.writeVersionChecksum(result.Version)
	if c.hasStartedDocument {
		c.document.writeOptionalText("VersionId", result.VersionID)
		c.document.writeOptionalText("CopySourceVersionId", result.SourceVersionID)
	}
	return c.sendDocument()
}

// parseDirective reports whether the header is REPLACE or COPY. It is neither if it is absent.
func (c *call) parseDirective(name string) (isReplace, isCopy bool, _ error) {
	directive := strings.ToUpper(c.Header.Get(name))
	if directive != "" && directive != "COPY" && directive != "REPLACE" {
		return false, false, object.NewError(object.InvalidArgument, "%s must be COPY or REPLACE, not %.32q.", name, directive)
	}
	return directive == "REPLACE", directive == "COPY", nil
}

// parseCopySource also checks that the access key may read the source.
func (c *call) parseCopySource() (gateway.CopySource, error) {
	name, err := parseSourceName(c.Header.Get("x-amz-copy-source"))
	if err != nil {
		return gateway.CopySource{}, err
	}
	// A retry gets its outcome even if the grant has since ended with the source's bucket.
	refusal := c.authorizeSource(getReadPermission(name.VersionID), name)
	if refusal == nil && c.Header.HasField(sourceOwnerHeader) {
		access, err := c.getBucketAccess(name.Bucket, false)
		refusal = cmp.Or(err, checkExpectedOwner(c.Header, sourceOwnerHeader, c.getOwnerID(access.bucket)))
	}
	key, err := c.parseCustomerKey(sourceKeyPrefix)
	return gateway.CopySource{VersionName: name, Conditions: c.parseReadConditions("x-amz-copy-source-"), CustomerKey: key,
		Refusal: refusal}, err
}

func parseSourceName(text string) (gateway.VersionName, error) {
	var name gateway.VersionName
	rawPath, rawQuery, _ := strings.Cut(text, "?")
	path, pathErr := url.QueryUnescape(rawPath)
	query, queryErr := httpserver.AppendQuery(nil, rawQuery)
	name.Bucket, name.Key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	name.VersionID = query.Get("versionId")
	if pathErr != nil || queryErr != nil || name.Bucket == "" || name.Key == "" || len(query) > 1 || len(query) == 1 && name.VersionID == "" {
		return name, object.NewError(object.InvalidArgument, "x-amz-copy-source must be percent-encoded BUCKET/KEY, optionally followed by ?versionId=ID.")
	}
	return name, checkKeySize(name.Key)
}
