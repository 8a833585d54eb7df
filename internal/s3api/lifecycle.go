package s3api

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxLifecycleRuleCount = 1000
	maxRuleIDLength       = 255
	maxNewerVersionCount  = 100
	// maxLifecycleDays keeps an age in microseconds far from overflow.
	maxLifecycleDays = 1_000_000
)

func (c *call) putLifecycle() error {
	root, err := c.readDocument("LifecycleConfiguration", "BucketLifecycleConfiguration")
	if err != nil {
		return err
	}
	rules, err := parseLifecycle(root)
	if err != nil {
		return err
	}
	transitionSize := c.Header.Get(transitionSizeHeader)
	if err := transitionSizes.checkValue(transitionSizeHeader, transitionSize); err != nil {
		return err
	}
	lifecycle := &pb.Lifecycle{Rules: rules, HasTransitionSizeByClass: strings.EqualFold(transitionSize, transitionSizeByClass)}
	c.addTransitionSizeHeader(lifecycle)
	err = c.server.gateway.PutBucketLifecycle(c.Context, c.getCaller(), c.bucket, lifecycle)
	auditRules(c, rules, err)
	return c.sendStatus(http.StatusOK, err)
}

func (c *call) addTransitionSizeHeader(lifecycle *pb.Lifecycle) {
	value := defaultTransitionSize
	if lifecycle.HasTransitionSizeByClass {
		value = transitionSizeByClass
	}
	c.response.AddHeader(transitionSizeHeader, value)
}

func (c *call) deleteLifecycle() error {
	return c.sendStatus(http.StatusNoContent, c.server.gateway.PutBucketLifecycle(c.Context, c.getCaller(), c.bucket, &pb.Lifecycle{}))
}

func (c *call) getLifecycle() error {
	// The size of the rules is unknown before the read. This also bounds the tenant's results that wait in the system range's leader.
	const maxResultSize = 2 * maxDocumentSize
	if err := c.waitForDocumentMemory(maxResultSize); err != nil {
		return err
	}
	lifecycle, err := c.server.gateway.GetBucketLifecycle(c.Context, c.bucket)
	if c.releaseDocumentMemory(); err != nil {
		return err
	}
	if len(lifecycle.GetRules()) == 0 {
		return object.NewError(noSuchLifecycle, "The bucket has no lifecycle configuration.")
	}
	c.addTransitionSizeHeader(lifecycle)
	c.document.startDocument("LifecycleConfiguration")
	for _, rule := range lifecycle.Rules {
		c.document.writeLifecycleRule(rule)
	}
	return c.sendDocument()
}

func parseLifecycle(root *xmlElement) ([]*pb.LifecycleRule, error) {
	elements := root.allowChildren("Rule").listChildren("Rule")
	if len(elements) == 0 || len(elements) > maxLifecycleRuleCount {
		return nil, object.NewError(malformedXML, "A lifecycle configuration must have 1 to %d rules, not %d.", maxLifecycleRuleCount, len(elements))
	}
	var rules []*pb.LifecycleRule
	usedIDs := map[string]bool{}
	for _, element := range elements {
		rule := parseLifecycleRule(element)
		if rule.Id != "" && usedIDs[rule.Id] {
			element.recordError(object.InvalidArgument, "The rule ID %q is repeated.", rule.Id)
		}
		usedIDs[rule.Id] = true
		rules = append(rules, rule)
	}
	nextNumber := 1
	for _, rule := range rules {
		for ; rule.Id == ""; nextNumber++ {
			if id := fmt.Sprintf("rule-%d", nextNumber); !usedIDs[id] {
				rule.Id = id
			}
		}
	}
	return rules, root.getError()
}

func parseLifecycleRule(element *xmlElement) *pb.LifecycleRule {
	// A transition is not implemented, but an invalid one is reported as invalid first.
	for _, transition := range element.listChildren("Transition") {
		parseLifecycleDate(transition.getChild("Date"))
	}
	element.allowChildren("ID", "Status", "Prefix", "Filter", "Expiration", "NoncurrentVersionExpiration", "AbortIncompleteMultipartUpload")
	rule := &pb.LifecycleRule{Id: element.getChild("ID").getText(), IsEnabled: element.requireChild("Status").getChoice("", "Enabled", "Disabled") == 1}
	if utf8.RuneCountInString(rule.Id) > maxRuleIDLength {
		element.recordError(object.InvalidArgument, "A rule ID may have at most %d characters.", maxRuleIDLength)
	}
	parseLifecycleFilter(element, rule)

	expiration := element.getChild("Expiration").allowChildren("Days", "Date", "ExpiredObjectDeleteMarker")
	if expiration != nil && len(expiration.children) != 1 {
		element.recordError(malformedXML, "Expiration requires exactly one of Days, Date and ExpiredObjectDeleteMarker.")
	}
	rule.ExpirationDays = parseLifecycleDays(expiration.getChild("Days"))
	rule.ExpirationDateUs = parseLifecycleDate(expiration.getChild("Date"))
	if marker := expiration.getChild("ExpiredObjectDeleteMarker"); marker != nil {
		rule.ExpiredObjectDeleteMarker = new(marker.getBoolean())
	}
	noncurrent := element.getChild("NoncurrentVersionExpiration").allowChildren("NoncurrentDays", "NewerNoncurrentVersions")
	rule.NoncurrentDays = parseLifecycleDays(noncurrent.requireChild("NoncurrentDays"))
	rule.NewerNoncurrentVersions = uint32(noncurrent.getChild("NewerNoncurrentVersions").getInteger(1, maxNewerVersionCount, object.InvalidArgument))
	abort := element.getChild("AbortIncompleteMultipartUpload").allowChildren("DaysAfterInitiation")
	rule.AbortUploadDays = parseLifecycleDays(abort.requireChild("DaysAfterInitiation"))

	if expiration == nil && noncurrent == nil && abort == nil {
		element.recordError(object.InvalidRequest, "A rule requires at least one action.")
	}
	filtersByContent := rule.Tags != nil || rule.SizeGreaterThan != nil || rule.SizeLessThan != nil
	if filtersByContent && (abort != nil || rule.GetExpiredObjectDeleteMarker()) {
		element.recordError(object.InvalidRequest, "AbortIncompleteMultipartUpload and ExpiredObjectDeleteMarker cannot have a tag or size filter.")
	}
	return rule
}

func parseLifecycleDays(element *xmlElement) uint32 {
	return uint32(element.getInteger(1, maxLifecycleDays, object.InvalidArgument))
}

func parseLifecycleDate(element *xmlElement) int64 {
	date := element.getTime()
	if element != nil && (date <= 0 || date%(24*time.Hour).Microseconds() != 0) {
		element.recordError(object.InvalidArgument, "Date must be midnight UTC on a day after 1970-01-01, not %.64q.", element.text)
	}
	return date
}

func parseLifecycleFilter(element *xmlElement, rule *pb.LifecycleRule) {
	conditionNames := []string{"Prefix", "Tag", "ObjectSizeGreaterThan", "ObjectSizeLessThan"}
	conditions := element.getChild("Filter").allowChildren(append(conditionNames, "And")...)
	if conditions != nil && len(conditions.children) > 1 {
		element.recordError(malformedXML, "A Filter with several conditions must enclose them in And.")
	}
	if conjunction := conditions.getChild("And"); conjunction != nil {
		conditions = conjunction.allowChildren(conditionNames...)
	}
	prefix := conditions.getChild("Prefix")
	if legacyPrefix := element.getChild("Prefix"); legacyPrefix != nil {
		if prefix, rule.HasLegacyPrefix = legacyPrefix, true; conditions != nil {
			element.recordError(malformedXML, "A rule cannot have both Prefix and Filter.")
		}
	}
	if prefix != nil {
		rule.Prefix = new(prefix.getText())
	}
	rule.Tags = parseTags(conditions)
	for _, err := range []error{checkKeySize(rule.GetPrefix()), normalizeTags(rule.Tags, maxObjectTagCount)} {
		if err != nil {
			element.recordError(object.InvalidArgument, "The filter of rule %q is invalid: %v", rule.Id, err)
		}
	}
	if bound := conditions.getChild("ObjectSizeGreaterThan"); bound != nil {
		rule.SizeGreaterThan = new(bound.getInteger(0, math.MaxInt64-1, object.InvalidArgument))
	}
	if bound := conditions.getChild("ObjectSizeLessThan"); bound != nil {
		rule.SizeLessThan = new(bound.getInteger(rule.GetSizeGreaterThan()+1, math.MaxInt64, object.InvalidArgument))
	}
}

func (w *xmlWriter) writeLifecycleRule(rule *pb.LifecycleRule) {
	w.openElement("Rule")
	w.writeText("ID", rule.Id)
	w.writeLifecycleFilter(rule)
	if rule.IsEnabled {
		w.writeText("Status", "Enabled")
	} else {
		w.writeText("Status", "Disabled")
	}
	if rule.ExpirationDays != 0 || rule.ExpirationDateUs != 0 || rule.ExpiredObjectDeleteMarker != nil {
		w.openElement("Expiration")
		w.writeOptionalInteger("Days", rule.ExpirationDays)
		if rule.ExpirationDateUs != 0 {
			w.writeTime("Date", rule.ExpirationDateUs)
		}
		if rule.ExpiredObjectDeleteMarker != nil {
			w.writeBoolean("ExpiredObjectDeleteMarker", *rule.ExpiredObjectDeleteMarker)
		}
		w.closeElement("Expiration")
	}
	if rule.NoncurrentDays != 0 {
		w.openElement("NoncurrentVersionExpiration")
		w.writeOptionalInteger("NoncurrentDays", rule.NoncurrentDays)
		w.writeOptionalInteger("NewerNoncurrentVersions", rule.NewerNoncurrentVersions)
		w.closeElement("NoncurrentVersionExpiration")
	}
	if rule.AbortUploadDays != 0 {
		w.openElement("AbortIncompleteMultipartUpload")
		w.writeOptionalInteger("DaysAfterInitiation", rule.AbortUploadDays)
		w.closeElement("AbortIncompleteMultipartUpload")
	}
	w.closeElement("Rule")
}

func (w *xmlWriter) writeLifecycleFilter(rule *pb.LifecycleRule) {
	if rule.HasLegacyPrefix {
		w.writeText("Prefix", rule.GetPrefix())
		return
	}
	var conditions xmlWriter
	conditionCount := len(rule.Tags)
	if rule.Prefix != nil {
		conditions.writeText("Prefix", *rule.Prefix)
		conditionCount++
	}
	conditions.writeTags(rule.Tags)
	if rule.SizeGreaterThan != nil {
		conditions.writeInteger("ObjectSizeGreaterThan", *rule.SizeGreaterThan)
		conditionCount++
	}
	if rule.SizeLessThan != nil {
		conditions.writeInteger("ObjectSizeLessThan", *rule.SizeLessThan)
		conditionCount++
	}
	markup := string(conditions.bytes)
	if conditionCount > 1 {
		markup = "<And>" + markup + "</And>"
	}
	w.writeRaw("<Filter>" + markup + "</Filter>")
}
