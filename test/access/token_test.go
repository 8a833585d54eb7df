package access_test

import (
	"testing"
)

const (
	corsDocument      = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
	ownershipDocument = "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>"
	tokenHeader       = "X-Amz-Client-Token: job"
)

func TestOneTokenServesEveryOperationOnABucket(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	policy := makePolicy(makeDeny("s3:GetObject", customer.getResource("/private/*")).withElement("Principal", "*"))
	for _, request := range [][3]string{
		{"PUT", "policy", policy}, {"DELETE", "policy"}, {"PUT", "cors", corsDocument}, {"DELETE", "cors"},
		{"DELETE", "publicAccessBlock"}, {"DELETE", "ownershipControls"}, {"PUT", "ownershipControls", ownershipDocument},
	} {
		customer.callS3(request[0]+" "+customer.bucket+"?"+request[1], request[2], tokenHeader).requireSuccess()
	}
	customer.callS3("PUT "+customer.bucket+"?policy", policy+" ", tokenHeader).requireError(400, "IdempotentParameterMismatch")
}

func TestRetryGetsItsOutcomeAfterItsTargetsAreDeleted(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	customer.callIAM("CreateUser", "UserName", "agent").requireSuccess()
	versionID := customer.callS3("PUT "+customer.bucket+"/key", "content").requireSuccess().header.Get("X-Amz-Version-Id")
	policy := makePolicy(makeAllow("s3:ListBucket", customer.getResource("")).withPrincipal(customer.getUserARN("agent")))
	sendRequests := func(caller client) {
		caller.callS3("PUT "+customer.bucket+"?policy", policy, tokenHeader).requireSuccess()
		caller.callS3("PUT "+customer.bucket+"?ownershipControls", ownershipDocument, tokenHeader).requireSuccess()
		caller.callS3("DELETE "+customer.bucket+"?publicAccessBlock", "", tokenHeader).requireSuccess()
		caller.callS3("DELETE "+customer.bucket+"?website", "", tokenHeader).requireSuccess()
		caller.callS3("PUT "+customer.bucket+"?acl", "", tokenHeader, "X-Amz-Acl: private").requireSuccess()
		caller.callS3("PUT "+customer.bucket+"/key?acl", "", tokenHeader, "X-Amz-Acl: private").requireSuccess()
	}
	sendRequests(customer.client)
	customer.callIAM("DeleteUser", "UserName", "agent").requireSuccess()
	customer.callS3("DELETE "+customer.bucket+"/key?versionId="+versionID, "").requireSuccess()
	sendRequests(customer.atOtherGateway())
	customer.callS3("PUT "+customer.bucket+"/key?acl", "", "X-Amz-Client-Token: other", "X-Amz-Acl: private").requireError(404, "NoSuchKey")
	customer.callS3("DELETE "+customer.bucket, "").requireSuccess()
	sendRequests(customer.atOtherGateway())
	customer.callS3("PUT "+customer.bucket+"?acl", "", "X-Amz-Client-Token: other", "X-Amz-Acl: private").requireError(404, "NoSuchBucket")
}
