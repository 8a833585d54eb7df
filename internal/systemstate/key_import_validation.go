package systemstate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

// ValidateImportedAccount is for the proposer of an import, whose apply checks no reference between the records.
func ValidateImportedAccount(records *pb.AccountRecords) error {
	account := &pb.Account{Settings: makeDefaultAccountSettings()}
	if err := cmp.Or(ValidateAccountName(records.Account.Name), mergeAccountSettings(account, records.Account.Settings)); err != nil {
		return err
	}
	policies := map[string]*pb.ManagedPolicy{}
	for _, managed := range records.Policies {
		name := strings.Map(lowerASCII, managed.Name)
		switch {
		case name == "" || policies[name] != nil:
			return fmt.Errorf("the policy name %.130q is empty or repeated", managed.Name)
		case !slices.ContainsFunc(managed.Versions, func(version *pb.PolicyDocument) bool { return version.Name == managed.DefaultVersionId }):
			return fmt.Errorf("policy %.130q lacks its default version", managed.Name)
		}
		if err := validateDocuments(managed.Versions); err != nil {
			return fmt.Errorf("policy %.130q: %w", managed.Name, err)
		}
		policies[name] = managed
	}
	// The empty ID is that of the root.
	hasUserName, hasUserID := map[string]bool{"": true}, map[string]bool{"": true}
	for _, user := range records.Users {
		name := strings.Map(lowerASCII, user.Name)
		if hasUserName[name] || hasUserID[user.Id] {
			return fmt.Errorf("the name or the ID of user %.66q is empty or repeated", user.Name)
		}
		hasUserName[name], hasUserID[user.Id] = true, true
		if err := validateDocuments(user.InlinePolicies); err != nil {
			return fmt.Errorf("user %.66q: %w", user.Name, err)
		}
		for _, attachment := range user.Attachments {
			if attachment.IsBuiltin && authorization.GetBuiltinDocument(attachment.Name) == nil ||
				!attachment.IsBuiltin && policies[strings.Map(lowerASCII, attachment.Name)] == nil {
				return fmt.Errorf("the policy %.130q of user %.66q is missing", attachment.Name, user.Name)
			}
		}
	}
	hasKeyID := map[string]bool{}
	for _, key := range records.Keys {
		if hasKeyID[key.Id] || !hasUserID[key.UserId] || key.UserId == "" && key.UserName != "" {
			return fmt.Errorf("access key %.130q is repeated, or its user is missing", key.Id)
		}
		if hasKeyID[key.Id] = true; key.SizeVT() > maxAccessKeySize/2 {
			return fmt.Errorf("access key %.130q is too large", key.Id)
		}
	}
	return nil
}

func validateDocuments(documents []*pb.PolicyDocument) error {
	for _, document := range documents {
		if _, err := policy.CompileIdentityPolicy(document.Content); err != nil {
			return fmt.Errorf("document %.130q: %w", document.Name, err)
		} else if document.Name == "" {
			return fmt.Errorf("a document of %d bytes has no name", len(document.Content))
		}
	}
	return nil
}
