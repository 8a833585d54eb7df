package s3api

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// fixedFeature is a bucket feature that cannot be configured. Provisioning tools read and set its state all the same.
type fixedFeature struct {
	operationName, subresource string
	// root and content form the response. A feature without root, or a request for an ID, gets absentCode. A feature with both
	// is reported as absent after its deletion, which changes nothing else.
	root, content string
	absentCode    object.Code
}

const emptyListing = "<IsTruncated>false</IsTruncated>"

var fixedFeatures = [...]fixedFeature{
	{"GetBucketAbac", "abac", "AbacStatus", "<Status>Disabled</Status>", ""},
	{"GetBucketAccelerateConfiguration", "accelerate", "AccelerateConfiguration", "", ""},
	{"GetBucketAnalyticsConfiguration", "analytics", "ListBucketAnalyticsConfigurationResult", emptyListing, noSuchConfiguration},
	{"GetBucketIntelligentTieringConfiguration", "intelligent-tiering", "ListBucketIntelligentTieringConfigurationsOutput", emptyListing,
		noSuchConfiguration},
	{"GetBucketInventoryConfiguration", "inventory", "ListInventoryConfigurationsResult", emptyListing, noSuchConfiguration},
	{"GetBucketLogging", "logging", "BucketLoggingStatus", "", ""},
	{"GetBucketMetadataConfiguration", "metadataConfiguration", "", "", "MetadataConfigurationNotFound"},
	{"GetBucketMetadataTableConfiguration", "metadataTable", "", "", "MetadataTableConfigurationNotFound"},
	{"GetBucketMetricsConfiguration", "metrics", "ListMetricsConfigurationsResult", emptyListing, noSuchConfiguration},
	{"GetBucketOwnershipControls", "ownershipControls", "OwnershipControls",
		"<Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule>", "OwnershipControlsNotFoundError"},
	{"GetBucketRequestPayment", "requestPayment", "RequestPaymentConfiguration", "<Payer>BucketOwner</Payer>", ""},
	{"GetBucketWebsite", "website", "", "", "NoSuchWebsiteConfiguration"},
	{"GetPublicAccessBlock", "publicAccessBlock", "PublicAccessBlockConfiguration", "<BlockPublicAcls>true</BlockPublicAcls>" +
		"<IgnorePublicAcls>true</IgnorePublicAcls><BlockPublicPolicy>true</BlockPublicPolicy>" +
		"<RestrictPublicBuckets>true</RestrictPublicBuckets>", "NoSuchPublicAccessBlockConfiguration"},
}

// equivalentContents holds, by subresource, another content that requests the fixed state.
var equivalentContents = map[string]string{"accelerate": "<Status>Suspended</Status>"}

func listFixedFeatureOperations() (operations []*operation) {
	for _, feature := range fixedFeatures {
		target, name := " /bucket?"+feature.subresource, strings.TrimPrefix(feature.operationName, "Get")
		read := &operation{name: feature.operationName, route: "GET" + target, action: authorization.ReadBucketConfig, handle: feature.sendState}
		operations = append(operations, read)
		if feature.absentCode == noSuchConfiguration {
			read.parameters = []string{"id", "continuation-token"}
			continue
		}
		if feature.root != "" {
			operations = append(operations, &operation{name: "Put" + name, route: "PUT" + target, action: authorization.WriteBucketConfig,
				handle: feature.confirmState, headers: []string{"x-amz-skip-destination-validation"}})
		}
		if feature.absentCode != "" {
			operations = append(operations, &operation{name: "Delete" + name, route: "DELETE" + target, action: authorization.WriteBucketConfig,
				handle: feature.removeState})
		}
	}
	return operations
}

// confirmState succeeds if the request asks for the state that sendState reports.
func (f fixedFeature) confirmState(c *call) error {
	requested, err := c.readDocument(f.root)
	if err != nil {
		return err
	}
	isRequested := func(content string) bool {
		state, err := parseXML([]byte("<" + f.root + ">" + content + "</" + f.root + ">"))
		return err == nil && isEquivalentElement(state, requested)
	}
	if !slices.ContainsFunc([]string{f.content, cmp.Or(equivalentContents[f.subresource], f.content)}, isRequested) {
		return object.NewError(object.NotImplemented, "The only implemented %s is %s.", f.root, cmp.Or(f.content, "an empty one"))
	}
	return c.sendStatus(http.StatusOK, f.setRemoved(c, false))
}

func (f fixedFeature) removeState(c *call) error {
	return c.sendStatus(http.StatusNoContent, f.setRemoved(c, true))
}

func (f fixedFeature) isRemoved(c *call) (bool, error) {
	bucket, err := c.server.gateway.GetBucketAccess(c.Context, c.bucket)
	return f.root == "" || slices.Contains(bucket.GetAccess().GetRemovedFeatures(), f.subresource), err
}

func (f fixedFeature) setRemoved(c *call, isRemoved bool) error {
	caller := c.getCaller()
	if !c.server.gateway.RecordsUnchangedSettings(caller) {
		if wasRemoved, err := f.isRemoved(c); err != nil || wasRemoved == isRemoved || f.root == "" {
			return err
		}
	}
	// A feature without root is always absent, so the bucket does not store its removal.
	removal := &pb.FeatureRemoval{Subresource: f.subresource, IsRemoved: isRemoved && f.root != ""}
	return c.server.gateway.SetFeatureRemoved(c.Context, caller, c.bucket, removal)
}

// isEquivalentElement ignores white space, the letter case of text and the order of children. No name repeats in expected.
func isEquivalentElement(expected, actual *xmlElement) bool {
	if actual == nil || len(actual.children) != len(expected.children) || !bytes.EqualFold(bytes.TrimSpace(actual.text), expected.text) {
		return false
	}
	return !slices.ContainsFunc(expected.children, func(child *xmlElement) bool { return !isEquivalentElement(child, actual.getChild(child.name)) })
}

func (f fixedFeature) sendState(c *call) error {
	isRemoved, err := f.isRemoved(c)
	if err != nil {
		return err
	}
	if isRemoved || c.Query.HasField("id") {
		return object.NewError(f.absentCode, "The bucket has no %s configuration.", f.subresource)
	}
	c.document.startDocument(f.root)
	c.document.writeRaw(f.content)
	return c.sendDocument()
}
