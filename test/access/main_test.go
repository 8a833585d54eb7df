// Package access_test tests accounts, policies and sessions on a multi-process cluster.
package access_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

// changeTimeout is the time within which a change of rights is promised to apply on every gateway.
const changeTimeout = 5 * time.Second

var (
	sharedCluster *devtest.Cluster
	nameCount     atomic.Int64

	providerOnce        sync.Once
	providerCredentials aws.Credentials
)

func TestMain(m *testing.M) {
	var err error
	sharedCluster, err = devtest.StartShared(devtest.Options{ChangeSettings: func(settings *pb.Settings) {
		settings.UsageIntervalUs, settings.TrustedProxies = time.Second.Microseconds(), []string{"127.0.0.1/32"}
	}})
	if err != nil {
		log.Fatal(err)
	}
	defer sharedCluster.Close()
	m.Run()
}

func makeName(prefix string) string { return fmt.Sprint(prefix, "-", nameCount.Add(1)) }

// client signs requests for one gateway, and never retries.
type client struct {
	*testing.T
	credentials   aws.Credentials
	endpointIndex int
}

type response struct {
	*testing.T
	description string
	status      int
	header      http.Header
	body        string
}

// atOtherGateway returns the same principal at a gateway that has not answered its changes.
func (c client) atOtherGateway() client {
	c.endpointIndex++
	return c
}

func (c client) newRequest(requestLine, body string, headers ...string) *http.Request {
	method, target, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequest(method, sharedCluster.Endpoints[c.endpointIndex%len(sharedCluster.Endpoints)]+target, strings.NewReader(body))
	require.NoError(c, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Add(name, value)
	}
	return request
}

func (c client) sendRequest(request *http.Request) response {
	received, err := http.DefaultClient.Do(request)
	require.NoError(c, err)
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	require.NoError(c, err)
	return response{c.T, request.Method + " " + request.URL.String(), received.StatusCode, received.Header, string(body)}
}

func (c client) sendSigned(service, requestLine, body string, headers ...string) response {
	return c.sendRequest(c.newSignedRequest(service, requestLine, body, headers...))
}

func (c client) newSignedRequest(service, requestLine, body string, headers ...string) *http.Request {
	request, hash := c.newRequest(requestLine, body, headers...), fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
	if service == "s3" {
		request.Header.Set("X-Amz-Content-Sha256", hash)
	}
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	require.NoError(c, signer.SignHTTP(c.Context(), c.credentials, request, hash, service, "us-east-1", time.Now()))
	return request
}

func (c client) callS3(requestLine, body string, headers ...string) response {
	return c.sendSigned("s3", requestLine, body, headers...)
}

func (c client) callProvider(method, path, body string) response {
	return c.sendSigned("rangestore", method+" /_admin/accounts"+path, body)
}

// callQuery takes parameters as pairs of a name and a value.
func (c client) callQuery(service, action string, parameters ...string) response {
	form := url.Values{"Action": {action}}
	for index := 0; index < len(parameters); index += 2 {
		form.Add(parameters[index], parameters[index+1])
	}
	result := c.sendSigned(service, "POST /", form.Encode(), "Content-Type: application/x-www-form-urlencoded")
	result.description = form.Encode()
	return result
}

func (c client) callIAM(action string, parameters ...string) response {
	return c.callQuery("iam", action, parameters...)
}

func (r response) requireSuccess() response {
	r.Helper()
	require.Less(r, r.status, 300, "%s: %s", r.description, r.body)
	return r
}

func (r response) requireError(status int, code string) {
	r.Helper()
	require.Equal(r, []any{status, code}, []any{r.status, r.getValue("(?i)Code")}, "%s: %s", r.description, r.body)
}

func (r response) requireDenial() {
	r.Helper()
	r.requireError(http.StatusForbidden, "AccessDenied")
}

// listValues returns the texts of the XML elements or JSON members with this name.
func (r response) listValues(name string) (values []string) {
	for _, match := range regexp.MustCompile(`<`+name+`>([^<]*)<|"`+name+`": ?"?([^",}]*)`).FindAllStringSubmatch(r.body, -1) {
		values = append(values, cmp.Or(match[1], match[2]))
	}
	return values
}

func (r response) getValue(name string) string { return append(r.listValues(name), "")[0] }

// useIssuedKey returns a client with the credentials in the response.
func (r response) useIssuedKey() client {
	r.Helper()
	r.requireSuccess()
	return client{T: r.T, credentials: aws.Credentials{AccessKeyID: cmp.Or(r.getValue("AccessKeyId"), r.getValue("access_key")),
		SecretAccessKey: cmp.Or(r.getValue("SecretAccessKey"), r.getValue("secret_key")), SessionToken: r.getValue("SessionToken")}}
}

func createKey(t *testing.T, arguments ...string) client {
	output := sharedCluster.RunCommand(t, append([]string{"key", "create", "--json"}, arguments...)...)
	return response{T: t, body: string(output)}.useIssuedKey()
}

func getProvider(t *testing.T) client {
	providerOnce.Do(func() { providerCredentials = createKey(t, "portal", "--provider").credentials })
	return client{T: t, credentials: providerCredentials}
}

func getClusterRoot(t *testing.T) client {
	return client{T: t, credentials: aws.Credentials{AccessKeyID: sharedCluster.AccessKey, SecretAccessKey: sharedCluster.SecretKey}}
}

// account is the root of a new account, with one locked bucket. bucket starts with a slash.
type account struct {
	client
	id, bucket string
}

func createAccount(t *testing.T, settings string) account {
	provider := getProvider(t)
	id := provider.callProvider("POST", "", fmt.Sprintf(`{%s"name": %q}`, settings, makeName("customer"))).requireSuccess().getValue("id")
	created := account{provider.callProvider("POST", "/"+id+"/keys", "").useIssuedKey(), id, "/" + makeName("bucket")}
	created.callS3("PUT "+created.bucket, "", "X-Amz-Bucket-Object-Lock-Enabled: true").requireSuccess()
	return created
}

// createUser returns a user with one inline policy, unless it has no statements.
func (a account) createUser(name string, statements ...statement) client {
	a.callIAM("CreateUser", "UserName", name).requireSuccess()
	if len(statements) > 0 {
		a.callIAM("PutUserPolicy", "UserName", name, "PolicyName", "own", "PolicyDocument", makePolicy(statements...)).requireSuccess()
	}
	return a.callIAM("CreateAccessKey", "UserName", name).useIssuedKey()
}

func (a account) getUserARN(name string) string { return "arn:aws:iam::" + a.id + ":user/" + name }

func (a account) getResource(suffix string) string { return "arn:aws:s3:::" + a.bucket[1:] + suffix }

func (a account) putBucketPolicy(statements ...statement) response {
	return a.callS3("PUT "+a.bucket+"?policy", makePolicy(statements...))
}

type statement map[string]any

func makeAllow(action, resource string) statement {
	return statement{"Effect": "Allow", "Action": strings.Fields(action), "Resource": strings.Fields(resource)}
}

func makeDeny(action, resource string) statement {
	return makeAllow(action, resource).withElement("Effect", "Deny")
}

func (s statement) withElement(name string, value any) statement {
	s[name] = value
	return s
}

func (s statement) withPrincipal(arn string) statement {
	return s.withElement("Principal", map[string]string{"AWS": arn})
}

func (s statement) withCondition(operator, key string, value any) statement {
	return s.withElement("Condition", map[string]any{operator: map[string]any{key: value}})
}

func makePolicy(statements ...statement) string {
	document, _ := json.Marshal(map[string]any{"Version": "2012-10-17", "Statement": statements})
	return string(document)
}

func makeLockHeaders(mode string, dayCount int) []string {
	return []string{"X-Amz-Object-Lock-Mode: " + mode, "X-Amz-Object-Lock-Retain-Until-Date: " + formatDaysFromNow(dayCount)}
}

func makeRetention(mode string, dayCount int) string {
	return "<Retention><Mode>" + mode + "</Mode><RetainUntilDate>" + formatDaysFromNow(dayCount) + "</RetainUntilDate></Retention>"
}

func formatDaysFromNow(dayCount int) string {
	return time.Now().UTC().AddDate(0, 0, dayCount).Add(-time.Minute).Format(time.RFC3339)
}

// uploadImage creates a multipart upload with headers, and returns the first failure or else the completion.
func (c client) uploadImage(path string, headers ...string) response {
	created := c.callS3("POST "+path+"?uploads", "", headers...)
	if created.status != http.StatusOK {
		return created
	}
	target := path + "?uploadId=" + created.getValue("UploadId")
	part := c.callS3("PUT "+target+"&partNumber=1", "part").requireSuccess()
	return c.callS3("POST "+target,
		"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+part.header.Get("ETag")+"</ETag></Part></CompleteMultipartUpload>")
}

// waitForStatus repeats send until it gets status, and returns that response.
func waitForStatus(timeout time.Duration, status int, send func() response) response {
	for deadline := time.Now().Add(timeout); ; time.Sleep(50 * time.Millisecond) {
		isLast := time.Now().After(deadline)
		if result := send(); result.status == status || isLast {
			result.Helper()
			require.Equal(result, status, result.status, "%s: %s", result.description, result.body)
			return result
		}
	}
}
