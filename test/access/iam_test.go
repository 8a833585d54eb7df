package access_test

import (
	"fmt"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManagedPolicyVersionsChangeTheRightsOfItsUsers(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	agent := customer.createUser("agent").atOtherGateway()
	listBucket := func() response { return agent.callS3("GET "+customer.bucket, "") }
	listBucket().requireDenial()
	document := makePolicy(makeAllow("s3:ListBucket", "*"))
	arn := customer.callIAM("CreatePolicy", "PolicyName", "agents", "Path", "/backup/", "PolicyDocument", document).requireSuccess().getValue("Arn")
	customer.callIAM("AttachUserPolicy", "UserName", "agent", "PolicyArn", arn).requireSuccess()
	waitForStatus(changeTimeout, 200, listBucket)
	stored, err := url.PathUnescape(customer.callIAM("GetPolicyVersion", "PolicyArn", arn, "VersionId", "v1").getValue("Document"))
	require.NoError(t, err)
	require.Equal(t, document, stored)

	customer.callIAM("CreatePolicyVersion", "PolicyArn", arn, "SetAsDefault", "true", "PolicyDocument", makePolicy(makeAllow("s3:GetObject", "*"))).requireSuccess()
	waitForStatus(changeTimeout, 403, listBucket)
	require.Equal(t, []string{"v2", "v1"}, customer.callIAM("ListPolicyVersions", "PolicyArn", arn).listValues("VersionId"))
	customer.callIAM("SetDefaultPolicyVersion", "PolicyArn", arn, "VersionId", "v1").requireSuccess()
	waitForStatus(changeTimeout, 200, listBucket)
	customer.callIAM("DeletePolicyVersion", "PolicyArn", arn, "VersionId", "v1").requireError(409, "DeleteConflict")
	customer.callIAM("DeletePolicyVersion", "PolicyArn", arn, "VersionId", "v2").requireSuccess()
	customer.callIAM("DeletePolicy", "PolicyArn", arn).requireError(409, "DeleteConflict")
	customer.callIAM("DetachUserPolicy", "UserName", "agent", "PolicyArn", arn).requireSuccess()
	customer.callIAM("DeletePolicy", "PolicyArn", arn).requireSuccess()
	waitForStatus(changeTimeout, 403, listBucket)

	const builtinARN = "arn:aws:iam::aws:policy/AmazonS3ReadOnlyAccess"
	customer.callIAM("AttachUserPolicy", "UserName", "agent", "PolicyArn", builtinARN).requireSuccess()
	waitForStatus(changeTimeout, 200, listBucket)
	agent.callS3("PUT "+customer.bucket+"/key", "").requireDenial()
	require.Equal(t, []string{builtinARN}, customer.callIAM("ListPolicies", "OnlyAttached", "true").listValues("Arn"))
	customer.callIAM("CreatePolicyVersion", "PolicyArn", builtinARN, "PolicyDocument", document).requireDenial()
}

func TestUserCannotGainRightsThroughIAM(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	customer.createUser("admin", makeAllow("*", "*"))
	agent := customer.createUser("agent", makeAllow("iam:*AccessKey*", customer.getUserARN("agent")))
	agent.callIAM("CreateAccessKey", "UserName", "ADMIN").requireDenial()
	agent.callIAM("CreateAccessKey", "UserName", "absent").requireDenial()
	agent.callIAM("PutUserPolicy", "UserName", "agent", "PolicyName", "own", "PolicyDocument", makePolicy(makeAllow("*", "*"))).requireDenial()
	agent.callIAM("DeleteAccessKey", "AccessKeyId", customer.credentials.AccessKeyID).requireError(404, "NoSuchEntity")
	agent.callIAM("CreateAccessKey", "UserName", "").requireError(400, "ValidationError")
	agent.callIAM("CreateAccessKey", "UserName", "agent", "UserName", "admin").requireError(400, "ValidationError")
	require.Equal(t, customer.getUserARN("agent"), agent.callIAM("CreateAccessKey").useIssuedKey().callQuery("sts", "GetCallerIdentity").getValue("Arn"))
	agent.callIAM("CreateAccessKey").requireError(409, "LimitExceeded")
	getClusterRoot(t).callIAM("ListUsers").requireDenial()
	getProvider(t).callIAM("ListUsers").requireDenial()

	customer.callIAM("CreateRole", "RoleName", "a").requireError(501, "NotImplemented")
	customer.callIAM("CreateUser", "UserName", "bounded", "PermissionsBoundary", "arn").requireError(501, "NotImplemented")
	customer.callIAM("PutUserPolicy", "UserName", "agent", "PolicyName", "own", "PolicyDocument",
		makePolicy(makeDeny("s3:*", "*").withCondition("StringEquals", "aws:Referer", "a"))).requireError(400, "MalformedPolicyDocument")
	customer.callIAM("DeleteUser", "UserName", "agent").requireError(409, "DeleteConflict")
}

func TestConcurrentChangesOfOneUserAreAllKept(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	customer.createUser("agent")
	var group sync.WaitGroup
	var expected []string
	results := make([]response, 6)
	for index := range results {
		name := fmt.Sprint("policy-", index)
		expected = append(expected, name)
		group.Go(func() {
			caller := client{t, customer.credentials, index}
			results[index] = caller.callIAM("PutUserPolicy", "UserName", "agent", "PolicyName", name, "PolicyDocument", makePolicy(makeAllow("s3:*", "*")))
		})
	}
	group.Wait()
	for _, result := range results {
		result.requireSuccess()
	}
	first := customer.callIAM("ListUserPolicies", "UserName", "agent", "MaxItems", "4")
	second := customer.callIAM("ListUserPolicies", "UserName", "agent", "MaxItems", "4", "Marker", first.getValue("Marker"))
	require.Equal(t, expected, append(first.listValues("member"), second.listValues("member")...))
	require.Equal(t, []string{"true", "false"}, []string{first.getValue("IsTruncated"), second.getValue("IsTruncated")})
}
