package access_test

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sendHeader returns once the gateway waits for the body of the request. sendBody completes it.
func (c client) sendHeader(service, requestLine, body string) (sendBody func() response) {
	request, encoded := c.newSignedRequest(service, requestLine, body), &bytes.Buffer{}
	request.Header.Set("Expect", "100-continue")
	require.NoError(c, request.Write(encoded))
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(c, err)
	c.Cleanup(func() { _ = connection.Close() })
	reader := bufio.NewReader(connection)
	exchangeBytes := func(sent []byte) response {
		_, err := connection.Write(sent)
		require.NoError(c, err)
		received, err := http.ReadResponse(reader, request)
		require.NoError(c, err)
		defer received.Body.Close()
		content, err := io.ReadAll(received.Body)
		require.NoError(c, err)
		return response{c.T, requestLine, received.StatusCode, received.Header, string(content)}
	}
	interim := exchangeBytes(encoded.Next(encoded.Len() - len(body)))
	require.Equal(c, http.StatusContinue, interim.status, interim.body)
	return func() response { return exchangeBytes(encoded.Bytes()) }
}

func TestDelayedDocumentDoesNotOutlastARevocation(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	image, release := customer.bucket+"/image", "<LegalHold><Status>OFF</Status></LegalHold>"
	customer.callS3("PUT "+image, "content", "X-Amz-Object-Lock-Legal-Hold: ON").requireSuccess()
	revoked, demoted := customer.createUser("revoked", makeAllow("*", "*")), customer.createUser("demoted", makeAllow("*", "*"))
	denied := customer.createUser("denied", makeAllow("*", "*"))
	const createKey, deletion = "Action=CreateAccessKey", "<Delete><Object><Key>image</Key></Object></Delete>"
	revokedCreation, revokedRelease := revoked.sendHeader("iam", "POST /", createKey), revoked.sendHeader("s3", "PUT "+image+"?legal-hold", release)
	demotedCreation, demotedDeletion := demoted.sendHeader("iam", "POST /", createKey), demoted.sendHeader("s3", "POST "+customer.bucket+"?delete", deletion)
	deniedRelease, allowedRelease := denied.sendHeader("s3", "PUT "+image+"?legal-hold", release), customer.sendHeader("s3", "PUT "+image+"?legal-hold", release)
	demotedBucket := demoted.sendHeader("s3", "PUT /"+makeName("late"), "<CreateBucketConfiguration/>")

	customer.callIAM("DeleteAccessKey", "UserName", "revoked", "AccessKeyId", revoked.credentials.AccessKeyID).requireSuccess()
	customer.callIAM("DeleteUserPolicy", "UserName", "demoted", "PolicyName", "own").requireSuccess()
	customer.putBucketPolicy(makeDeny("s3:*", "*").withPrincipal(customer.getUserARN("denied"))).requireSuccess()
	revokedCreation().requireError(403, "InvalidClientTokenId")
	revokedRelease().requireError(403, "InvalidAccessKeyId")
	demotedCreation().requireDenial()
	demotedBucket().requireDenial()
	require.Equal(t, "AccessDenied", demotedDeletion().getValue("Code"))
	deniedRelease().requireDenial()
	require.Equal(t, "ON", customer.callS3("GET "+image+"?legal-hold", "").getValue("Status"))
	allowedRelease().requireSuccess()
}

func TestDelayedDocumentDoesNotOutlastItsSession(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	session := getProvider(t).assumeRole(customer.id, "provider", "DurationSeconds", "4").useIssuedKey()
	sendBody := session.sendHeader("iam", "POST /", "Action=CreateAccessKey")
	waitForStatus(10*time.Second, 400, func() response { return session.callS3("GET /", "") }).requireError(400, "ExpiredToken")
	sendBody().requireError(400, "ExpiredToken")
}

func TestWaitForChangesDoesNotOutlastARevocation(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	sharedCluster.RunCommand(t, "bucket", "set", customer.bucket[1:], "--feed", "on")
	agent, listing := customer.createUser("agent", makeAllow("s3:*", "*")), "GET "+customer.bucket+"?x-changes&cursor="
	cursor := url.QueryEscape(agent.callS3(listing+"now", "").requireSuccess().getValue("cursor"))
	request := agent.newSignedRequest("s3", listing+cursor+"&wait=20", "")
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, request.Write(connection))

	customer.callIAM("DeleteUserPolicy", "UserName", "agent", "PolicyName", "own").requireSuccess()
	customer.callS3("PUT "+customer.bucket+"/later", "").requireSuccess()
	received, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	require.NotContains(t, string(content), "later")
}

func TestSessionWithOwnRightsCannotCallIAM(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	for _, parent := range []client{customer.client, customer.createUser("admin", makeAllow("*", "*"))} {
		for _, issued := range []response{parent.assumeRole(customer.id, "self"), parent.callQuery("sts", "GetSessionToken")} {
			session := issued.useIssuedKey()
			session.callIAM("CreateAccessKey").requireDenial()
			session.callIAM("ListUsers").requireDenial()
			session.callQuery("sts", "GetCallerIdentity").requireSuccess()
			session.callS3("GET "+customer.bucket, "").requireSuccess()
		}
	}
}

func TestCopySourceIsJudgedAsARead(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	own, source := customer.bucket+"/own/copy", "X-Amz-Copy-Source: "+customer.bucket+"/images/a"
	versionID := customer.callS3("PUT "+customer.bucket+"/images/a", "content", "X-Amz-Tagging: a=b").requireSuccess().header.Get("X-Amz-Version-Id")
	allowOwn, allowImages := makeAllow("s3:*", customer.getResource("/own/*")), makeAllow("s3:*", customer.getResource("/images/*"))

	// No read has a lock mode, so this user may only write images.
	writer := customer.createUser("writer", allowOwn, makeAllow("s3:*", customer.getResource("/images/*")).withCondition("StringEquals", "s3:object-lock-mode", "COMPLIANCE"))
	writer.callS3("GET "+customer.bucket+"/images/a", "").requireDenial()
	writer.callS3("PUT "+own, "", append(makeLockHeaders("COMPLIANCE", 1), source)...).requireDenial()
	uploadID := writer.callS3("POST "+own+"?uploads", "").requireSuccess().getValue("UploadId")
	writer.callS3("PUT "+own+"?partNumber=1&uploadId="+uploadID, "", source).requireDenial()
	writer.callS3("PUT "+customer.bucket+"/own/b", "").requireSuccess()
	writer.callS3("PUT "+customer.bucket+"/images/b", "", append(makeLockHeaders("COMPLIANCE", 1), "X-Amz-Copy-Source: "+customer.bucket+"/own/b")...).requireSuccess()

	reader := customer.createUser("reader", allowOwn, allowImages, makeDeny("s3:GetObject*Tagging", customer.getResource("/images/*")))
	reader.callS3("PUT "+own, "", source).requireDenial()
	reader.callS3("PUT "+own, "", source+"?versionId="+versionID).requireDenial()
	reader.callS3("PUT "+own, "", source, "X-Amz-Tagging-Directive: REPLACE").requireSuccess()
	customer.createUser("admin", allowOwn, allowImages).callS3("PUT "+own, "", source).requireSuccess()
}

func TestIdentifiersOfAnotherKeyOrBucketReachNothing(t *testing.T) {
	t.Parallel()
	own, other := createAccount(t, ""), createAccount(t, "")
	agent := other.createUser("agent", makeAllow("s3:*", other.getResource("/own/*")),
		makeAllow("s3:List*", other.getResource("")).withCondition("StringLike", "s3:prefix", "own/*"))
	sharedCluster.RunCommand(t, "bucket", "set", own.bucket[1:], "--feed", "on")
	sharedCluster.RunCommand(t, "bucket", "set", other.bucket[1:], "--feed", "on")
	var versionID string
	for _, key := range []string{"/hidden-1", "/hidden-2", "/hidden"} {
		versionID = other.callS3("PUT "+other.bucket+key, "content").requireSuccess().header.Get("X-Amz-Version-Id")
	}
	upload := "?uploadId=" + other.callS3("POST "+other.bucket+"/hidden?uploads", "").requireSuccess().getValue("UploadId")
	other.callS3("PUT "+other.bucket+"/hidden"+upload+"&partNumber=1", "part").requireSuccess()
	token := url.QueryEscape(other.callS3("GET "+other.bucket+"?list-type=2&max-keys=1", "").requireSuccess().getValue("NextContinuationToken"))
	cursor := url.QueryEscape(other.callS3("GET "+other.bucket+"?x-changes&max-changes=1", "").requireSuccess().getValue("cursor"))
	for _, attempt := range []struct {
		caller              client
		bucket, key, prefix string
	}{{own.client, own.bucket, "/hidden", ""}, {agent, other.bucket, "/own/a", "own%2F"}} {
		path := attempt.bucket + attempt.key
		attempt.caller.callS3("PUT "+path+upload+"&partNumber=2", "part").requireError(404, "NoSuchUpload")
		for _, method := range []string{"GET ", "DELETE "} {
			attempt.caller.callS3(method+path+upload, "").requireError(404, "NoSuchUpload")
		}
		attempt.caller.callS3("GET "+path+"?versionId="+versionID, "").requireError(404, "NoSuchVersion")
		for _, query := range []string{"?list-type=2&continuation-token=" + token, "?x-changes&cursor=" + cursor, "?versions&key-marker=a", "?uploads&key-marker=a"} {
			result := attempt.caller.callS3("GET "+attempt.bucket+query+"&prefix="+attempt.prefix, "")
			require.Empty(t, result.listValues("(?i:Key)"), query)
		}
	}
	require.Equal(t, []string{"1"}, other.callS3("GET "+other.bucket+"/hidden"+upload, "").listValues("PartNumber"))
}

func TestEveryOperationIsDeniedWithoutARight(t *testing.T) {
	t.Parallel()
	own, other := createAccount(t, ""), createAccount(t, "")
	key := other.bucket + "/key"
	version := "versionId=" + other.callS3("PUT "+key, "content").requireSuccess().header.Get("X-Amz-Version-Id")
	upload := "uploadId=" + other.callS3("POST "+key+"?uploads", "").requireSuccess().getValue("UploadId")
	denied := other.createUser("denied", makeAllow("*", "*"))
	other.putBucketPolicy(makeDeny("s3:*", other.getResource("*")).withPrincipal(other.getUserARN("denied"))).requireSuccess()
	var requestLines []string
	for _, group := range []struct{ methods, path, queries string }{
		{"GET PUT DELETE", key, "x-plain tagging tagging&" + version}, {"GET DELETE", key, version + " " + upload}, {"POST", key, "uploads " + upload},
		{"GET PUT", key, "acl retention legal-hold"}, {"GET", key, "attributes"}, {"PUT", key, upload + "&partNumber=1"},
		{"GET", other.bucket + "/.system-d26a9498-cb7c-4a87-a44a-8ae204f5ba6c/capacity.xml", "x-plain"}, {"DELETE", other.bucket, "x-plain website"},
		{"GET PUT DELETE", other.bucket, "lifecycle tagging encryption policy replication cors ownershipControls publicAccessBlock"},
		{"GET PUT", other.bucket, "versioning object-lock notification acl abac accelerate logging requestPayment"},
		{"GET", other.bucket, "x-plain x-changes list-type=2 versions uploads location policyStatus analytics inventory metrics website"},
	} {
		for method := range strings.FieldsSeq(group.methods) {
			for query := range strings.FieldsSeq(group.queries) {
				requestLines = append(requestLines, method+" "+group.path+"?"+query)
			}
		}
	}
	for _, caller := range []client{
		own.client, own.createUser("admin", makeAllow("*", "*")), getProvider(t).assumeRole(own.id, "provider").useIssuedKey(), getProvider(t),
		other.createUser("idle"), denied, other.assumeRole(other.id, "self", "Policy", makePolicy(makeAllow("s3:ListAllMyBuckets", "*"))).useIssuedKey(),
	} {
		for _, requestLine := range requestLines {
			caller.callS3(requestLine, "").requireDenial()
			caller.sendPresigned("s3", requestLine).requireDenial()
		}
	}
}
