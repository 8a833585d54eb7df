package s3api

import (
	"net/http"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const noSuchReplication object.Code = "ReplicationConfigurationNotFoundError"

const (
	enabledStatus     = "Enabled"
	destinationPrefix = "arn:aws:s3:"
)

func (c *call) getBucketReplication() error {
	bucket, err := c.getBucket()
	if err != nil {
		return err
	}
	link := bucket.Config.Link
	if !object.IsLinked(link) || object.IsReplica(link) {
		return object.NewError(noSuchReplication, "The bucket has no replication configuration.")
	}
	w := &c.document
	w.startDocument("ReplicationConfiguration")
	w.writeText("Role", "")
	w.openElement("Rule")
	w.writeText("ID", link.Peer)
	w.writeRaw("<Priority>1</Priority><Filter></Filter><Status>Enabled</Status>" +
		"<DeleteMarkerReplication><Status>Enabled</Status></DeleteMarkerReplication>")
	w.openElement("Destination")
	w.writeText("Bucket", destinationPrefix+link.Peer+"::"+c.bucket)
	w.closeElement("Destination")
	w.closeElement("Rule")
	return c.sendDocument()
}

// requireRootKey keeps tenants from sending data to another site, and from ending its protection.
func (c *call) requireRootKey() error {
	if !c.identity.AccessKey.IsRoot || c.identity.Principal.Session != nil {
		return object.NewError(object.AccessDenied, "%s needs the root key of the cluster.", c.operation.name)
	}
	return c.requireVersion5("Replication")
}

func (c *call) putBucketReplication() error {
	if err := c.requireRootKey(); err != nil {
		return err
	}
	root, err := c.readDocument("ReplicationConfiguration")
	if err != nil {
		return err
	}
	peerName, isSupported := parseReplicationRule(root, c.bucket)
	if !isSupported || root.getError() != nil {
		return object.NewError(object.InvalidRequest, "The configuration must have one enabled rule without a filter, with "+
			"DeleteMarkerReplication enabled, and with only the destination %sPEER::%s.", destinationPrefix, c.bucket)
	}
	c.auditDetails = []any{"peer", peerName}
	request := &pb.SiteRequest{Bucket: c.bucket, Peer: peerName, Operation: &pb.SiteRequest_Replicate{Replicate: &pb.Empty{}}}
	return c.sendStatus(http.StatusOK, c.server.gateway.ChangeLink(c.Context, request))
}

// parseReplicationRule ignores the role, and the ID and the priority of the rule.
func parseReplicationRule(root *xmlElement, bucket string) (peerName string, isSupported bool) {
	rule := root.allowChildren("Role", "Rule").requireChild("Rule").
		allowChildren("ID", "Priority", "Prefix", "Filter", "Status", "DeleteMarkerReplication", "ExistingObjectReplication", "Destination")
	isEnabled := func(element *xmlElement) bool {
		return element.requireChild("Status").getTrimmedText() == enabledStatus
	}
	prefix := rule.getChild("Prefix").getText() + rule.getChild("Filter").allowChildren("Prefix").getChild("Prefix").getText()
	// A rule without Filter has the first schema, which always replicates delete markers.
	markers, existing := rule.getChild("DeleteMarkerReplication"), rule.getChild("ExistingObjectReplication")
	hasMarkers := markers == nil && rule.getChild("Filter") == nil || isEnabled(markers)
	name, hasPrefix := strings.CutPrefix(rule.requireChild("Destination").allowChildren("Bucket").requireChild("Bucket").getTrimmedText(), destinationPrefix)
	peerName, hasSuffix := strings.CutSuffix(name, "::"+bucket)
	return peerName, isEnabled(rule) && prefix == "" && hasMarkers && (existing == nil || isEnabled(existing)) && hasPrefix && hasSuffix && peerName != ""
}

func (c *call) deleteBucketReplication() error {
	bucket, err := c.getBucket()
	if err == nil && object.IsLinked(bucket.Config.Link) {
		if err = c.requireRootKey(); err == nil {
			err = c.server.gateway.ChangeLink(c.Context, &pb.SiteRequest{Bucket: c.bucket, Operation: &pb.SiteRequest_Unlink{Unlink: &pb.Empty{}}})
		}
	}
	return c.sendStatus(http.StatusNoContent, err)
}
