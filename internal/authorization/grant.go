package authorization

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Action is a class of S3 operations that a grant can allow.
type Action string

// Actions on objects. They apply to the keys that start with the grant's prefix.
const (
	Read             Action = "read"
	List             Action = "list"
	Write            Action = "write"
	Tag              Action = "tag"
	Delete           Action = "delete"
	DeleteVersion    Action = "delete-version"
	SetRetention     Action = "set-retention"
	SetLegalHold     Action = "set-legal-hold"
	BypassGovernance Action = "bypass-governance"
)

// Actions on a whole bucket. Only a grant without a prefix allows them.
const (
	ReadBucketConfig  Action = "read-bucket-config"
	WriteBucketConfig Action = "write-bucket-config"
	CreateBucket      Action = object.CreateBucketAction
	DeleteBucket      Action = "delete-bucket"
)

// Wildcard stands for every bucket or every action in a grant.
const Wildcard = object.GrantWildcard

// ActionDescription documents an action for help texts.
type ActionDescription struct {
	Action      Action
	Description string
}

// ListActions returns every action.
func ListActions() []ActionDescription {
	return []ActionDescription{
		{Read, "download or copy any version, and read its metadata, tags and lock"},
		{List, "list objects, versions and multipart uploads"},
		{Write, "upload objects; start, inspect, complete and abort multipart uploads"},
		{Tag, "set and remove object tags"},
		{Delete, "delete without a version ID (adds a delete marker in a versioned bucket)"},
		{DeleteVersion, "permanently delete a version that is not locked"},
		{SetRetention, "set or extend a retention, also during an upload"},
		{SetLegalHold, "set or release a legal hold"},
		{BypassGovernance, "override a GOVERNANCE retention"},
		{ReadBucketConfig, "read a bucket's versioning, lock, lifecycle, tags and ACL"},
		{WriteBucketConfig, "change a bucket's versioning, lock, lifecycle and tags"},
		{CreateBucket, "create the bucket"},
		{DeleteBucket, "delete the bucket when it is empty"},
	}
}

// Preset is a name for a set of actions.
type Preset struct {
	Name    string
	Actions []Action
}

// ListPresets returns the presets that ParseActions expands.
func ListPresets() []Preset {
	return []Preset{
		{"upload-only", []Action{Write, SetRetention}},
		{"read-only", []Action{Read, List, ReadBucketConfig}},
		{"read-write", []Action{Read, List, Write, Tag, Delete, DeleteVersion, SetRetention, ReadBucketConfig}},
	}
}

// ParseActions converts names of actions and presets, in any letter case, to the sorted action list
// of a grant. "all" is the same as Wildcard.
func ParseActions(names []string) ([]string, error) {
	expansions := map[string][]Action{Wildcard: {Wildcard}, "all": {Wildcard}}
	var validNames, actions []string
	for _, entry := range ListActions() {
		expansions[string(entry.Action)] = []Action{entry.Action}
		validNames = append(validNames, string(entry.Action))
	}
	for _, preset := range ListPresets() {
		expansions[preset.Name] = preset.Actions
		validNames = append(validNames, preset.Name)
	}
	for _, name := range names {
		expansion, found := expansions[strings.ToLower(strings.TrimSpace(name))]
		if !found {
			return nil, fmt.Errorf("unknown action %q: expected %s or all", name, strings.Join(validNames, ", "))
		}
		for _, action := range expansion {
			actions = append(actions, string(action))
		}
	}
	if len(actions) == 0 {
		return nil, fmt.Errorf("no action given: expected %s or all", strings.Join(validNames, ", "))
	}
	slices.Sort(actions)
	return slices.Compact(actions), nil
}

// IsAllowed reports whether a grant of accessKey allows action. objectKey is the key of the object,
// the prefix of a listing, or empty for an action on the whole bucket. It compares only the
// bucket's name; object.NamedGrant decides which bucket of that name is covered.
func IsAllowed(accessKey *pb.AccessKey, action Action, bucket, objectKey string) bool {
	for _, grant := range accessKey.Grants {
		if matchesBucket(grant, bucket) && strings.HasPrefix(objectKey, grant.Prefix) &&
			(slices.Contains(grant.Actions, string(action)) || slices.Contains(grant.Actions, Wildcard)) {
			return true
		}
	}
	return false
}

// IsBucketVisible reports whether accessKey has any grant on bucket, and so may learn that it exists.
func IsBucketVisible(accessKey *pb.AccessKey, bucket string) bool {
	return slices.ContainsFunc(accessKey.Grants, func(grant *pb.Grant) bool {
		return matchesBucket(grant, bucket) && len(grant.Actions) > 0
	})
}

func matchesBucket(grant *pb.Grant, bucket string) bool {
	return grant.Bucket == bucket || grant.Bucket == Wildcard
}

// IsAllowedOnEveryBucket reports whether a grant on Wildcard allows action, or for an empty action or AnyGrant any access.
func IsAllowedOnEveryBucket(accessKey *pb.AccessKey, action Action, objectKey string) bool {
	return IsAllowed(accessKey, action, Wildcard, objectKey) || (action == "" || action == AnyGrant) && IsBucketVisible(accessKey, Wildcard)
}

// ListGrantedBuckets returns the sorted bucket names in the grants of accessKey.
func ListGrantedBuckets(accessKey *pb.AccessKey) (names []string) {
	for _, grant := range accessKey.Grants {
		names = append(names, grant.Bucket)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
