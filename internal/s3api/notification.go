package s3api

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	webhookARNPrefix, webhookARNSuffix = "arn:rangestore:sqs::", ":webhook"
	creationEvent, removalEvent        = "s3:ObjectCreated:*", "s3:ObjectRemoved:*"
)

func (c *call) getNotifications() error {
	rules, err := c.server.gateway.GetBucketNotifications(c.Context, c.bucket)
	if err != nil {
		return err
	}
	w := &c.document
	w.startDocument("NotificationConfiguration")
	for _, rule := range rules {
		w.openElement("QueueConfiguration")
		w.writeText("Id", rule.Id)
		w.writeText("Queue", webhookARNPrefix+rule.WebhookName+webhookARNSuffix)
		if rule.SelectsCreations {
			w.writeText("Event", creationEvent)
		}
		if rule.SelectsRemovals {
			w.writeText("Event", removalEvent)
		}
		if rule.Prefix != nil || rule.Suffix != nil {
			w.writeRaw("<Filter><S3Key>")
			w.writeFilterRule("Prefix", rule.Prefix)
			w.writeFilterRule("Suffix", rule.Suffix)
			w.writeRaw("</S3Key></Filter>")
		}
		w.closeElement("QueueConfiguration")
	}
	return c.sendDocument()
}

func (w *xmlWriter) writeFilterRule(name string, value *string) {
	if value != nil {
		w.openElement("FilterRule")
		w.writeText("Name", name)
		w.writeText("Value", *value)
		w.closeElement("FilterRule")
	}
}

func (c *call) putNotifications() error {
	root, err := c.readDocument("NotificationConfiguration")
	if err != nil {
		return err
	}
	var rules []*pb.NotificationRule
	isUsedID := map[string]bool{}
	for index, element := range root.allowChildren("QueueConfiguration").listChildren("QueueConfiguration") {
		rule := parseNotificationRule(element)
		if rule.Id = cmp.Or(rule.Id, "rule-"+strconv.Itoa(index+1)); isUsedID[rule.Id] {
			root.recordError(object.InvalidArgument, "The Id %.64q is repeated.", rule.Id)
		}
		rules, isUsedID[rule.Id] = append(rules, rule), true
	}
	if err := root.getError(); err != nil {
		return err
	}
	c.auditDetails = []any{"rule_count", len(rules)}
	return c.sendStatus(http.StatusOK, c.server.gateway.PutBucketNotifications(c.Context, c.getCaller(), c.bucket, rules))
}

func parseNotificationRule(element *xmlElement) *pb.NotificationRule {
	element.allowChildren("Id", "Queue", "Event", "Filter")
	arn := element.requireChild("Queue").getTrimmedText()
	name := strings.TrimSuffix(strings.TrimPrefix(arn, webhookARNPrefix), webhookARNSuffix)
	if arn != webhookARNPrefix+name+webhookARNSuffix {
		element.recordError(object.InvalidArgument, "Queue is %.128q, expected %sNAME%s.", arn, webhookARNPrefix, webhookARNSuffix)
	}
	rule := &pb.NotificationRule{Id: element.getChild("Id").getText(), WebhookName: name}
	for _, event := range element.listChildren("Event") {
		switch text := event.getTrimmedText(); {
		case text == creationEvent:
			rule.SelectsCreations = true
		case text == removalEvent:
			rule.SelectsRemovals = true
		case strings.HasPrefix(text, "s3:"):
			event.recordError(object.NotImplemented, "The Event %.64q is not implemented; supported: %s, %s.", text, creationEvent, removalEvent)
		default:
			event.recordError(object.InvalidArgument, "Event is %.64q, expected %s or %s.", text, creationEvent, removalEvent)
		}
	}
	if !rule.SelectsCreations && !rule.SelectsRemovals {
		element.recordError(malformedXML, "The element QueueConfiguration requires Event.")
	}
	filters := element.getChild("Filter").allowChildren("S3Key").getChild("S3Key").allowChildren("FilterRule")
	for _, filter := range filters.listChildren("FilterRule") {
		name := filter.allowChildren("Name", "Value").requireChild("Name").getTrimmedText()
		fields := []**string{&rule.Prefix, &rule.Suffix}
		if index := slices.Index([]string{"prefix", "suffix"}, strings.ToLower(name)); index < 0 || *fields[index] != nil {
			filter.recordError(object.InvalidArgument, "A FilterRule has the Name %.32q, expected at most one prefix and one suffix.", name)
		} else {
			*fields[index] = new(filter.requireChild("Value").getText())
		}
	}
	return rule
}
