package policy

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The checks of this file refuse, where AWS does, what can never match. They apply only to a new document, because a stored
// one must keep compiling.

var (
	listingActions = makeActionSet("ListBucket ListBucketVersions ListBucketMultipartUploads")
	// lockingActions are checked for requests that can set a retention.
	lockingActions   = makeActionSet("PutObject PutObjectRetention PutObjectLegalHold PutObjectTagging BypassGovernanceRetention")
	listAllMyBuckets = MustFindAction("s3:ListAllMyBuckets")
	headBucket       = MustFindAction("s3:HeadBucket")
	listBucket       = MustFindAction("s3:ListBucket")

	// regionalResourceTypes begin the resources of S3 whose ARNs have a region and an account. None exists here.
	regionalResourceTypes = []string{"accesspoint", "job", "storage-lens", "async-request", "access-grants"}
)

func makeActionSet(names string) (set actionSet) {
	for _, name := range prefixNames("s3:", names) {
		set.addMatches(name, "")
	}
	return set
}

// checkARN refuses a resource that resembles an ARN of S3 or IAM, but has a field that none of those has.
func checkARN(text string) error {
	fields := strings.SplitN(text, ":", 6)
	if len(fields) < 6 {
		return nil
	}
	matchesField := func(index int, value string) bool { return compilePattern(fields[index]).matchesText([]byte(value)) }
	isRegional := slices.ContainsFunc(regionalResourceTypes, func(name string) bool { return strings.HasPrefix(fields[5], name) }) &&
		fields[4] != "" && (fields[3] != "" || strings.HasPrefix(fields[5], "accesspoint/"))
	switch service := fields[2]; {
	case !matchesField(1, "aws"):
		return fmt.Errorf("the Resource %.128q has the partition %.32q, expected aws", text, fields[1])
	case service == "" || service != strings.ToLower(service):
		return fmt.Errorf("the Resource %.128q has the service %.32q, expected a name in lower case", text, service)
	case service == "s3" && !isRegional && (!matchesField(3, "") || !matchesField(4, "")):
		return fmt.Errorf("the Resource %.128q has a region or an account, expected the form %sBUCKET/KEY", text, S3ResourcePrefix)
	case (service == "iam" || service == "sts") && !matchesField(3, ""):
		return fmt.Errorf("the Resource %.128q has a region, which an ARN of IAM never has", text)
	}
	return nil
}

// checkApplicability requires of a statement of a bucket policy that one of its actions can match. In a Deny, each must.
// No request has the action s3:HeadBucket, so no policy may rely on it in a Deny.
func (c *compiler) checkApplicability(s *statement, members map[string]any) error {
	if c.isNew && s.effect == Deny && s.actions.hasAction(headBucket) && !s.actions.hasAction(listBucket) {
		return errors.New("a Deny of the Action s3:HeadBucket has no effect, because HeadBucket requests have the action s3:ListBucket")
	}
	if !c.isNew || c.bucket == "" {
		return nil
	}
	texts, _ := getTexts(members["Action"], "Action") // addActions has accepted them.
	var errs []error
	for _, text := range texts {
		if err := s.checkAction(text, S3ResourcePrefix+c.bucket); err != nil {
			errs = append(errs, err)
		}
	}
	if len(errs) == len(texts) || len(errs) > 0 && s.effect == Deny {
		return errs[0]
	}
	return nil
}

// checkAction fails unless text names an action that fits one of the resources and all conditions.
func (s *statement) checkAction(text, bucketARN string) error {
	var actions actionSet
	actions.addMatches(text, "s3:")
	hasBucket := matchesAny(s.resources, []byte(bucketARN))
	hasObjects := slices.ContainsFunc(s.resources, func(resource pattern) bool { return resource.matchesExtension([]byte(bucketARN + "/")) })
	cause := errors.New("does not apply to any Resource of the statement; an object needs BUCKET/KEY or BUCKET/*, and a bucket only BUCKET")
	for index := range actionNames {
		action := Action(index)
		if !actions.hasAction(action) || action == listAllMyBuckets {
			continue
		}
		if action.isOnObject() && !hasObjects || !action.isOnObject() && !hasBucket {
			continue
		}
		failing := slices.IndexFunc(s.conditions, func(tested condition) bool { return !tested.canHoldFor(action) })
		if failing < 0 {
			return nil
		}
		cause = fmt.Errorf("never has the condition key %s", conditionKeyNames[s.conditions[failing].key])
	}
	return fmt.Errorf("the Action %.64q %w", text, cause)
}

// canHoldFor is false if the condition needs a key that no request with action has.
func (c *condition) canHoldFor(action Action) bool {
	switch c.key {
	case prefixKey, delimiterKey:
		return listingActions.hasAction(action) || c.isSatisfied(&Conditions{}, Deny)
	case lockModeKey, remainingDaysKey:
		return lockingActions.hasAction(action) || c.isSatisfied(&Conditions{}, Deny)
	default:
		return true
	}
}
