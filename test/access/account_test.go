package access_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAccountReachesNothingOutsideItself(t *testing.T) {
	t.Parallel()
	own, other := createAccount(t, ""), createAccount(t, "")
	unowned := "/" + makeName("unowned")
	getClusterRoot(t).callS3("PUT "+unowned, "").requireSuccess()
	getClusterRoot(t).callS3("PUT "+unowned+"/key", "secret").requireSuccess()
	other.callS3("PUT "+other.bucket+"/key", "secret").requireSuccess()
	for _, caller := range []client{own.client, own.createUser("admin", makeAllow("*", "*"))} {
		for _, bucket := range []string{other.bucket, unowned} {
			for _, requestLine := range []string{"GET %s/key", "PUT %s/key", "DELETE %s/key", "GET %s", "GET %s?policy", "DELETE %s?policy", "DELETE %s",
				"GET %s?location", "POST %s/key?uploads", "GET %s?x-changes"} {
				caller.callS3(fmt.Sprintf(requestLine, bucket), "").requireDenial()
			}
			caller.callS3("PUT "+own.bucket+"/copy", "", "X-Amz-Copy-Source: "+bucket+"/key").requireDenial()
			require.Equal(t, "AccessDenied", caller.callS3("POST "+bucket+"?delete", "<Delete><Object><Key>key</Key></Object></Delete>").getValue("Code"))
			caller.callS3("PUT "+bucket, "").requireError(409, "BucketAlreadyExists")
		}
		caller.callS3("GET /absent-bucket/key", "").requireError(404, "NoSuchBucket")
		listing := caller.callS3("GET /", "").requireSuccess()
		require.Equal(t, []string{own.bucket[1:], own.id}, append(listing.listValues("Name"), listing.getValue("ID")))
		caller.callProvider("GET", "", "").requireDenial()
		caller.callIAM("DeleteAccessKey", "AccessKeyId", other.credentials.AccessKeyID).requireError(404, "NoSuchEntity")
		for _, role := range []string{other.id + ":role/self", other.id + ":role/provider", own.id + ":role/provider"} {
			caller.callQuery("sts", "AssumeRole", "RoleArn", "arn:aws:iam::"+role, "RoleSessionName", "name").requireDenial()
		}
	}
	other.putBucketPolicy(makeAllow("s3:*", "*").withPrincipal(own.getUserARN("admin"))).requireError(400, "MalformedPolicy")
	other.putBucketPolicy(makeAllow("s3:*", "*").withPrincipal("*")).requireDenial()
	require.Equal(t, "secret", getClusterRoot(t).callS3("GET "+other.bucket+"/key", "", "X-Amz-Expected-Bucket-Owner: "+other.id).body)
	other.callS3("GET "+other.bucket+"/key", "", "X-Amz-Expected-Bucket-Owner: "+own.id).requireDenial()
}

func TestRecreatedBucketNameFollowsItsNewOwnerAtOnce(t *testing.T) {
	t.Parallel()
	former, later := createAccount(t, ""), createAccount(t, "")
	former.atOtherGateway().callS3("GET "+former.bucket, "").requireSuccess()
	former.callS3("DELETE "+former.bucket, "").requireSuccess()
	later.callS3("PUT "+former.bucket, "").requireSuccess()
	later.callS3("PUT "+former.bucket+"/key", "secret").requireSuccess()
	former.atOtherGateway().callS3("GET "+former.bucket+"/key", "").requireDenial()
	later.atOtherGateway().callS3("GET "+former.bucket+"/key", "").requireSuccess()
}

func TestProviderManagesAnAccountFromCreationToDeletion(t *testing.T) {
	t.Parallel()
	provider, customer := getProvider(t), createAccount(t, `"max_buckets": 1, `)
	path := "/" + customer.id
	described := provider.callProvider("GET", path, "").requireSuccess()
	name := described.getValue("name")
	require.JSONEq(t, fmt.Sprintf(`{"id": %q, "name": %q, "quota_bytes": 0, "max_buckets": 1, "min_retention_days": 0,
		"max_retention_days": 3653, "suspended": false}`, customer.id, name), described.body)
	// Repeated runs create more accounts than one page holds.
	for names := provider.callProvider("GET", "", "").listValues("name"); !slices.Contains(names, name); {
		require.Len(t, names, 1000)
		names = provider.callProvider("GET", "?after="+names[len(names)-1], "").listValues("name")
	}
	require.NotContains(t, provider.callProvider("GET", "?after="+name, "").listValues("name"), name)
	provider.callProvider("POST", "", fmt.Sprintf(`{"name": %q}`, strings.ToUpper(name))).requireError(409, "EntityAlreadyExists")
	for _, body := range []string{`{"quota": 1}`, `{"quota_bytes": -1}`, `{"quota_bytes": "1"}`, `{"suspended": true, "suspended": false}`, `[]`,
		`{"Suspended": true}`, `{"suspended": null}`, `{"min_retention_days": 4000}`, `{"name": "other"}`} {
		provider.callProvider("PATCH", path, body).requireError(400, "InvalidArgument")
	}
	provider.callProvider("GET", "/123456789012", "").requireError(404, "NoSuchEntity")
	getClusterRoot(t).callProvider("GET", path, "").requireDenial()
	customer.callS3("PUT /"+makeName("second"), "").requireError(400, "TooManyBuckets")
	customer.callS3("PUT "+customer.bucket, "").requireSuccess()

	customer.callIAM("CreateUser", "UserName", "agent").requireSuccess()
	imported := fmt.Sprintf(`{"access_key": %q, "secret_key": "former-secret", "user": "agent"}`, makeName("former"))
	agent := provider.callProvider("POST", path+"/keys", imported).useIssuedKey()
	require.Equal(t, customer.getUserARN("agent"), agent.callQuery("sts", "GetCallerIdentity").getValue("Arn"))
	provider.callProvider("POST", "/"+createAccount(t, "").id+"/keys", strings.Replace(imported, `, "user": "agent"`, "", 1)).
		requireError(409, "EntityAlreadyExists")

	listBucket := func() response { return customer.atOtherGateway().callS3("GET "+customer.bucket, "") }
	listBucket().requireSuccess()
	provider.callProvider("PATCH", path, `{"suspended": true}`).requireSuccess()
	customer.callS3("GET "+customer.bucket, "").requireError(403, "InvalidAccessKeyId")
	waitForStatus(changeTimeout, 403, listBucket)
	provider.callProvider("PATCH", path, `{"suspended": false}`).requireSuccess()
	waitForStatus(changeTimeout, 200, listBucket)

	provider.callProvider("DELETE", path, "").requireError(409, "DeleteConflict")
	customer.callS3("DELETE "+customer.bucket, "").requireSuccess()
	provider.callProvider("DELETE", path, "").requireSuccess()
	agent.callQuery("sts", "GetCallerIdentity").requireError(403, "InvalidClientTokenId")
	waitForStatus(changeTimeout, 403, listBucket).requireError(403, "InvalidAccessKeyId")
	require.NotContains(t, string(sharedCluster.RunCommand(t, "key", "list", "--json")), customer.id)
}

func TestAdoptedBucketKeepsItsGrantsAndGetsTheBounds(t *testing.T) {
	t.Parallel()
	customer, name := createAccount(t, `"min_retention_days": 30, `), makeName("adopted")
	getClusterRoot(t).callS3("PUT /"+name, "", "X-Amz-Bucket-Object-Lock-Enabled: true").requireSuccess()
	path := filepath.Join(t.TempDir(), "credentials.json")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "\uFEFF{\"access_key\": %q,\r\n\"secret_key\": \"former-secret\"}", name), 0o600))
	agent := createKey(t, "agent", "--credentials-file", path)
	require.Equal(t, []string{name, "former-secret"}, []string{agent.credentials.AccessKeyID, agent.credentials.SecretAccessKey})
	sharedCluster.RunCommand(t, "key", "grant", name, "--bucket", name, "--actions", "upload-only")
	agent.callS3("PUT /"+name+"/key", "content", makeLockHeaders("COMPLIANCE", 1)...).requireSuccess()
	customer.callS3("GET /"+name+"/key", "").requireDenial()

	sharedCluster.RunCommand(t, "bucket", "set", name, "--account", customer.id)
	customer.callS3("GET /"+name+"/key", "").requireSuccess()
	agent.callS3("PUT /"+name+"/key", "content", makeLockHeaders("COMPLIANCE", 1)...).requireDenial()
	agent.callS3("PUT /"+name+"/key", "content", makeLockHeaders("COMPLIANCE", 30)...).requireSuccess()
	sharedCluster.RunCommand(t, "bucket", "set", name, "--min-retention", "60d")
	agent.callS3("PUT /"+name+"/key", "content", makeLockHeaders("COMPLIANCE", 30)...).requireDenial()
}

func TestRetentionBoundsBindTheAccountRoot(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	key := customer.bucket + "/key"
	getProvider(t).callProvider("PATCH", "/"+customer.id, `{"min_retention_days": 30, "max_retention_days": 100}`).requireSuccess()
	for _, lock := range []struct {
		mode      string
		dayCount  int
		isAllowed bool
	}{{"COMPLIANCE", 29, false}, {"GOVERNANCE", 40, false}, {"COMPLIANCE", 101, false}, {"COMPLIANCE", 30, true}, {"COMPLIANCE", 100, true}} {
		headers := makeLockHeaders(lock.mode, lock.dayCount)
		customer.callS3("PUT "+key, "unlocked").requireSuccess()
		results := []response{
			customer.callS3("PUT "+key+"?retention", makeRetention(lock.mode, lock.dayCount)),
			customer.callS3("PUT "+key, "content", headers...), customer.uploadImage(key, headers...),
			customer.callS3("PUT "+customer.bucket+"?object-lock", fmt.Sprintf("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>"+
				"<Rule><DefaultRetention><Mode>%s</Mode><Days>%d</Days></DefaultRetention></Rule></ObjectLockConfiguration>", lock.mode, lock.dayCount)),
		}
		for _, result := range results {
			if lock.isAllowed {
				result.requireSuccess()
			} else {
				result.requireDenial()
			}
		}
	}
	versionID := customer.callS3("HEAD "+key, "").header.Get("X-Amz-Version-Id")
	customer.callS3("DELETE "+key+"?versionId="+versionID, "", "X-Amz-Bypass-Governance-Retention: true").requireDenial()
}

func TestQuotaCoversAllBucketsOfAnAccount(t *testing.T) {
	t.Parallel()
	customer, second := createAccount(t, `"quota_bytes": 15000, `), "/"+makeName("second")
	customer.callS3("PUT "+second, "").requireSuccess()
	for _, bucket := range []string{customer.bucket, second} {
		customer.callS3("PUT "+bucket+"/key", strings.Repeat("a", 10_000)).requireSuccess()
	}
	putEmptyObject := func(bucket string) func() response {
		return func() response { return customer.callS3("PUT "+bucket+"/empty", "") }
	}
	for _, bucket := range []string{customer.bucket, second} {
		waitForStatus(10*time.Second, 403, putEmptyObject(bucket)).requireError(403, "QuotaExceeded")
	}
	customer.callS3("DELETE "+second+"/key", "").requireSuccess()
	waitForStatus(10*time.Second, 200, putEmptyObject(customer.bucket))
}

func TestUsageCountsEachTransferOnce(t *testing.T) {
	t.Parallel()
	customer, large := createAccount(t, ""), strings.Repeat("a", 3_600_000)
	customer.callS3("PUT "+customer.bucket+"/large", large).requireSuccess()
	customer.atOtherGateway().callS3("PUT "+customer.bucket+"/small", "small").requireSuccess()
	customer.callS3("GET "+customer.bucket+"/large", "").requireSuccess()
	customer.atOtherGateway().callS3("GET "+customer.bucket+"/large", "", "Range: bytes=0-9").requireSuccess()
	customer.callS3("HEAD "+customer.bucket+"/large", "").requireSuccess()
	createAccount(t, "").callS3("GET "+customer.bucket+"/large", "").requireDenial()

	today := time.Now().UTC()
	path := fmt.Sprintf("/%s/usage?from=%s&to=%s", customer.id, today.AddDate(0, 0, -1).Format(time.DateOnly), today.AddDate(0, 0, 1).Format(time.DateOnly))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		usage := getProvider(customer.T).callProvider("GET", path, "")
		sumValues := usage.sumValues
		require.Equal(t, []int{5, len(large) + 5, len(large) + 10}, []int{sumValues("request_count"), sumValues("received_bytes"), sumValues("sent_bytes")})
		require.Contains(t, usage.listValues("stored_bytes"), strconv.Itoa(len(large)+5))
		require.Greater(t, sumValues("byte_hours"), 2000, "the bytes of one second are 1,000 byte-hours")
	}, 30*time.Second, 200*time.Millisecond)
	getProvider(t).callProvider("GET", "/"+customer.id+"/usage?from=yesterday", "").requireError(400, "InvalidArgument")
	require.JSONEq(t, `{"days": []}`, getProvider(t).callProvider("GET", "/"+customer.id+"/usage?to=2020-01-01", "").body)
}

func TestDeniedRequestsAreNotBilled(t *testing.T) {
	t.Parallel()
	customer := createAccount(t, "")
	writer := customer.createUser("writer", makeAllow("s3:PutObject", "*"))
	writer.callS3("DELETE "+customer.bucket+"/image", "").requireDenial()
	writer.callS3("DELETE "+customer.bucket, "").requireDenial()
	writer.callS3("PUT "+customer.bucket+"/copy", "", "X-Amz-Copy-Source: "+customer.bucket+"/image").requireDenial()
	require.Contains(t, writer.callS3("POST "+customer.bucket+"?delete", "<Delete><Object><Key>image</Key></Object></Delete>").body, "AccessDenied")
	writer.callS3("PUT "+customer.bucket+"/image", "content").requireSuccess()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		usage := getProvider(customer.T).callProvider("GET", "/"+customer.id+"/usage", "")
		require.Equal(t, []int{7, 1}, []int{usage.sumValues("received_bytes"), usage.sumValues("request_count")})
	}, 30*time.Second, 200*time.Millisecond)
}

func (r response) sumValues(name string) (sum int) {
	for _, text := range r.listValues(name) {
		value, _ := strconv.Atoi(text)
		sum += value
	}
	return sum
}

func TestRepeatedCreationOfAKeySetsItsExpiry(t *testing.T) {
	t.Parallel()
	id, file := makeName("migrated"), filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(file, fmt.Appendf(nil, `{"access_key": %q, "secret_key": "migrated-secret"}`, id), 0o600))
	createKey(t, id, "--credentials-file", file)
	migrated := createKey(t, id, "--credentials-file", file, "--expires", "2s")
	waitForStatus(2*changeTimeout, 403, func() response { return migrated.callQuery("sts", "GetCallerIdentity") })
}

func TestWrongExpectedOwnerDoesNotRevealTheAccount(t *testing.T) {
	t.Parallel()
	customer, former, name := createAccount(t, ""), createKey(t, "former"), makeName("bucket")
	sharedCluster.RunCommand(t, "key", "grant", former.credentials.AccessKeyID, "--bucket", name, "--actions", "all")
	customer.callS3("PUT /"+name, "").requireSuccess()
	denied := former.callS3("GET /"+name, "", "X-Amz-Expected-Bucket-Owner: 000000000001")
	denied.requireDenial()
	require.NotContains(t, denied.body, customer.id)
}

func TestKeyWithTheIDOfAnAccountIsNotTheCreatorOfItsBuckets(t *testing.T) {
	t.Parallel()
	customer, name, file := createAccount(t, ""), makeName("bucket"), filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(file, fmt.Appendf(nil, `{"access_key": %q, "secret_key": "migrated-secret"}`, customer.id), 0o600))
	migrated := createKey(t, "migrated", "--credentials-file", file)
	sharedCluster.RunCommand(t, "key", "grant", customer.id, "--bucket", name, "--actions", "all")
	customer.callS3("PUT /"+name, "").requireSuccess()
	migrated.callS3("GET /"+name, "").requireDenial()
	migrated.callS3("DELETE /"+name, "").requireDenial()
	sharedCluster.RunCommand(t, "key", "grant", customer.id, "--bucket", name, "--actions", "list")
	waitForStatus(changeTimeout, 200, func() response { return migrated.callS3("GET /"+name, "") })
	migrated.callS3("PUT /"+name+"/image", "").requireDenial()
}
