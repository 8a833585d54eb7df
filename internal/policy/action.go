package policy

import (
	"bytes"
	"slices"
	"strings"
)

// Action is the index of an action that a policy can name.
type Action uint8

// Extension stands for an operation that AWS lacks. Only a pattern such as s3:* matches it.
const Extension Action = 0

// actionNames holds every implemented action. s3:HeadBucket and s3:RestoreObject allow nothing, but common policies name them.
var actionNames = slices.Concat(
	prefixNames("s3:", `RangestoreExtension HeadBucket RestoreObject
		GetObject GetObjectVersion GetObjectAttributes GetObjectVersionAttributes GetObjectAcl GetObjectVersionAcl
		GetObjectTagging GetObjectVersionTagging GetObjectRetention GetObjectLegalHold
		PutObject PutObjectAcl PutObjectVersionAcl PutObjectTagging PutObjectVersionTagging PutObjectRetention PutObjectLegalHold
		DeleteObject DeleteObjectVersion DeleteObjectTagging DeleteObjectVersionTagging BypassGovernanceRetention
		AbortMultipartUpload ListMultipartUploadParts ListBucket ListBucketVersions ListBucketMultipartUploads
		ListAllMyBuckets CreateBucket DeleteBucket GetBucketLocation
		GetBucketAbac PutBucketAbac GetAccelerateConfiguration PutAccelerateConfiguration GetBucketAcl PutBucketAcl
		GetAnalyticsConfiguration GetBucketCORS PutBucketCORS GetEncryptionConfiguration PutEncryptionConfiguration
		GetIntelligentTieringConfiguration GetInventoryConfiguration GetLifecycleConfiguration PutLifecycleConfiguration
		GetBucketLogging PutBucketLogging GetBucketMetadataTableConfiguration DeleteBucketMetadataTableConfiguration
		GetMetricsConfiguration GetBucketNotification PutBucketNotification
		GetBucketObjectLockConfiguration PutBucketObjectLockConfiguration GetBucketOwnershipControls PutBucketOwnershipControls
		GetBucketPolicy PutBucketPolicy DeleteBucketPolicy GetBucketPolicyStatus GetBucketPublicAccessBlock PutBucketPublicAccessBlock
		GetReplicationConfiguration PutReplicationConfiguration GetBucketRequestPayment PutBucketRequestPayment
		GetBucketTagging PutBucketTagging GetBucketVersioning PutBucketVersioning GetBucketWebsite DeleteBucketWebsite`),
	prefixNames("iam:", `CreateUser GetUser ListUsers DeleteUser CreateAccessKey ListAccessKeys UpdateAccessKey DeleteAccessKey
		PutUserPolicy GetUserPolicy ListUserPolicies DeleteUserPolicy CreatePolicy GetPolicy ListPolicies DeletePolicy
		CreatePolicyVersion GetPolicyVersion ListPolicyVersions SetDefaultPolicyVersion DeletePolicyVersion
		AttachUserPolicy DetachUserPolicy ListAttachedUserPolicies
		ListGroupsForUser ListUserTags ListPolicyTags ListMFADevices ListVirtualMFADevices ListSSHPublicKeys ListSigningCertificates
		ListServiceSpecificCredentials ListGroups ListRoles ListOpenIDConnectProviders DeleteLoginProfile`),
	prefixNames("sts:", "GetCallerIdentity AssumeRole GetSessionToken"),
)

var lowerActionNames = bytes.Fields([]byte(strings.ToLower(strings.Join(actionNames, " "))))

func prefixNames(prefix, names string) (prefixed []string) {
	for name := range strings.FieldsSeq(names) {
		prefixed = append(prefixed, prefix+name)
	}
	return prefixed
}

// FindAction returns the action with this exact name, such as "s3:GetObject".
func FindAction(name string) (action Action, found bool) {
	index := slices.Index(actionNames, name)
	return Action(max(index, 0)), index >= 0
}

// MustFindAction is FindAction for a constant name.
func MustFindAction(name string) Action {
	action, found := FindAction(name)
	if !found {
		panic("policy: no action is named " + name)
	}
	return action
}

// isOnObject reports whether the resource of an action of S3 is an object. actionNames lists those together.
func (a Action) isOnObject() bool { return a >= firstObjectAction && a <= lastObjectAction }

var firstObjectAction, lastObjectAction = MustFindAction("s3:RestoreObject"), MustFindAction("s3:ListMultipartUploadParts")

func (a Action) String() string { return actionNames[a] }

// actionSet has one bit for each Action.
type actionSet [4]uint64

func (s *actionSet) hasAction(action Action) bool { return s[action/64]&(1<<(action%64)) != 0 }

// addMatches adds the actions that text matches, in any letter case, and reports whether there are any.
func (s *actionSet) addMatches(text, servicePrefix string) (hasMatch bool) {
	compiled := compilePattern(strings.ToLower(text))
	for index, name := range actionNames {
		if strings.HasPrefix(name, servicePrefix) && compiled.matchesText(lowerActionNames[index]) {
			s[index/64] |= 1 << (index % 64)
			hasMatch = true
		}
	}
	return hasMatch
}
