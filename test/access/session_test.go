package access_test

import (
	"net/url"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
)

func (c client) assumeRole(accountID, role string, parameters ...string) response {
	return c.callQuery("sts", "AssumeRole", append(parameters, "RoleArn", "arn:aws:iam::"+accountID+":role/"+role, "RoleSessionName", "restore")...)
}

func (c client) sendPresigned(service, requestLine string) response {
	request := c.newRequest(requestLine+"&X-Amz-Expires=600", "")
	signedURL, _, err := v4.NewSigner().PresignHTTP(c.Context(), c.credentials, request, "UNSIGNED-PAYLOAD", service, "us-east-1", time.Now())
	require.NoError(c, err)
	request.URL, err = url.Parse(signedURL)
	require.NoError(c, err)
	return c.sendRequest(request)
}

func TestSessionNeverExceedsItsParent(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	agent, image := customer.createUser("agent", makeAllow("s3:GetObject", "*")), customer.bucket+"/image"
	for _, path := range []string{image, customer.bucket + "/other"} {
		customer.callS3("PUT "+path, "content").requireSuccess()
	}
	session := agent.assumeRole(customer.id, "self", "Policy", makePolicy(makeAllow("s3:*", customer.getResource("/image")))).useIssuedKey().atOtherGateway()
	readImage := func() response { return session.callS3("GET "+image, "") }
	readImage().requireSuccess()
	session.sendPresigned("s3", "GET "+image+"?x-id=GetObject").requireSuccess()
	session.sendPresigned("sts", "GET /?Action=GetCallerIdentity").requireDenial()
	session.callS3("GET "+customer.bucket+"/other", "").requireDenial()
	session.callS3("PUT "+image, "").requireDenial()
	session.assumeRole(customer.id, "self").requireDenial()
	session.callQuery("sts", "GetSessionToken").requireDenial()

	altered, unlimited := session, agent.callQuery("sts", "GetSessionToken").useIssuedKey()
	for token, code := range map[string]string{unlimited.credentials.SessionToken: "InvalidToken", "A" + session.credentials.SessionToken: "InvalidToken"} {
		altered.credentials.SessionToken = token
		altered.callS3("GET "+image, "").requireError(400, code)
	}
	altered.credentials.SessionToken = ""
	altered.callS3("GET "+image, "").requireError(403, "InvalidAccessKeyId")

	customer.callIAM("DeleteUserPolicy", "UserName", "agent", "PolicyName", "own").requireSuccess()
	waitForStatus(changeTimeout, 403, readImage).requireDenial()
	customer.callIAM("PutUserPolicy", "UserName", "agent", "PolicyName", "own", "PolicyDocument", makePolicy(makeAllow("s3:*", "*"))).requireSuccess()
	waitForStatus(changeTimeout, 200, readImage)
	for _, status := range []string{"Inactive", "Active"} {
		customer.callIAM("UpdateAccessKey", "UserName", "agent", "AccessKeyId", agent.credentials.AccessKeyID, "Status", status).requireSuccess()
		waitForStatus(changeTimeout, 403, readImage).requireError(403, "InvalidAccessKeyId")
	}
	agent.callS3("GET "+image, "").requireSuccess()
	unlimited.callS3("GET "+image, "").requireError(403, "InvalidAccessKeyId")

	short := agent.assumeRole(customer.id, "self", "DurationSeconds", "1").useIssuedKey()
	waitForStatus(changeTimeout, 400, func() response { return short.callS3("GET "+image, "") }).requireError(400, "ExpiredToken")
	agent.assumeRole(customer.id, "self", "DurationSeconds", "43201").requireDenial()
	agent.assumeRole(customer.id, "self", "Policy", "").requireError(400, "MalformedPolicyDocument")
}

func TestProviderSessionHasOnlyTheRightsOfOneAccount(t *testing.T) {
	t.Parallel()
	provider, customer, other := createKey(t, "temporary portal", "--provider"), createAccount(t, ""), createAccount(t, "")
	sharedCluster.RunCommand(t, "key", "grant", provider.credentials.AccessKeyID, "--bucket", "*", "--actions", "all")
	session := provider.assumeRole(customer.id, "provider").useIssuedKey()
	require.Equal(t, "arn:aws:sts::"+customer.id+":assumed-role/provider/restore", session.callQuery("sts", "GetCallerIdentity").getValue("Arn"))
	agent := account{client: session}.createUser("agent", makeAllow("s3:*", "*"))
	session.callS3("GET "+customer.bucket, "").requireSuccess()
	session.callS3("GET "+other.bucket, "").requireDenial()
	session.callProvider("GET", "", "").requireDenial()
	provider.assumeRole("123456789012", "provider").requireDenial()
	provider.assumeRole(customer.id, "self").requireDenial()

	sharedCluster.RunCommand(t, "key", "delete", provider.credentials.AccessKeyID)
	waitForStatus(changeTimeout, 403, func() response { return session.callS3("GET "+customer.bucket, "") }).requireError(403, "InvalidAccessKeyId")
	agent.callS3("GET "+customer.bucket, "").requireSuccess()
}

func TestProviderSessionsOfTwoAccountsShareNoRequestToken(t *testing.T) {
	t.Parallel()
	creation, token := "PUT /"+makeName("bucket"), "X-Amz-Client-Token: create-bucket"
	first, second := createAccount(t, ""), createAccount(t, "")
	getProvider(t).assumeRole(first.id, "provider").useIssuedKey().callS3(creation, "", token).requireSuccess()
	getProvider(t).assumeRole(second.id, "provider").useIssuedKey().callS3(creation, "", token).requireError(409, "BucketAlreadyExists")
}
