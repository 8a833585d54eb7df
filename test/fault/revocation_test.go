//go:build linux

package fault

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/cluster"
)

const revocationTimeout = 5 * time.Second

// accountClient signs requests with one key or session.
type accountClient struct {
	*scenario
	credentials aws.Credentials
}

// sendRequest returns status 0 after a transport error.
func (c accountClient) sendRequest(endpoint, service, requestLine, body string) (status int, content string) {
	method, target, _ := strings.Cut(requestLine, " ")
	request, _ := http.NewRequestWithContext(c.Context(), method, endpoint+target, strings.NewReader(body))
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
	request.Header.Set("X-Amz-Content-Sha256", hash)
	assert.NoError(c, v4.NewSigner().SignHTTP(c.Context(), c.credentials, request, hash, service, "us-east-1", time.Now()))
	response, err := (&http.Client{Timeout: 20 * time.Second}).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	received, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(received)
}

// sendChange repeats a request at the first gateway until it is in force, which the retry of a deletion shows by 404.
func (c accountClient) sendChange(service, requestLine, body string) (content string) {
	assert.NoError(c, c.cluster.WaitUntil(func() error {
		var status int
		if status, content = c.sendRequest(c.cluster.ListEndpoints()[0], service, requestLine, body); status/100 != 2 && status != http.StatusNotFound {
			return fmt.Errorf("%s %s: status %d: %s", requestLine, body, status, content)
		}
		return nil
	}))
	return content
}

func findResponseValue(content, name string) string {
	match := append(regexp.MustCompile(`(?:<`+name+`>|"`+name+`":")([^<"]*)`).FindStringSubmatch(content), "", "")
	return match[1]
}

func (c accountClient) createCredentials(service, requestLine, body string) accountClient {
	content := c.sendChange(service, requestLine, body)
	return accountClient{c.scenario, aws.Credentials{AccessKeyID: findResponseValue(content, "(?:AccessKeyId|access_key)"),
		SecretAccessKey: findResponseValue(content, "(?:SecretAccessKey|secret_key)"), SessionToken: findResponseValue(content, "SessionToken")}}
}

// revocation takes the right to list bucket from holder.
type revocation struct {
	name, bucket string
	holder       accountClient
	revokeRight  func()
}

// isAuthorized sends a listing that the gateway refuses after its authorization, without a call to another node.
func (r revocation) isAuthorized(endpoint string) bool {
	status, _ := r.holder.sendRequest(endpoint, "s3", "GET /"+r.bucket+"?list-type=3", "")
	return status == http.StatusBadRequest
}

// prepareRevocation creates an account, a bucket and a session of a user, which the named revocation ends.
func (c accountClient) prepareRevocation(name, bucket string) revocation {
	id := findResponseValue(c.sendChange("rangestore", "POST /_admin/accounts", `{"name": "`+bucket+`"}`), "id")
	root := c.createCredentials("rangestore", "POST /_admin/accounts/"+id+"/keys", "")
	callIAM := func(parameters string) { root.sendChange("iam", "POST /", "UserName=agent&Action="+parameters) }
	root.sendChange("s3", "PUT /"+bucket, "")
	callIAM("CreateUser")
	callIAM("PutUserPolicy&PolicyName=own&PolicyDocument=" + url.QueryEscape(`{"Statement": {"Effect": "Allow", "Action": "s3:*", "Resource": "*"}}`))
	agent := root.createCredentials("iam", "POST /", "UserName=agent&Action=CreateAccessKey")
	return revocation{name, bucket, agent.createCredentials("sts", "POST /", "Action=GetSessionToken"), map[string]func(){
		"deletion":    func() { callIAM("DeleteAccessKey&AccessKeyId=" + agent.credentials.AccessKeyID) },
		"disabling":   func() { callIAM("UpdateAccessKey&Status=Inactive&AccessKeyId=" + agent.credentials.AccessKeyID) },
		"user-policy": func() { callIAM("DeleteUserPolicy&PolicyName=own") },
		"suspension":  func() { c.sendChange("rangestore", "PATCH /_admin/accounts/"+id, `{"suspended": true}`) },
		"bucket-policy": func() {
			root.sendChange("s3", "PUT /"+bucket+"?policy", `{"Statement": {"Effect": "Deny", "Principal": "*", "Action": "s3:*", "Resource": "*"}}`)
		},
	}[name]}
}

// checkRevocation revokes the right, and probes the second gateway until revocationTimeout has passed.
func (r revocation) checkRevocation(endpoint string) {
	r.revokeRight()
	var lastUse time.Duration
	for revokedAt, isLast := time.Now(), false; !isLast; time.Sleep(100 * time.Millisecond) {
		age := time.Since(revokedAt)
		if isLast = age >= revocationTimeout; r.isAuthorized(endpoint) {
			lastUse = age
		}
	}
	r.holder.logEvent("%s: last authorized %v after the answer", r.name, lastUse.Round(time.Millisecond))
	assert.Less(r.holder, lastUse, revocationTimeout, r.name)
}

// The second gateway has cached every right, and a fault keeps it from learning of the revocations in the usual way.
func TestRevocationsHoldUnderFaults(t *testing.T) {
	t.Parallel()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 3, GatewayCount: 2})
	var created cluster.Credentials
	output, err := s.cluster.RunCommand(t.Context(), "key", "create", "portal", "--provider", "--json")
	require.NoError(t, cmp.Or(err, json.Unmarshal(output, &created)))
	provider := accountClient{s, aws.Credentials{AccessKeyID: created.AccessKey, SecretAccessKey: created.SecretKey}}
	gateway, endpoint := s.cluster.ListNodes(cluster.Gateway)[1], s.cluster.ListEndpoints()[1]
	faults := []fault{
		{"isolate the second gateway with", func(s *scenario, controller *cluster.Node) {
			minority := []*cluster.Node{gateway, controller}
			s.cluster.Network.Partition(minority, s.selectNodes(cluster.Metadata, 2, controller))
		}},
		{"kill", func(_ *scenario, controller *cluster.Node) { cluster.Kill(controller) }},
		{"cut the second gateway from all nodes, including", func(s *scenario, _ *cluster.Node) {
			s.cluster.Network.Partition([]*cluster.Node{gateway}, s.cluster.ListNodes())
		}},
		{"pause", func(_ *scenario, controller *cluster.Node) { controller.Pause() }},
	}
	for index, current := range faults[:selectSize(2, len(faults))] {
		var revocations []revocation
		for _, name := range []string{"deletion", "disabling", "user-policy", "suspension", "bucket-policy"} {
			revocations = append(revocations, provider.prepareRevocation(name, fmt.Sprint(name, "-", index)))
		}
		controller := s.findController()
		for _, r := range revocations {
			require.Eventually(t, func() bool { return r.isAuthorized(endpoint) }, cluster.ProgressTimeout, 10*time.Millisecond, r.name)
		}
		s.logEvent("%s %v", current.name, controller)
		current.inject(s, controller)
		var group sync.WaitGroup
		for _, r := range revocations {
			group.Go(func() { r.checkRevocation(endpoint) })
		}
		group.Wait()

		s.cluster.Network.RemovePartitions()
		controller.Resume()
		s.startNodes(controller)
		require.NoError(t, s.cluster.WaitUntilHealthy())
		for _, r := range revocations {
			require.Eventually(t, func() bool {
				status, _ := r.holder.sendRequest(endpoint, "s3", "GET /"+r.bucket, "")
				assert.NotEqual(t, http.StatusOK, status, r.name)
				return status == http.StatusForbidden
			}, cluster.ProgressTimeout, 100*time.Millisecond, r.name)
		}
	}
}
