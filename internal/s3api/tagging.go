package s3api

import (
	"net/http"
	"slices"
	"unicode/utf8"

	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxObjectTagCount = 10
	maxBucketTagCount = 50
	// These two limits count characters.
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

// normalizeTags sorts tags by key and checks the limits.
func normalizeTags(tags []*pb.Attribute, maxCount int) error {
	if len(tags) > maxCount {
		return object.NewError(invalidTag, "The request has %d tags; the limit is %d.", len(tags), maxCount)
	}
	slices.SortFunc(tags, compareAttributes)
	for index, tag := range tags {
		switch text := tag.Name + "=" + string(tag.Value); {
		case tag.Name == "" || utf8.RuneCountInString(tag.Name) > maxTagKeyLength:
			return object.NewError(invalidTag, "A tag key must have 1 to %d characters.", maxTagKeyLength)
		case utf8.RuneCount(tag.Value) > maxTagValueLength:
			return object.NewError(invalidTag, "The value of tag %q has more than %d characters.", tag.Name, maxTagValueLength)
		case replaceControlCharacters(text) != text:
			return object.NewError(invalidTag, "The tag %q must be UTF-8 without control characters.", tag.Name)
		case index > 0 && tags[index-1].Name == tag.Name:
			return object.NewError(invalidTag, "The tag key %q is repeated.", tag.Name)
		}
	}
	return nil
}

func parseTagHeader(text string) ([]*pb.Attribute, error) {
	pairs, err := httpserver.AppendQuery(nil, text)
	if err != nil {
		return nil, object.NewError(object.InvalidArgument, "x-amz-tagging must be encoded as URL query parameters.")
	}
	var tags []*pb.Attribute
	for _, pair := range pairs {
		tags = append(tags, &pb.Attribute{Name: pair.Name, Value: []byte(pair.Value)})
	}
	return tags, normalizeTags(tags, maxObjectTagCount)
}

// parseTags returns the Tag children of parent.
func parseTags(parent *xmlElement) []*pb.Attribute {
	var tags []*pb.Attribute
	for _, tag := range parent.listChildren("Tag") {
		tag.allowChildren("Key", "Value")
		tags = append(tags, &pb.Attribute{Name: tag.requireChild("Key").getText(), Value: []byte(tag.getChild("Value").getText())})
	}
	return tags
}

func (c *call) readTags(maxCount int) ([]*pb.Attribute, error) {
	root, err := c.readDocument("Tagging")
	if err != nil {
		return nil, err
	}
	tags := parseTags(root.allowChildren("TagSet").requireChild("TagSet").allowChildren("Tag"))
	if err := root.getError(); err != nil {
		return nil, err
	}
	return tags, normalizeTags(tags, maxCount)
}

func (w *xmlWriter) writeTags(tags []*pb.Attribute) {
	for _, tag := range tags {
		w.openElement("Tag")
		w.writeText("Key", tag.Name)
		w.writeText("Value", string(tag.Value))
		w.closeElement("Tag")
	}
}

func (c *call) sendTags(tags []*pb.Attribute) error {
	c.document.startDocument("Tagging")
	c.document.openElement("TagSet")
	c.document.writeTags(tags)
	c.document.closeElement("TagSet")
	return c.sendDocument()
}

func (c *call) getObjectTags() error {
	result, err := c.headVersion()
	if err != nil {
		return err
	}
	c.addOptionalHeader("x-amz-version-id", result.VersionID)
	return c.sendTags(result.Version.GetAttributes().GetTags())
}

func (c *call) putObjectTags() error {
	tags, err := c.readTags(maxObjectTagCount)
	if err != nil {
		return err
	}
	result, err := c.server.gateway.PutTags(c.Context, c.getCaller(), c.getVersionName(), tags)
	return c.sendVersionStatus(http.StatusOK, result, err)
}

func (c *call) deleteObjectTags() error {
	result, err := c.server.gateway.PutTags(c.Context, c.getCaller(), c.getVersionName(), nil)
	return c.sendVersionStatus(http.StatusNoContent, result, err)
}

func (c *call) getBucketTags() error {
	tags, err := c.server.gateway.GetBucketTags(c.Context, c.bucket)
	if err != nil {
		return err
	}
	if len(tags) == 0 {
		return object.NewError(noSuchTagSet, "The bucket has no tags.")
	}
	return c.sendTags(tags)
}

func (c *call) putBucketTags() error {
	tags, err := c.readTags(maxBucketTagCount)
	if err != nil {
		return err
	}
	return c.sendStatus(http.StatusNoContent, c.server.gateway.PutBucketTags(c.Context, c.getCaller(), c.bucket, tags))
}

func (c *call) deleteBucketTags() error {
	return c.sendStatus(http.StatusNoContent, c.server.gateway.PutBucketTags(c.Context, c.getCaller(), c.bucket, nil))
}
