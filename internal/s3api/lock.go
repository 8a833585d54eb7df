package s3api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxRetentionYears = 100
	maxRetentionDays  = 365 * maxRetentionYears
)

// These are indexed by pb.RetentionMode and pb.LegalHold.
var (
	retentionModeNames = []string{"", "GOVERNANCE", "COMPLIANCE"}
	legalHoldNames     = []string{"", "OFF", "ON"}
)

func parseLockHeaders(header httpserver.Fields) (*pb.Retention, pb.LegalHold, error) {
	modeText, dateText := header.Join("x-amz-object-lock-mode"), header.Join("x-amz-object-lock-retain-until-date")
	legalHold := slices.Index(legalHoldNames, strings.ToUpper(header.Join("x-amz-object-lock-legal-hold")))
	if legalHold < 0 {
		return nil, 0, object.NewError(object.InvalidArgument, "x-amz-object-lock-legal-hold must be ON or OFF.")
	}
	if modeText == "" && dateText == "" {
		return nil, pb.LegalHold(legalHold), nil
	}
	mode := slices.Index(retentionModeNames, strings.ToUpper(modeText))
	retainUntil, isDateValid := parseISOTime(dateText)
	if mode <= 0 || !isDateValid {
		return nil, 0, object.NewError(object.InvalidArgument,
			"A retention requires x-amz-object-lock-mode (GOVERNANCE or COMPLIANCE) and x-amz-object-lock-retain-until-date (ISO 8601); got %.32q and %.64q.",
			modeText, dateText)
	}
	return &pb.Retention{Mode: pb.RetentionMode(mode), RetainUntilUs: retainUntil}, pb.LegalHold(legalHold), nil
}

func (c *call) addLockHeaders(attributes *pb.ObjectAttributes) {
	if retention := attributes.GetRetention(); retention != nil && c.useOptionalPermission(readRetentionPermission, c.key) {
		c.response.AddHeader("x-amz-object-lock-mode", retentionModeNames[retention.Mode])
		c.response.AddHeader("x-amz-object-lock-retain-until-date", formatRetentionTime(retention.RetainUntilUs))
	}
	if legalHold := attributes.GetLegalHold(); legalHold != pb.LegalHold_LEGAL_HOLD_UNSET && c.useOptionalPermission(readLegalHoldPermission, c.key) {
		c.response.AddHeader("x-amz-object-lock-legal-hold", legalHoldNames[legalHold])
	}
}

// getLockAttributes returns the attributes of a version in a bucket with object lock.
func (c *call) getLockAttributes() (*pb.ObjectAttributes, error) {
	result, err := c.headVersion()
	if err == nil && !result.IsLockEnabled {
		err = object.NewError(object.InvalidRequest, "The bucket %q does not have object lock enabled.", c.bucket)
	}
	return result.Version.GetAttributes(), err
}

func (c *call) getRetention() error {
	attributes, err := c.getLockAttributes()
	if err != nil {
		return err
	}
	retention := attributes.GetRetention()
	if retention == nil {
		return object.NewError(noSuchObjectLock, "The version has no retention.")
	}
	c.document.startDocument("Retention")
	c.document.writeText("Mode", retentionModeNames[retention.Mode])
	c.document.writeText("RetainUntilDate", formatRetentionTime(retention.RetainUntilUs))
	return c.sendDocument()
}

// parseRetention returns nil for an empty element, which removes the retention.
func parseRetention(root *xmlElement) (*pb.Retention, error) {
	if len(root.allowChildren("Mode", "RetainUntilDate").children) == 0 {
		return nil, root.getError()
	}
	retention := &pb.Retention{
		Mode:          pb.RetentionMode(root.requireChild("Mode").getChoice(retentionModeNames...)),
		RetainUntilUs: root.requireChild("RetainUntilDate").getTime(),
	}
	return retention, root.getError()
}

func (c *call) putRetention() error {
	if err := c.authorizeBypass(c.key); err != nil {
		return err
	}
	root, err := c.readDocument("Retention", "ObjectLockRetention")
	if err != nil {
		return err
	}
	retention, err := parseRetention(root)
	if err != nil {
		return err
	}
	if retention != nil {
		c.auditDetails = []any{"mode", retentionModeNames[retention.Mode], "retain_until", formatRetentionTime(retention.RetainUntilUs)}
	}
	c.setConditions()
	c.setLockConditions(retention)
	if err := cmp.Or(c.authorizeAction(retentionPermission, c.bucket, c.key), c.authorizeBypass(c.key)); err != nil {
		return err
	}
	result, err := c.server.gateway.PutRetention(c.Context, c.getCaller(), c.getVersionName(), retention, c.bypassesGovernance)
	return c.sendVersionStatus(http.StatusOK, result, err)
}

func (c *call) getLegalHold() error {
	attributes, err := c.getLockAttributes()
	if err != nil {
		return err
	}
	if attributes.GetLegalHold() == pb.LegalHold_LEGAL_HOLD_UNSET {
		return object.NewError(noSuchObjectLock, "The version has never had a legal hold.")
	}
	c.document.startDocument("LegalHold")
	c.document.writeText("Status", legalHoldNames[attributes.LegalHold])
	return c.sendDocument()
}

func (c *call) putLegalHold() error {
	root, err := c.readDocument("LegalHold", "ObjectLockLegalHold")
	if err != nil {
		return err
	}
	legalHold := root.allowChildren("Status").requireChild("Status").getChoice(legalHoldNames...)
	if err := root.getError(); err != nil {
		return err
	}
	c.auditDetails = []any{"legal_hold", legalHoldNames[legalHold]}
	result, err := c.server.gateway.PutLegalHold(c.Context, c.getCaller(), c.getVersionName(), pb.LegalHold(legalHold))
	return c.sendVersionStatus(http.StatusOK, result, err)
}

func (c *call) getLockConfiguration() error {
	isEnabled, retention, err := c.server.gateway.GetBucketLock(c.Context, c.bucket)
	if err != nil {
		return err
	}
	if !isEnabled {
		return object.NewError(lockConfigurationNotFound, "The bucket %q does not have object lock enabled.", c.bucket)
	}
	w := &c.document
	w.startDocument("ObjectLockConfiguration")
	w.writeText("ObjectLockEnabled", "Enabled")
	if retention != nil {
		w.writeRaw("<Rule><DefaultRetention>")
		w.writeText("Mode", retentionModeNames[retention.Mode])
		w.writeOptionalInteger("Days", retention.Days)
		w.writeOptionalInteger("Years", retention.Years)
		w.writeRaw("</DefaultRetention></Rule>")
	}
	return c.sendDocument()
}

// parseLockConfiguration returns the default retention, or nil.
func parseLockConfiguration(root *xmlElement) (*pb.DefaultRetention, error) {
	root.allowChildren("ObjectLockEnabled", "Rule").requireChild("ObjectLockEnabled").getChoice("", "Enabled")
	element := root.getChild("Rule").allowChildren("DefaultRetention").requireChild("DefaultRetention").allowChildren("Mode", "Days", "Years")
	if element == nil {
		return nil, root.getError()
	}
	days, years := element.getChild("Days"), element.getChild("Years")
	if (days == nil) == (years == nil) {
		element.recordError(malformedXML, "DefaultRetention requires exactly one of Days and Years.")
	}
	retention := &pb.DefaultRetention{
		Mode:  pb.RetentionMode(element.requireChild("Mode").getChoice(retentionModeNames...)),
		Days:  uint32(days.getInteger(1, maxRetentionDays, invalidRetentionPeriod)),
		Years: uint32(years.getInteger(1, maxRetentionYears, invalidRetentionPeriod)),
	}
	return retention, root.getError()
}

func (c *call) putLockConfiguration() error {
	root, err := c.readDocument("ObjectLockConfiguration")
	if err != nil {
		return err
	}
	retention, err := parseLockConfiguration(root)
	if err != nil {
		return err
	}
	c.auditDetails = []any{"mode", retentionModeNames[retention.GetMode()], "days", retention.GetDays(), "years", retention.GetYears()}
	return c.sendStatus(http.StatusOK, c.server.gateway.PutBucketLock(c.Context, c.getCaller(), c.bucket, retention))
}
