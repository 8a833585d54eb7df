package operator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/site/importscan"
	"github.com/rangestore/rangestore/internal/site/s3source"
)

// sourceBucket is imported into bucket.
const sourceBucket = "old-backups"

// importTarget is the cluster that imports.
type importTarget struct {
	*testing.T
	cluster *devtest.Cluster
	client  *s3.Client
}

func startImportTarget(t *testing.T, options devtest.Options) *importTarget {
	cluster := devtest.Start(t, options)
	return &importTarget{t, cluster, cluster.NewS3Client(0)}
}

// serveReadOnly returns the URL of a server that passes reads to handler, and fails the test on any other request.
func serveReadOnly(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if assert.Contains(t, []string{http.MethodGet, http.MethodHead}, request.Method, "the import has written to %s", request.URL) {
			handler.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// makeProxy keeps the Host header, which the signature covers.
func makeProxy(t *testing.T, endpoint string) http.Handler {
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	return proxy
}

func writeCredentials(t *testing.T, credentials map[string]string) string {
	path := filepath.Join(t.TempDir(), "credentials.json")
	require.NoError(t, os.WriteFile(path, encodeJSON(t, credentials), 0o600))
	return path
}

func (i *importTarget) makeArguments(command string, flags ...string) []string {
	return slices.Concat([]string{"import", command, bucket, "--dir", i.cluster.Directory}, flags)
}

func (i *importTarget) runImport(command string, flags ...string) admin.ImportOutput {
	i.Helper()
	return runJSON[struct{ Buckets []admin.ImportOutput }](i.T, i.cluster, append([]string{"import", command, bucket}, flags...)...).Buckets[0]
}

func (i *importTarget) requireRefusal(expectedMessage, command string, flags ...string) {
	i.Helper()
	requireFailure(i.T, expectedMessage, i.makeArguments(command, flags...)...)
}

func makeStartFlags(endpoint, credentialsPath string, flags ...string) []string {
	return append([]string{"--endpoint", endpoint, "--source-bucket", sourceBucket, "--credentials-file", credentialsPath, "--interval", "1s"}, flags...)
}

func (i *importTarget) waitForImport(description string, condition func(admin.ImportOutput) bool) (output admin.ImportOutput) {
	i.Helper()
	defer func() {
		if i.Failed() {
			i.Logf("the last status of the import is %s", encodeJSON(i.T, output))
		}
	}()
	waitUntil(i.T, description, func() bool {
		statuses, err := i.cluster.Admin.ListImports(i.Context(), bucket)
		if err == nil {
			output = admin.DescribeImport(statuses[0])
		}
		return err == nil && condition(output)
	})
	return output
}

func (i *importTarget) waitForState(expectedState, expectedReason string) admin.ImportOutput {
	i.Helper()
	return i.waitForImport("the import is "+expectedState, func(output admin.ImportOutput) bool {
		return output.State == expectedState && strings.Contains(output.Reason, expectedReason)
	})
}

// waitForPass returns after a pass that has begun during the call.
func (i *importTarget) waitForPass() admin.ImportOutput {
	i.Helper()
	passCount := i.runImport("status").PassCount
	return i.waitForImport("a pass has ended", func(output admin.ImportOutput) bool { return output.PassCount >= passCount+2 })
}

// listHistory returns the versions and delete markers of a bucket in the order of its listing, which the SDK does not keep.
func listHistory(t *testing.T, client *s3.Client, bucketName string) (versions []importscan.Version) {
	options := client.Options()
	source, err := s3source.OpenSource(t.Context(), s3source.Config{
		Endpoint: *options.BaseEndpoint, Region: options.Region, Bucket: bucketName, Credentials: options.Credentials, HTTPClient: options.HTTPClient,
	})
	require.NoError(t, err)
	for marker := (&importscan.Marker{}); marker != nil; {
		page, err := source.ListVersions(t.Context(), *marker, 1000)
		require.NoError(t, err)
		versions, marker = append(versions, page.Versions...), page.Next
	}
	return versions
}

// describeHistory returns one line for each version and delete marker, in the order of the listing, with all that an import preserves.
func describeHistory(t *testing.T, client *s3.Client, bucketName string) []string {
	versions := listHistory(t, client, bucketName)
	lines := make([]string, len(versions))
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(8)
	for index, version := range versions {
		if lines[index] = fmt.Sprintf("%+v ", version); !version.IsDeleteMarker {
			group.Go(func() error {
				description, err := describeStoredVersion(ctx, client, bucketName, version)
				lines[index] += description
				return err
			})
		}
	}
	require.NoError(t, group.Wait())
	return lines
}

func describeStoredVersion(ctx context.Context, client *s3.Client, bucketName string, version importscan.Version) (string, error) {
	output, err := client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: &bucketName, Key: &version.Key, VersionId: &version.ID, IfMatch: new(`"` + version.ETag + `"`), ChecksumMode: types.ChecksumModeEnabled,
	})
	if err != nil {
		return "", fmt.Errorf("%+v: %w", version, err)
	}
	defer output.Body.Close()
	hasher := sha256.New()
	if _, err := io.Copy(hasher, output.Body); err != nil {
		return "", fmt.Errorf("%+v: %w", version, err)
	}
	text := fmt.Sprintf("%x %s %v %s %v checksum %s lock %s %d hold %t", hasher.Sum(nil), *output.ETag, output.LastModified.Unix(), aws.ToString(output.ContentType),
		output.Metadata, aws.ToString(output.ChecksumCRC32), output.ObjectLockMode, aws.ToTime(output.ObjectLockRetainUntilDate).UnixMilli(),
		output.ObjectLockLegalHoldStatus == types.ObjectLockLegalHoldStatusOn)
	tags, err := client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &bucketName, Key: &version.Key, VersionId: &version.ID})
	if err != nil {
		return "", fmt.Errorf("%+v: %w", version, err)
	}
	for _, tag := range tags.TagSet {
		text += fmt.Sprintf(" tag %s=%s", *tag.Key, *tag.Value)
	}
	for number, offset := int32(1), int64(0); strings.Contains(version.ETag, "-") && offset < version.Size; number++ {
		part, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &bucketName, Key: &version.Key, VersionId: &version.ID, PartNumber: &number})
		if err != nil {
			return "", fmt.Errorf("part %d of %+v: %w", number, version, err)
		}
		text, offset = text+fmt.Sprint(" part ", *part.ContentLength), offset+*part.ContentLength
	}
	return text, nil
}
