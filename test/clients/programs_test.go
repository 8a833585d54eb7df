package clients_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// program runs an installed S3 client in a temporary directory, with no settings but the cluster's.
type program struct {
	t               *testing.T
	path, directory string
	environment     []string
}

func findProgram(t *testing.T, name string, target *devtest.Cluster, endpoint string) *program {
	path, directory := devtest.FindProgram(t, name), t.TempDir()
	environment := []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + directory, "LC_ALL=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "AWS_PAGER=",
		"AWS_ACCESS_KEY_ID=" + target.AccessKey, "AWS_SECRET_ACCESS_KEY=" + target.SecretKey, "AWS_DEFAULT_REGION=" + target.Region,
		"AWS_ENDPOINT_URL=" + endpoint, "RESTIC_REPOSITORY=s3:" + endpoint + "/" + newBucketName(), "RESTIC_PASSWORD=test",
	}
	if target.CAFile != "" {
		environment = append(environment, "AWS_CA_BUNDLE="+target.CAFile, "RESTIC_CACERT="+target.CAFile)
	}
	return &program{t, path, directory, environment}
}

// tryCommand splits commandLine at spaces, and returns the trimmed output.
func (p *program) tryCommand(commandLine string) (string, error) {
	command := exec.CommandContext(p.t.Context(), p.path, strings.Fields(commandLine)...)
	command.Dir, command.Env = p.directory, p.environment
	output, err := command.CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func (p *program) runCommand(commandLine string) string {
	output, err := p.tryCommand(commandLine)
	require.NoError(p.t, err, "%s %s: %s", p.path, commandLine, output)
	return output
}

// writeSourceFiles fills the directory "source". Its image is large enough for a multipart upload.
func (p *program) writeSourceFiles() map[string][]byte {
	files := map[string][]byte{"image": generateBytes(1, 9<<20), "empty": {}, "a/plus+ &=%2F": []byte("1"), "a.b/ü日本": []byte("2")}
	for name, content := range files {
		path := filepath.Join(p.directory, "source", name)
		require.NoError(p.t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(p.t, os.WriteFile(path, content, 0o644))
	}
	return files
}

func (p *program) requireFiles(directory string, files map[string][]byte) {
	for name, expected := range files {
		content, err := os.ReadFile(filepath.Join(p.directory, directory, name))
		require.NoError(p.t, err)
		require.True(p.t, bytes.Equal(expected, content), "the restored file %s differs", name)
	}
}

// Clients encode payloads differently over HTTP and HTTPS, so each program runs with both.
func TestBackupPrograms(t *testing.T) {
	t.Parallel()
	for scheme, target := range map[string]*devtest.Cluster{"http": cluster, "https": devtest.Start(t, devtest.Options{UsesTLS: true})} {
		t.Run("aws/"+scheme, func(t *testing.T) {
			t.Parallel()
			checkAWSCLI(t, findProgram(t, "aws", target, target.Endpoints[0]), *createLockedBucket(t, target.NewS3Client(0)))
		})
		t.Run("restic/"+scheme, func(t *testing.T) {
			t.Parallel()
			checkRestic(findProgram(t, "restic", target, target.Endpoints[1]))
		})
	}
}

func checkAWSCLI(t *testing.T, aws *program, bucket string) {
	files := aws.writeSourceFiles()
	aws.runCommand("s3 sync source s3://" + bucket + "/backup")
	require.Empty(t, aws.runCommand("s3 sync --dryrun --delete --page-size 1 source s3://"+bucket+"/backup"))
	aws.runCommand("s3 cp --recursive s3://" + bucket + "/backup s3://" + bucket + "/copy")
	aws.runCommand("s3 sync s3://" + bucket + "/copy restored")
	aws.requireFiles("restored", files)

	object := " --bucket " + bucket + " --key locked"
	versionID := aws.runCommand("s3api put-object --body source/image --query VersionId --output text --object-lock-mode COMPLIANCE" +
		" --object-lock-retain-until-date " + time.Now().AddDate(7, 0, 0).Format(time.RFC3339) + object)
	output, err := aws.tryCommand("s3api delete-object --bypass-governance-retention --version-id=" + versionID + object)
	require.Error(t, err)
	require.Contains(t, output, "(AccessDenied)")
}

func checkRestic(restic *program) {
	files := restic.writeSourceFiles()
	restic.runCommand("init")
	restic.runCommand("backup source")
	require.NoError(restic.t, os.Remove(filepath.Join(restic.directory, "source", "empty")))
	delete(files, "empty")
	restic.runCommand("backup source")
	restic.runCommand("forget --keep-last 1 --prune --max-unused 0")
	restic.runCommand("check --read-data")
	restic.runCommand("restore latest --target restored")
	restic.requireFiles("restored/source", files)
}

// This follows the recipe in docs/use/clients.md.
func TestResticRecipeKeepsPrunedSnapshots(t *testing.T) {
	t.Parallel()
	bucket, root := newBucketName(), cluster.NewS3Client(0)
	aws, restic := findProgram(t, "aws", cluster, cluster.Endpoints[0]), findProgram(t, "restic", cluster, cluster.Endpoints[0])
	aws.runCommand("s3api create-bucket --object-lock-enabled-for-bucket --bucket " + bucket)
	aws.runCommand("s3api put-object-lock-configuration --bucket " + bucket +
		" --object-lock-configuration ObjectLockEnabled=Enabled,Rule={DefaultRetention={Mode=COMPLIANCE,Years=7}}")
	key := createKey(t, bucket, "restic/", "read", "list", "write", "delete")
	waitUntilGranted(t, key.newClient(0), bucket)
	restic.environment = append(restic.environment, "AWS_ACCESS_KEY_ID="+key.ID, "AWS_SECRET_ACCESS_KEY="+key.Secret,
		"RESTIC_REPOSITORY=s3:"+cluster.Endpoints[0]+"/"+bucket+"/restic")
	files := restic.writeSourceFiles()
	restic.runCommand("init")
	restic.runCommand("backup source")
	restic.runCommand("forget latest --prune")
	require.Equal(t, "[]", restic.runCommand("snapshots --json"))

	listing, err := root.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket})
	require.NoError(t, err)
	for _, version := range listing.Versions {
		require.Equal(t, "AccessDenied", getErrorCode(root.DeleteObject(t.Context(),
			&s3.DeleteObjectInput{Bucket: &bucket, Key: version.Key, VersionId: version.VersionId, BypassGovernanceRetention: new(true)})))
	}
	for _, marker := range listing.DeleteMarkers {
		if !strings.HasPrefix(*marker.Key, "restic/locks/") {
			_, err := root.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: marker.Key, VersionId: marker.VersionId})
			require.NoError(t, err)
		}
	}
	restic.runCommand("restore latest --target restored")
	restic.requireFiles("restored/source", files)
}

// The proxy drops the first response to every write, after the cluster has committed it, and
// sends the retry to another gateway. The CLI's default retries must then see the original outcome.
func TestAWSCLIRetriesAfterLostResponses(t *testing.T) {
	t.Parallel()
	var attemptedIDs sync.Map
	var requestCount, dropCount atomic.Int32
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Transport: new(http.Transport),
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme = "http"
			target, _ := url.Parse(cluster.Endpoints[int(requestCount.Add(1))%len(cluster.Endpoints)])
			request.Out.URL.Host = target.Host
		},
		ModifyResponse: func(response *http.Response) error {
			if _, isRetry := attemptedIDs.LoadOrStore(response.Request.Header.Get("amz-sdk-invocation-id"), true); isRetry || response.StatusCode != http.StatusOK {
				return nil
			}
			dropCount.Add(1)
			return errors.New("dropped")
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	})
	defer proxy.Close()
	aws, client := findProgram(t, "aws", cluster, proxy.URL), cluster.NewS3Client(0)
	bucket, files := createLockedBucket(t, client), aws.writeSourceFiles()

	aws.runCommand("s3api put-object --body source/empty --key manifest --bucket " + *bucket + " --if-match " + *putText(t, client, bucket, "manifest", "1").ETag)
	require.Equal(t, 2, countVersions(t, client, bucket, "manifest"))
	aws.runCommand("s3 cp source/image s3://" + *bucket + "/image")
	require.Equal(t, 1, countVersions(t, client, bucket, "image"))
	require.EqualValues(t, 5, dropCount.Load(), "expected one PUT, one Create, two parts and one Complete")
	text, _ := readText(t, client, &s3.GetObjectInput{Bucket: bucket, Key: new("image")})
	require.True(t, text == string(files["image"]), "the stored image differs")
	uploads, err := client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: bucket})
	require.NoError(t, err)
	require.Empty(t, uploads.Uploads)
}
