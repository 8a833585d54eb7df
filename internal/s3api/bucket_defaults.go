package s3api

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
)

// fixedFeature is a bucket feature that cannot be configured. Provisioning tools read and set its state all the same.
type fixedFeature struct {
	operationName, subresource string
	// root and content form the response. A feature without root, or a request for an ID, gets absentCode.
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
		"<Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule>", ""},
	{"GetBucketRequestPayment", "requestPayment", "RequestPaymentConfiguration", "<Payer>BucketOwner</Payer>", ""},
	{"GetBucketWebsite", "website", "", "", "NoSuchWebsiteConfiguration"},
	{"GetPublicAccessBlock", "publicAccessBlock", "PublicAccessBlockConfiguration", "<BlockPublicAcls>true</BlockPublicAcls>" +
		"<IgnorePublicAcls>true</IgnorePublicAcls><BlockPublicPolicy>true</BlockPublicPolicy>" +
		"<RestrictPublicBuckets>true</RestrictPublicBuckets>", ""},
}

// equivalentContents holds, by subresource, another content that requests the fixed state.
var equivalentContents = map[string]string{"accelerate": "<Status>Suspended</Status>"}

func listFixedFeatureOperations() (operations []*operation) {
	for _, feature := range fixedFeatures {
		target, name := " /bucket?"+feature.subresource, strings.TrimPrefix(feature.operationName, "Get")
		read := &operation{name: feature.operationName, route: "GET" + target, action: authorization.ReadBucketConfig, handle: feature.sendState}
		operations = append(operations, read)
		switch {
		case feature.absentCode == noSuchConfiguration:
			read.parameters = []string{"id", "continuation-token"}
		case feature.root != "":
			operations = append(operations, &operation{name: "Put" + name, route: "PUT" + target, action: authorization.WriteBucketConfig,
				handle: feature.confirmState, headers: []string{"x-amz-skip-destination-validation"}})
		default:
			operations = append(operations, &operation{name: "Delete" + name, route: "DELETE" + target, action: authorization.WriteBucketConfig,
				handle: (*call).confirmAbsence})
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
	_, err = c.getBucket()
	return c.sendStatus(http.StatusOK, err)
}

// confirmAbsence deletes a configuration that no bucket has.
func (c *call) confirmAbsence() error {
	_, err := c.getBucket()
	return c.sendStatus(http.StatusNoContent, err)
}

// isEquivalentElement ignores white space, the letter case of text and the order of children. No name repeats in expected.
func isEquivalentElement(expected, actual *xmlElement) bool {
	if actual == nil || len(actual.children) != len(expected.children) || !bytes.EqualFold(bytes.TrimSpace(actual.text), expected.text) {
		return false
	}
	return !slices.ContainsFunc(expected.children, func(child *xmlElement) bool { return !isEquivalentElement(child, actual.getChild(child.name)) })
}

func (f fixedFeature) sendState(c *call) error {
	if _, err := c.getBucket(); err != nil {
		return err
	}
	if f.root == "" || c.Query.HasField("id") {
		return object.NewError(f.absentCode, "The bucket has no %s configuration.", f.subresource)
	}
	c.document.startDocument(f.root)
	c.document.writeRaw(f.content)
	return c.sendDocument()
}
