package s3api

import (
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxCorsRuleCount = 100
	maxCorsSize      = 64 << 10
)

var corsMethods = []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete, http.MethodHead}

func (c *call) getBucketCors() error {
	bucket, err := c.server.gateway.GetBucketAccess(c.Context, c.bucket)
	if err != nil {
		return err
	}
	if bucket.Access.GetCors() == nil {
		return object.NewError(noSuchCors, "The bucket has no CORS configuration.")
	}
	w := &c.document
	w.startDocument("CORSConfiguration")
	for _, rule := range bucket.Access.Cors.Rules {
		w.openElement("CORSRule")
		w.writeOptionalText("ID", rule.Id)
		w.writeTexts("AllowedOrigin", rule.AllowedOrigins)
		w.writeTexts("AllowedMethod", rule.AllowedMethods)
		w.writeTexts("AllowedHeader", rule.AllowedHeaders)
		w.writeTexts("ExposeHeader", rule.ExposedHeaders)
		if rule.MaxAgeSeconds != nil {
			w.writeInteger("MaxAgeSeconds", int64(*rule.MaxAgeSeconds))
		}
		w.closeElement("CORSRule")
	}
	return c.sendDocument()
}

func (w *xmlWriter) writeTexts(name string, texts []string) {
	for _, text := range texts {
		w.writeText(name, text)
	}
}

func (c *call) putBucketCors() error {
	root, err := c.readDocument("CORSConfiguration")
	if err != nil {
		return err
	}
	rules := &pb.CorsRules{}
	for _, element := range root.allowChildren("CORSRule").listChildren("CORSRule") {
		rules.Rules = append(rules.Rules, parseCorsRule(element))
	}
	if len(rules.Rules) == 0 || len(rules.Rules) > maxCorsRuleCount || rules.SizeVT() > maxCorsSize {
		root.recordError(malformedXML, "CORSConfiguration must have 1 to %d rules, of at most %d bytes in all.", maxCorsRuleCount, maxCorsSize)
	}
	if err := root.getError(); err != nil {
		return err
	}
	err = c.setBucketCors(rules)
	auditRules(c, rules.Rules, err)
	return c.sendStatus(http.StatusOK, err)
}

func parseCorsRule(element *xmlElement) *pb.CorsRule {
	element.allowChildren("ID", "AllowedOrigin", "AllowedMethod", "AllowedHeader", "ExposeHeader", "MaxAgeSeconds")
	listTexts := func(name, expectation string, isValid func(string) bool) (texts []string) {
		for _, child := range element.listChildren(name) {
			if texts = append(texts, child.getTrimmedText()); !isValid(child.getTrimmedText()) {
				element.recordError(object.InvalidRequest, "%s is %.64q, expected %s.", name, child.getTrimmedText(), expectation)
			}
		}
		return texts
	}
	isPattern := func(text string) bool { return text != "" && strings.Count(text, "*") <= 1 }
	rule := &pb.CorsRule{
		Id:             element.getChild("ID").getTrimmedText(),
		AllowedOrigins: listTexts("AllowedOrigin", "an origin with at most one *", isPattern),
		AllowedMethods: listTexts("AllowedMethod", strings.Join(corsMethods, " or "), func(text string) bool { return slices.Contains(corsMethods, text) }),
		AllowedHeaders: listTexts("AllowedHeader", "a name with at most one *", isPattern),
		ExposedHeaders: listTexts("ExposeHeader", "a header name", httpserver.IsToken),
	}
	if maxAge := element.getChild("MaxAgeSeconds"); maxAge != nil {
		rule.MaxAgeSeconds = new(uint32(maxAge.getInteger(0, math.MaxInt32, object.InvalidRequest)))
	}
	if len(rule.AllowedOrigins) == 0 || len(rule.AllowedMethods) == 0 {
		element.recordError(malformedXML, "Each CORSRule requires AllowedOrigin and AllowedMethod.")
	}
	return rule
}

func (c *call) deleteBucketCors() error {
	return c.sendStatus(http.StatusNoContent, c.setBucketCors(&pb.CorsRules{}))
}

func (c *call) setBucketCors(rules *pb.CorsRules) error {
	defer c.evictBucket()
	return c.server.gateway.PutBucketCors(c.Context, c.getCaller(), c.bucket, rules)
}

// findCorsPattern returns the first pattern that matches text in any letter case, or "".
func findCorsPattern(patterns []string, text string) string {
	text = strings.ToLower(text)
	for _, pattern := range patterns {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		if rest, hasPrefix := strings.CutPrefix(text, prefix); hasPrefix && (rest == "" || hasWildcard) && strings.HasSuffix(rest, suffix) {
			return pattern
		}
	}
	return ""
}

// findCorsRule returns the first rule of bucket that allows the request, or nil, and its pattern that matches origin.
func (c *call) findCorsRule(bucket *pb.Bucket, origin, method string, headerNames []string) (found *pb.CorsRule, pattern string, err error) {
	// maxQuickComparisonCount is about 0.1 ms.
	const maxQuickComparisonCount = 4096
	rules, comparisonCount := bucket.Access.Cors.Rules, 0
	for _, rule := range rules {
		comparisonCount += len(rule.AllowedOrigins) + len(headerNames)*len(rule.AllowedHeaders)
	}
	searchRules := func() {
		for _, rule := range rules {
			if pattern = findCorsPattern(rule.AllowedOrigins, origin); pattern != "" && slices.Contains(rule.AllowedMethods, method) &&
				!slices.ContainsFunc(headerNames, func(name string) bool { return findCorsPattern(rule.AllowedHeaders, name) == "" }) {
				found = rule
				return
			}
		}
	}
	if comparisonCount <= maxQuickComparisonCount {
		searchRules()
	} else {
		// The request may be unsigned, so it must not use the share of the bucket's tenant.
		err = c.server.evaluations.RunWork(c.Context, admission.MakeOwner(anonymousTenant, bucket.Name), searchRules)
	}
	return found, pattern, err
}

// addCorsHeaders adds the headers of the first rule that allows the request, and reports whether there is one.
func (c *call) addCorsHeaders(origin, method string, headerNames []string) (isAllowed bool, _ error) {
	access, err := c.getBucketAccess(c.bucket, false)
	rules := access.bucket.GetRecord().GetAccess().GetCors().GetRules()
	if len(rules) == 0 {
		return false, err
	}
	c.response.AddHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	rule, pattern, err := c.findCorsRule(access.bucket.Record, origin, method, headerNames)
	if rule != nil {
		if pattern == "*" {
			origin = pattern
		} else {
			c.response.AddHeader("Access-Control-Allow-Credentials", "true")
		}
		c.response.AddHeader("Access-Control-Allow-Origin", origin)
		c.response.AddHeader("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
		c.addOptionalHeader("Access-Control-Allow-Headers", strings.Join(headerNames, ", "))
		c.addOptionalHeader("Access-Control-Expose-Headers", strings.Join(rule.ExposedHeaders, ", "))
		if rule.MaxAgeSeconds != nil {
			c.response.AddHeader("Access-Control-Max-Age", strconv.Itoa(int(*rule.MaxAgeSeconds)))
		}
		return true, nil
	}
	return false, err
}

// answerPreflight needs no signature, and does not show whether the bucket exists.
func (c *call) answerPreflight() error {
	origin, method := c.Header.Get("origin"), c.Header.Get("access-control-request-method")
	if origin == "" || method == "" {
		return object.NewError(badRequest, "A preflight request requires the headers Origin and Access-Control-Request-Method.")
	}
	headerNames := strings.FieldsFunc(strings.ToLower(c.Header.Join("access-control-request-headers")), func(r rune) bool { return r == ',' || r == ' ' })
	if len(headerNames) > httpserver.MaxFieldCount {
		return object.NewError(badRequest, "Access-Control-Request-Headers has more than %d names.", httpserver.MaxFieldCount)
	}
	if err := c.server.cluster.ConfirmAccessRecords(c.Context); err != nil {
		return err
	}
	isAllowed, err := c.addCorsHeaders(origin, method, headerNames)
	if err == nil && !isAllowed {
		err = object.NewError(accessForbidden, "No CORS rule allows this origin, method and headers.")
	}
	return c.sendStatus(http.StatusOK, err)
}
