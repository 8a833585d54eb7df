package s3api

import (
	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/object"
)

// fixedFeature is a bucket feature that cannot be configured. Provisioning tools read its state all the same.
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
	{"GetBucketCors", "cors", "", "", "NoSuchCORSConfiguration"},
	{"GetBucketIntelligentTieringConfiguration", "intelligent-tiering", "ListBucketIntelligentTieringConfigurationsOutput", emptyListing,
		noSuchConfiguration},
	{"GetBucketInventoryConfiguration", "inventory", "ListInventoryConfigurationsResult", emptyListing, noSuchConfiguration},
	{"GetBucketLogging", "logging", "BucketLoggingStatus", "", ""},
	{"GetBucketMetadataConfiguration", "metadataConfiguration", "", "", "MetadataConfigurationNotFound"},
	{"GetBucketMetadataTableConfiguration", "metadataTable", "", "", "MetadataTableConfigurationNotFound"},
	{"GetBucketMetricsConfiguration", "metrics", "ListMetricsConfigurationsResult", emptyListing, noSuchConfiguration},
	{"GetBucketNotificationConfiguration", "notification", "NotificationConfiguration", "", ""},
	{"GetBucketOwnershipControls", "ownershipControls", "OwnershipControls",
		"<Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule>", ""},
	{"GetBucketPolicy", "policy", "", "", "NoSuchBucketPolicy"},
	{"GetBucketPolicyStatus", "policyStatus", "", "", "NoSuchBucketPolicy"},
	{"GetBucketReplication", "replication", "", "", "ReplicationConfigurationNotFoundError"},
	{"GetBucketRequestPayment", "requestPayment", "RequestPaymentConfiguration", "<Payer>BucketOwner</Payer>", ""},
	{"GetBucketWebsite", "website", "", "", "NoSuchWebsiteConfiguration"},
	{"GetPublicAccessBlock", "publicAccessBlock", "PublicAccessBlockConfiguration", "<BlockPublicAcls>true</BlockPublicAcls>" +
		"<IgnorePublicAcls>true</IgnorePublicAcls><BlockPublicPolicy>true</BlockPublicPolicy>" +
		"<RestrictPublicBuckets>true</RestrictPublicBuckets>", ""},
}

func listFixedFeatureOperations() (operations []*operation) {
	for _, feature := range fixedFeatures {
		read := &operation{name: feature.operationName, route: "GET /bucket?" + feature.subresource, action: auth.ReadBucketConfig,
			handle: feature.sendState}
		if feature.absentCode == noSuchConfiguration {
			read.parameters = []string{"id", "continuation-token"}
		}
		operations = append(operations, read)
	}
	return operations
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
