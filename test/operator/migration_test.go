package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// The release of format 1 wrote this fixture. Its nodes ended by SIGKILL, while metadata-2 was paused and far behind.
const (
	killedFixturePath       = "testdata/format-1-killed.zip"
	killedFixtureRecordPath = "testdata/format-1-killed.json"
)

// killedFixtureRecord is what the clients of the fixture's cluster were told.
type killedFixtureRecord struct {
	Versions      []versionDescription
	TokenOutcomes []string
	// The agent may read the prefix "manifest".
	AgentKey, AgentSecret, DeletedKey, DeletedSecret string
}

// sendTokenRequests sends requests whose outcomes would differ if they were executed again.
func sendTokenRequests(t *testing.T, client *s3.Client) (outcomes []string) {
	withToken := func() func(*s3.Options) {
		return s3.WithAPIOptions(smithyhttp.SetHeaderValue("X-Amz-Client-Token", fmt.Sprint("token-", len(outcomes))))
	}
	putManifest := func(input s3.PutObjectInput) (etag *string) {
		input.Bucket, input.Key, input.Body = new(bucket), new("manifest"), strings.NewReader(fmt.Sprint("manifest ", len(outcomes)))
		output, err := client.PutObject(t.Context(), &input, withToken())
		if failure, ok := errors.AsType[smithy.APIError](err); ok {
			outcomes = append(outcomes, failure.ErrorCode())
			return nil
		}
		require.NoError(t, err)
		outcomes = append(outcomes, *output.VersionId+" "+*output.ETag)
		return output.ETag
	}
	first := putManifest(s3.PutObjectInput{IfNoneMatch: new("*")})
	putManifest(s3.PutObjectInput{IfMatch: first})
	putManifest(s3.PutObjectInput{IfMatch: first})
	deleted, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("marker")}, withToken())
	require.NoError(t, err)
	outcomes = append(outcomes, *deleted.VersionId)
	copied, err := client.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new(bucket + "/manifest")}, withToken())
	require.NoError(t, err)
	// Format 1 did not record the source version.
	outcomes = append(outcomes, *copied.VersionId)
	_, err = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("created-once")}, withToken())
	return append(outcomes, fmt.Sprint(err))
}

func newClientWithKey(cluster *devtest.Cluster, accessKey, secret string) *s3.Client {
	return cluster.NewS3Client(1, func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(accessKey, secret, "")
	})
}

// findFilesWithText returns the files in the nodes' data directories that contain one of texts.
func findFilesWithText(t *testing.T, nodes []*devcluster.Node, texts ...string) (paths []string) {
	for _, node := range nodes {
		require.NoError(t, filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			// The node may remove a file during the walk.
			content, _ := os.ReadFile(path)
			if slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(content, []byte(text)) }) {
				paths = append(paths, path)
			}
			return nil
		}))
	}
	return paths
}

// hasProcessWithArgument reads the threads of a process only if its first one has exited, because parallel tests have thousands.
func hasProcessWithArgument(t *testing.T, argument string) bool {
	processes, err := filepath.Glob("/proc/[0-9]*")
	require.NoError(t, err)
	return slices.ContainsFunc(processes, func(process string) bool {
		if content, _ := os.ReadFile(process + "/cmdline"); len(content) > 0 {
			return bytes.Contains(content, []byte(argument))
		}
		commandLines, err := filepath.Glob(process + "/task/*/cmdline")
		require.NoError(t, err)
		return slices.ContainsFunc(commandLines, func(path string) bool {
			content, _ := os.ReadFile(path)
			return bytes.Contains(content, []byte(argument))
		})
	})
}

// interruptStarts kills the cluster in directory ever later in its start, until a start finishes.
func interruptStarts(t *testing.T, directory string) {
	basePort := fmt.Sprint(reservePorts(t))
	for delay := 20 * time.Millisecond; ; delay += delay / 3 {
		p := startProcess(t, "dev", "--dir", directory, "--base-port", basePort)
		time.Sleep(delay)
		require.NoError(t, p.Process.Kill())
		require.Equal(t, -1, p.waitForExitCode(), "%s", &p.diagnostics)
		waitUntil(t, "the nodes have exited", func() bool { return !hasProcessWithArgument(t, directory) })
		if _, err := os.Stat(filepath.Join(directory, devcluster.DescriptionFileName)); err == nil {
			return
		}
		// An exiting process loses its command line before its locks.
		time.Sleep(200 * time.Millisecond)
	}
}

func checkKilledFixture(t *testing.T, cluster *devtest.Cluster, expected killedFixtureRecord) {
	client := cluster.NewS3Client(0)
	require.Equal(t, expected.TokenOutcomes, sendTokenRequests(t, client))
	checkFixture(t, client, expected.Versions)

	agent := newClientWithKey(cluster, expected.AgentKey, expected.AgentSecret)
	requireObject(t, agent, "manifest", "manifest 1")
	_, err := getObject(t.Context(), agent, "compliance")
	require.ErrorContains(t, err, "AccessDenied")
	_, err = getObject(t.Context(), newClientWithKey(cluster, expected.DeletedKey, expected.DeletedSecret), "manifest")
	require.ErrorContains(t, err, "InvalidAccessKeyId")

	cluster.WaitUntilHealthy(t)
	cluster.RunCommand(t, "verify", bucket)
	require.NotContains(t, readLogs(t, cluster.Nodes), `"level":"ERROR"`)
}

func TestMigrationFromFormat1(t *testing.T) {
	t.Parallel()
	expected := decodeJSON[killedFixtureRecord](t, readFile(t, killedFixtureRecordPath))
	for name, prepare := range map[string]func(*testing.T, string){"at once": func(*testing.T, string) {}, "interrupted": interruptStarts} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := extractFixture(t, killedFixturePath)
			prepare(t, directory)
			cluster := devtest.Start(t, devtest.Options{Directory: directory})
			migrateFixture(t, cluster)
			checkKilledFixture(t, cluster, expected)
			requireFixtureEncryption(t, cluster, "")
			waitUntil(t, "no disk holds a secret", func() bool {
				return len(findFilesWithText(t, cluster.Nodes, cluster.SecretKey, expected.DeletedSecret, expected.AgentSecret)) == 0
			})
			requireListedUsage(t, cluster)
		})
	}
}
