package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddressConditionUsesOnlyTheTrustedProxysValue(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	agent, grantKey := customer.createUser("agent", makeAllow("s3:PutObject", "*")), createKey(t, "grants")
	sharedCluster.RunCommand(t, "key", "grant", grantKey.credentials.AccessKeyID, "--bucket", customer.bucket[1:], "--actions", "write")
	agent.atOtherGateway().callS3("PUT "+customer.bucket+"/key", "").requireSuccess()
	customer.putBucketPolicy(makeDeny("s3:*", customer.getResource("*")).withPrincipal("*").withCondition("NotIpAddress", "aws:SourceIp", "192.0.2.0/24"),
		makeDeny("s3:*", "*").withPrincipal("*").withCondition("Bool", "aws:SecureTransport", false)).requireSuccess()
	const isSecure = "X-Forwarded-Proto: https"
	for _, caller := range []client{agent, grantKey, customer.client, getClusterRoot(t)} {
		putObject := func(headers ...string) response { return caller.callS3("PUT "+customer.bucket+"/key", "", headers...) }
		putObject(isSecure).requireDenial()
		putObject(isSecure, "X-Forwarded-For: 192.0.2.7, 198.51.100.1").requireDenial()
		putObject("X-Forwarded-For: 192.0.2.7").requireDenial()
		putObject(isSecure, "X-Forwarded-For: 198.51.100.1, 192.0.2.7").requireSuccess()
	}
	waitForStatus(changeTimeout, 403, func() response { return agent.atOtherGateway().callS3("PUT "+customer.bucket+"/key", "") })

	// Both roots can always repair the policy.
	getClusterRoot(t).callS3("GET "+customer.bucket+"?policy", "").requireSuccess()
	customer.callS3("DELETE "+customer.bucket+"?policy", "").requireSuccess()
	customer.callS3("GET "+customer.bucket+"?policy", "").requireError(404, "NoSuchBucketPolicy")
	agent.atOtherGateway().callS3("PUT "+customer.bucket+"/key", "").requireSuccess()
}

func TestBucketPolicyBindsToTheUserAndTheBucket(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	agent := customer.createUser("agent")
	agent.callS3("GET "+customer.bucket, "").requireDenial()
	document := " " + makePolicy(makeAllow("s3:ListBucket", customer.getResource("")).withPrincipal(customer.getUserARN("agent")).
		withCondition("StringLike", "s3:prefix", "hosts/17/*")) + "\r\n"
	customer.callS3("PUT "+customer.bucket+"?policy", document).requireSuccess()
	require.Equal(t, document, customer.atOtherGateway().callS3("GET "+customer.bucket+"?policy", "").body)
	listPrefix := func(caller client, prefix string) response {
		return caller.callS3("GET "+customer.bucket+"?prefix="+prefix, "")
	}
	listPrefix(agent, "hosts/17/a").requireSuccess()
	listPrefix(agent, "hosts/1").requireDenial()

	customer.callIAM("DeleteAccessKey", "UserName", "agent", "AccessKeyId", agent.credentials.AccessKeyID).requireSuccess()
	customer.callIAM("DeleteUser", "UserName", "agent").requireSuccess()
	successor := customer.createUser("agent")
	listPrefix(successor, "hosts/17/a").requireDenial()

	customer.callS3("PUT "+customer.bucket+"?policy", document).requireSuccess()
	listPrefix(successor.atOtherGateway(), "hosts/17/a").requireSuccess()
	customer.callS3("DELETE "+customer.bucket, "").requireSuccess()
	customer.callS3("PUT "+customer.bucket, "").requireSuccess()
	listPrefix(successor.atOtherGateway(), "hosts/17/a").requireDenial()
}

func TestEachSourceAndEntryHasItsOwnDecision(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	agent := customer.createUser("agent", makeAllow("s3:GetObject s3:PutObject s3:DeleteObject", customer.getResource("/own/*")))
	for _, key := range []string{"/own/a", "/other"} {
		customer.callS3("PUT "+customer.bucket+key, "content", append(makeLockHeaders("GOVERNANCE", 1), "X-Amz-Tagging: a=b")...).requireSuccess()
	}
	read := agent.callS3("GET "+customer.bucket+"/own/a", "").requireSuccess()
	require.Empty(t, read.header.Get("X-Amz-Object-Lock-Mode")+read.header.Get("X-Amz-Tagging-Count"))
	version := "/own/a?versionId=" + read.header.Get("X-Amz-Version-Id")
	copyObject := func(source string) response {
		return agent.callS3("PUT "+customer.bucket+"/own/copy", "", "X-Amz-Copy-Source: "+customer.bucket+source, "X-Amz-Tagging-Directive: REPLACE")
	}
	copyObject("/own/a").requireSuccess()
	copyObject("/other").requireDenial()
	copyObject(version).requireDenial()
	copyObject("/own/../other").requireError(404, "NoSuchKey")
	for _, requestLine := range []string{"GET " + customer.bucket + version, "DELETE " + customer.bucket + version, "GET " + customer.bucket + "/own/a?tagging"} {
		agent.callS3(requestLine, "").requireDenial()
	}
	agent.callS3("PUT "+customer.bucket+"/own/b", "", makeLockHeaders("COMPLIANCE", 1)...).requireDenial()
	result := agent.callS3("POST "+customer.bucket+"?delete", "<Delete><Object><Key>own/a</Key></Object><Object><Key>other</Key></Object></Delete>")
	require.Equal(t, []string{"true", "AccessDenied"}, append(result.listValues("DeleteMarker"), result.listValues("Code")...))
	customer.callS3("GET "+customer.bucket+"/other", "").requireSuccess()
}

func TestLockConditionsDescribeTheRequest(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	agent, key := customer.createUser("agent", makeAllow("s3:*", "*")), customer.bucket+"/images/a"
	customer.putBucketPolicy(
		makeDeny("s3:PutObject", customer.getResource("/images/*")).withPrincipal("*").withCondition("Null", "s3:object-lock-mode", "true"),
		makeDeny("s3:PutObjectRetention", "*").withPrincipal("*").withCondition("NumericGreaterThan", "s3:object-lock-remaining-retention-days", 10),
	).requireSuccess()
	agent.callS3("PUT "+customer.bucket+"/temporary", "").requireSuccess()
	agent.callS3("PUT "+key, "").requireDenial()
	agent.uploadImage(key).requireDenial()
	agent.uploadImage(key, makeLockHeaders("COMPLIANCE", 11)...).requireDenial()
	agent.uploadImage(key, makeLockHeaders("COMPLIANCE", 9)...).requireSuccess()
	agent.callS3("PUT "+key+"?retention", makeRetention("COMPLIANCE", 11)).requireDenial()
	agent.callS3("PUT "+key+"?retention", makeRetention("COMPLIANCE", 10)).requireSuccess()
}

func TestCorsRulesApplyToPreflightsAndErrors(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	const origin = "Origin: https://portal.example.test"
	sendPreflight := func(path string, headers ...string) response {
		return customer.sendRequest(customer.newRequest("OPTIONS "+path, "", append(headers, "Access-Control-Request-Method: GET")...))
	}
	sendPreflight(customer.bucket+"/key", origin).requireError(403, "AccessForbidden")
	customer.callS3("PUT "+customer.bucket+"?cors", "<CORSConfiguration><CORSRule><AllowedOrigin>https://*.example.test</AllowedOrigin>"+
		"<AllowedMethod>GET</AllowedMethod><AllowedHeader>x-amz-*</AllowedHeader><ExposeHeader>ETag</ExposeHeader>"+
		"<MaxAgeSeconds>60</MaxAgeSeconds></CORSRule></CORSConfiguration>").requireSuccess()
	require.Equal(t, "x-amz-*", customer.atOtherGateway().callS3("GET "+customer.bucket+"?cors", "").getValue("AllowedHeader"))

	allowed := sendPreflight(customer.bucket+"/key", origin, "Access-Control-Request-Headers: X-Amz-Date").requireSuccess().header
	require.Equal(t, []string{"https://portal.example.test", "x-amz-date", "60"},
		[]string{allowed.Get("Access-Control-Allow-Origin"), allowed.Get("Access-Control-Allow-Headers"), allowed.Get("Access-Control-Max-Age")})
	sendPreflight(customer.bucket+"/key", origin, "Access-Control-Request-Headers: range").requireError(403, "AccessForbidden")
	sendPreflight(customer.bucket+"/key", "Origin: https://portal.example.test.other").requireError(403, "AccessForbidden")
	sendPreflight("/absent-bucket/key", origin).requireError(403, "AccessForbidden")
	unsigned := customer.sendRequest(customer.newRequest("GET "+customer.bucket+"/key", "", origin))
	unsigned.requireDenial()
	require.Equal(t, "ETag", unsigned.header.Get("Access-Control-Expose-Headers"))
	require.Empty(t, customer.callS3("PUT "+customer.bucket+"/key", "", origin).requireSuccess().header.Get("Access-Control-Allow-Origin"))

	customer.callS3("DELETE "+customer.bucket+"?cors", "").requireSuccess()
	customer.callS3("GET "+customer.bucket+"?cors", "").requireError(404, "NoSuchCORSConfiguration")
}

func TestDenyOfVersionDeletionProtectsUnversionedObjects(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	customer.bucket = "/" + makeName("unversioned")
	customer.callS3("PUT "+customer.bucket, "").requireSuccess()
	path, denial := customer.bucket+"/image", makeDeny("s3:DeleteObjectVersion", customer.getResource("/*"))
	customer.createUser("deleter", makeAllow("s3:DeleteObject", "*")).callS3("DELETE "+path, "").requireSuccess()
	customer.assumeRole(customer.id, "self", "Policy", makePolicy(makeAllow("s3:*", "*"), denial)).useIssuedKey().callS3("DELETE "+path, "").requireDenial()
	customer.putBucketPolicy(denial.withPrincipal("*")).requireSuccess()
	customer.callS3("DELETE "+path, "").requireDenial()
	require.Contains(t, customer.callS3("POST "+customer.bucket+"?delete", "<Delete><Object><Key>image</Key></Object></Delete>").body, "AccessDenied")
	customer.atOtherGateway().callS3("PUT "+customer.bucket+"?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").requireSuccess()
	customer.callS3("DELETE "+path, "").requireSuccess()
}

func TestBucketPolicyShowsADeletedUserByItsID(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	userID := customer.callIAM("CreateUser", "UserName", "agent").requireSuccess().getValue("UserId")
	customer.createUser("other")
	customer.putBucketPolicy(makeDeny("s3:DeleteObject", customer.getResource("")).withPrincipal("*")).requireError(400, "MalformedPolicy")
	denyDeletion := func(arn string) statement {
		return makeDeny("s3:DeleteObject", customer.getResource("/*")).withPrincipal(arn)
	}
	customer.putBucketPolicy(denyDeletion(customer.getUserARN("agent")), denyDeletion(customer.getUserARN("other"))).requireSuccess()
	customer.callIAM("DeleteUser", "UserName", "agent").requireSuccess()
	customer.createUser("agent")
	require.JSONEq(t, makePolicy(denyDeletion(userID), denyDeletion(customer.getUserARN("other"))), customer.callS3("GET "+customer.bucket+"?policy", "").body)
}
