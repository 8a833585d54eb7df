// Package operator tests the commands, the admin pages and the stored formats as an operator uses them.
package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	bucket       = "backups"
)

// process is a run of the rangestore binary.
type process struct {
	*exec.Cmd
	output, diagnostics bytes.Buffer
}

func startProcess(t *testing.T, arguments ...string) *process {
	t.Helper()
	return startProcessWithEnvironment(t, nil, arguments...)
}

// startProcessWithEnvironment adds the NAME=VALUE assignments of environment to those of the test process.
func startProcessWithEnvironment(t *testing.T, environment []string, arguments ...string) *process {
	t.Helper()
	executable, err := devtest.BuildExecutable()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*testTimeout)
	p := &process{Cmd: exec.CommandContext(ctx, executable, arguments...)}
	p.Stdout, p.Stderr = &p.output, &p.diagnostics
	p.Env = slices.Concat(os.Environ(), []string{devtest.GetStateAssignment()}, environment)
	if len(arguments) > 0 && (arguments[0] == "dev" && !slices.Contains(arguments, "--demo") || arguments[0] == "metadata") {
		tmpfsDirectory := devcluster.MakeTmpfsDirectory()
		t.Cleanup(func() { _ = os.RemoveAll(tmpfsDirectory) })
		p.Env = append(p.Env, devcluster.TmpfsVariable+"="+tmpfsDirectory)
	}
	require.NoError(t, p.Start())
	t.Cleanup(func() { cancel(); _ = p.Wait() })
	return p
}

func (p *process) waitForExitCode() int {
	_ = p.Wait()
	return p.ProcessState.ExitCode()
}

func (p *process) requireSuccess(t *testing.T) {
	t.Helper()
	require.Zero(t, p.waitForExitCode(), "%v: %s", p.Args[1:], &p.diagnostics)
}

// requireFailure runs a command that must fail with expectedMessage, and returns its standard output.
func requireFailure(t *testing.T, expectedMessage string, arguments ...string) []byte {
	t.Helper()
	p := startProcess(t, arguments...)
	require.Equal(t, 1, p.waitForExitCode(), "%v: %s", arguments, &p.diagnostics)
	require.Contains(t, p.diagnostics.String(), expectedMessage, arguments)
	return p.output.Bytes()
}

func decodeJSON[Value any](t *testing.T, content []byte) (value Value) {
	t.Helper()
	require.NoError(t, json.Unmarshal(content, &value), "%s", content)
	return value
}

func runJSON[Value any](t *testing.T, cluster *devtest.Cluster, arguments ...string) Value {
	t.Helper()
	return decodeJSON[Value](t, cluster.RunCommand(t, append(arguments, "--json")...))
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout: %s", description)
	}
}

func findCheck(status admin.Status, code string) *admin.Check {
	for _, check := range status.Checks {
		if check.Code == code {
			return &check
		}
	}
	return nil
}

// getPage returns the status code 0 if there is no response.
func getPage(url string) (statusCode int, body string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func passesProbe(node *devcluster.Node, probe string) bool {
	statusCode, _ := getPage(node.AdminURL + "/health/" + probe)
	return statusCode == http.StatusOK
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func readLogs(t *testing.T, nodes []*devcluster.Node) string {
	var logs strings.Builder
	for _, node := range nodes {
		logs.Write(readFile(t, node.LogFile))
	}
	return logs.String()
}

func createNamedBucket(t *testing.T, client *s3.Client, name string) error {
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name, ObjectLockEnabledForBucket: new(true)})
	return err
}

func createBucket(t *testing.T, client *s3.Client) {
	t.Helper()
	require.NoError(t, createNamedBucket(t, client, bucket))
}

func putObject(ctx context.Context, client *s3.Client, key, content string) error {
	_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: strings.NewReader(content)})
	return err
}

func getObject(ctx context.Context, client *s3.Client, key string) (string, error) {
	response, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: &key})
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return string(content), err
}

func requireObject(t *testing.T, client *s3.Client, key, expected string) {
	t.Helper()
	actual, err := getObject(t.Context(), client, key)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func reservePorts(t *testing.T) int {
	basePort, release, err := devtest.ReservePorts()
	require.NoError(t, err)
	t.Cleanup(release)
	return basePort
}
