package accountapi

import "github.com/rangestore/rangestore/internal/object"

const paged = " Marker? MaxItems?"

var iamOperations = map[string]queryOperation{
	"CreateUser": {"UserName Path?", (*queryCall).createUser},
	"GetUser":    {"UserName?", (*queryCall).getUser},
	"ListUsers":  {"PathPrefix?" + paged, (*queryCall).listUsers},
	"DeleteUser": {"UserName", (*queryCall).deleteUser},

	"CreateAccessKey": {"UserName?", (*queryCall).createAccessKey},
	"ListAccessKeys":  {"UserName?" + paged, (*queryCall).listAccessKeys},
	"UpdateAccessKey": {"UserName? AccessKeyId Status", (*queryCall).updateAccessKey},
	"DeleteAccessKey": {"UserName? AccessKeyId", (*queryCall).deleteAccessKey},

	"PutUserPolicy":            {"UserName PolicyName PolicyDocument", (*queryCall).putUserPolicy},
	"GetUserPolicy":            {"UserName PolicyName", (*queryCall).getUserPolicy},
	"ListUserPolicies":         {"UserName" + paged, (*queryCall).listUserPolicies},
	"DeleteUserPolicy":         {"UserName PolicyName", (*queryCall).deleteUserPolicy},
	"AttachUserPolicy":         {"UserName PolicyArn", (*queryCall).attachUserPolicy},
	"DetachUserPolicy":         {"UserName PolicyArn", (*queryCall).detachUserPolicy},
	"ListAttachedUserPolicies": {"UserName PathPrefix?" + paged, (*queryCall).listAttachedUserPolicies},

	"CreatePolicy":            {"PolicyName PolicyDocument Path? Description?", (*queryCall).createPolicy},
	"GetPolicy":               {"PolicyArn", (*queryCall).getPolicy},
	"ListPolicies":            {"Scope? OnlyAttached? PathPrefix?" + paged, (*queryCall).listPolicies},
	"DeletePolicy":            {"PolicyArn", (*queryCall).deletePolicy},
	"CreatePolicyVersion":     {"PolicyArn PolicyDocument SetAsDefault?", (*queryCall).createPolicyVersion},
	"GetPolicyVersion":        {"PolicyArn VersionId", (*queryCall).getPolicyVersion},
	"ListPolicyVersions":      {"PolicyArn" + paged, (*queryCall).listPolicyVersions},
	"SetDefaultPolicyVersion": {"PolicyArn VersionId", (*queryCall).setDefaultPolicyVersion},
	"DeletePolicyVersion":     {"PolicyArn VersionId", (*queryCall).deletePolicyVersion},

	// Provisioning tools list these features before they delete a user or a policy.
	"ListGroupsForUser":              {"UserName" + paged, listAbsentUserFeature("Groups")},
	"ListUserTags":                   {"UserName" + paged, listAbsentUserFeature("Tags")},
	"ListMFADevices":                 {"UserName?" + paged, listAbsentUserFeature("MFADevices")},
	"ListSSHPublicKeys":              {"UserName?" + paged, listAbsentUserFeature("SSHPublicKeys")},
	"ListSigningCertificates":        {"UserName?" + paged, listAbsentUserFeature("Certificates")},
	"ListServiceSpecificCredentials": {"UserName? ServiceName?" + paged, listAbsentUserFeature("ServiceSpecificCredentials")},
	"ListVirtualMFADevices":          {"AssignmentStatus?" + paged, listAbsentResources("mfa", "VirtualMFADevices")},
	"ListGroups":                     {"PathPrefix?" + paged, listAbsentResources("group", "Groups")},
	"ListRoles":                      {"PathPrefix?" + paged, listAbsentResources("role", "Roles")},
	"ListOpenIDConnectProviders":     {"", listAbsentResources("oidc-provider", "OpenIDConnectProviderList")},
	"ListPolicyTags": {"PolicyArn" + paged, func(q *queryCall) (elements, error) {
		_, err := q.requirePolicy()
		return makeEmptyPage("Tags"), err
	}},
	"DeleteLoginProfile": {"UserName?", func(q *queryCall) (elements, error) {
		if _, err := q.requireUser(); err != nil {
			return nil, err
		}
		return nil, object.NewError(object.NoSuchEntity, "The user has no login profile.")
	}},
}

func makeEmptyPage(listName string) elements {
	return elements{listName, elements{}, "IsTruncated", false}
}

func listAbsentUserFeature(listName string) func(*queryCall) (elements, error) {
	return func(q *queryCall) (elements, error) {
		_, err := q.requireUser()
		return makeEmptyPage(listName), err
	}
}

func listAbsentResources(kind, listName string) func(*queryCall) (elements, error) {
	return func(q *queryCall) (elements, error) { return makeEmptyPage(listName), q.authorizeListing(kind) }
}
