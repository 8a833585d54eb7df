package s3api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxClaimedKeySize is below the size of a generated secret, which a client may send in place of the ID.
	maxClaimedKeySize = 32
	maxLoggedNameSize = 128
	// maxLoggedRulesSize bounds the lifecycle or CORS rules of one record. loggedRuleOverhead is added to each rule for its field names.
	maxLoggedRulesSize = 4 << 10
	loggedRuleOverhead = 64
)

func hasLock(attributes *pb.ObjectAttributes) bool {
	return attributes.GetRetention() != nil || attributes.GetLegalHold() == pb.LegalHold_LEGAL_HOLD_ON
}

func appendLock(details []any, prefix string, attributes *pb.ObjectAttributes) []any {
	if retention := attributes.GetRetention(); retention != nil {
		details = append(details, prefix+"mode", retentionModeNames[retention.Mode], prefix+"retain_until", formatRetentionTime(retention.RetainUntilUs))
	}
	if legalHold := attributes.GetLegalHold(); legalHold != pb.LegalHold_LEGAL_HOLD_UNSET {
		details = append(details, prefix+"legal_hold", legalHoldNames[legalHold])
	}
	return details
}

// addsVersion reports whether a version in the result of the operation is a new one.
func (o *operation) addsVersion() bool { return o.setsRetention && !o.isAudited }

func (c *call) needsAuditRecord(err error) bool {
	switch operation, version := c.operation, c.result.Version; {
	case operation.isAudited, c.auditDetails != nil:
		return true
	case operation.isDeletion:
		// A batch that has run has a record for each entry.
		return c.key != "" || err != nil
	case err == nil || version != nil && operation.addsVersion():
		return operation.setsRetention && (hasLock(version.GetAttributes()) || version.GetReplacesObject())
	case c.isOutcomeUnknown(err):
		return operation.setsRetention
	default:
		return getStatus(getClientCode(err)) == http.StatusForbidden &&
			c.server.refusals.AdmitRecord(c.getLoggedKeyID(), c.identity.AccessKey != nil)
	}
}

// isOutcomeUnknown reports whether a call that has failed with err may still take effect. Even SlowDown can follow a command that timed out.
func (c *call) isOutcomeUnknown(err error) bool {
	return err != nil && c.minCommandVersion != 0 && getStatus(getClientCode(err)) >= http.StatusInternalServerError && !errors.Is(err, object.NotImplemented)
}

func (c *call) getLoggedKeyID() string {
	if c.identity.AccessKey == nil && len(c.identity.ClaimedKeyID) > maxClaimedKeySize {
		return ""
	}
	return cmp.Or(c.identity.AccessKey.GetId(), c.identity.ClaimedKeyID)
}

func truncateText(text string, maxSize int) string { return text[:min(len(text), maxSize)] }

// describeRequest returns the fields that audit and access records share. The query is left out, because it may hold a signature.
func (c *call) describeRequest(key, versionID string) []any {
	details := append(make([]any, 0, 48), "request_id", c.requestID.String(), "access_key", c.getLoggedKeyID(),
		"authenticated", c.identity.AccessKey != nil, "remote_address", c.RemoteAddress, "method", truncateText(c.Method, maxLoggedNameSize),
		"bucket", truncateText(c.bucket, maxLoggedNameSize), "key", truncateText(key, object.MaxKeySize),
		"version_id", truncateText(versionID, maxLoggedNameSize))
	if address, _ := c.findSource(); address.IsValid() {
		details = append(details, "source_address", address.String())
	}
	principal := c.identity.Principal
	if principal == nil {
		return details
	}
	if principal.Session != nil {
		details = append(details, "session_name", principal.Session.Name)
	}
	return append(details, "actor", principal.GetActor(), "account", cmp.Or(principal.GetAccountID(), c.findCoveredBucket().GetAccountId()))
}

func (c *call) getCallName() string { return cmp.Or(c.managementCall, c.operation.name) }

// writeAuditRecord logs the outcome of the call for one object version, or for the bucket. versionID is that of the request.
func (c *call) writeAuditRecord(key, versionID string, result gateway.VersionResult, err error) {
	details := append(c.describeRequest(key, cmp.Or(versionID, result.VersionID)),
		"bypass_governance", c.bypassesGovernance, "result", getResultName(err))
	if coded, ok := errors.AsType[*object.Error](err); ok {
		details = append(details, "reason", truncateText(coded.Message, 2*object.MaxKeySize))
	}
	// A copy or a completion can fail to send its response after the commit.
	if version := result.Version; version != nil && (err == nil || c.operation.addsVersion()) {
		if c.operation.isDeletion {
			details = append(details, "effect", DescribeDeletion(versionID == "" && version.IsDeleteMarker))
		}
		if version.ReplacesObject {
			details = append(details, "replaced_version_id", "null")
		}
		details = appendLock(details, "stored_", version.Attributes)
	} else if c.isOutcomeUnknown(err) {
		details = append(details, "effect", "unknown")
	}
	c.writeRecord(c.server.auditLogger, append(details, c.auditDetails...))
}

// writeRecord is logger.Info without its walk of the stack, which no record shows.
func (c *call) writeRecord(logger *slog.Logger, details []any) {
	if ctx := context.Background(); logger.Enabled(ctx, slog.LevelInfo) {
		record := slog.NewRecord(time.Now(), slog.LevelInfo, c.getCallName(), 0)
		record.Add(details...)
		_ = logger.Handler().Handle(ctx, record) // The writer reports lost records.
	}
}

// auditRules sets the details of the call's record. Rules that do not fit go into earlier records, which keeps each
// below the line limit of a system journal.
func auditRules[Rule interface{ SizeVT() int }](c *call, rules []Rule, err error) {
	start, size := 0, 0
	for index, rule := range rules {
		if size += rule.SizeVT() + loggedRuleOverhead; size > maxLoggedRulesSize && index > start {
			c.auditDetails = []any{"rule_count", len(rules), "rules", rules[start:index]}
			c.writeAuditRecord("", "", gateway.VersionResult{}, err)
			start, size = index, rule.SizeVT()+loggedRuleOverhead
		}
	}
	c.auditDetails = []any{"rule_count", len(rules), "rules", rules[start:]}
}

// DescribeStoredLock returns the fields of an audit record for the lock of version.
func DescribeStoredLock(version *pb.Version) []any {
	return appendLock(nil, "stored_", version.Attributes)
}

// DescribeDeletion returns the effect in the audit record of a deletion that has changed something.
func DescribeDeletion(addsMarker bool) string {
	if addsMarker {
		return "marker_added"
	}
	return "version_removed"
}

func (c *call) writeAccessRecord(duration time.Duration, err error) {
	transfer := c.response.GetTransfer()
	c.writeRecord(c.server.accessLogger, append(c.describeRequest(c.key, cmp.Or(c.Query.Get("versionId"), c.result.VersionID)),
		"status", cmp.Or(c.status, http.StatusOK), "result", getResultName(err), "request_length", transfer.ReceivedSize,
		"response_length", transfer.SentSize, "duration_us", duration.Microseconds()))
}
