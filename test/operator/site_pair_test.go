package operator

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

// encryptedKeyPrefix begins the keys of the objects that have siteCustomerKey.
const encryptedKeyPrefix = "sse-c/"

var siteCustomerKey = bytes.Repeat([]byte{7}, 32)

// testSite is one of two paired clusters.
type testSite struct {
	*testing.T
	name    string
	cluster *devtest.Cluster
	client  *s3.Client
}

// startSites returns the paired sites a and b, without buckets.
func startSites(t *testing.T, options devtest.Options) (a, b *testSite) {
	t.Parallel()
	a, b = startSite(t, "a", options), startSite(t, "b", options)
	a.inviteSite(b)
	b.inviteSite(a)
	return a, b
}

func startSite(t *testing.T, name string, options devtest.Options) *testSite {
	options.StorageNodeCount = 3
	options.MetadataNodeCount = max(options.MetadataNodeCount, 1)
	cluster := devtest.Start(t, options)
	return &testSite{t, name, cluster, cluster.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })}
}

func (s *testSite) inviteSite(other *testSite) {
	path := filepath.Join(s.TempDir(), "invitation")
	arguments := []string{"invite", other.name, "--name", s.name, "--endpoints", strings.Join(s.cluster.Endpoints, ","), "--output", path}
	if s.cluster.CAFile != "" {
		arguments = append(arguments, "--ca-file", s.cluster.CAFile)
	}
	s.runSite(arguments...)
	other.runSite("add", path)
}

func (s *testSite) runSite(arguments ...string) []byte {
	s.Helper()
	return s.cluster.RunCommand(s, slices.Concat([]string{"site"}, arguments, []string{"--json"})...)
}

func (s *testSite) requireRefusal(expectedMessage string, arguments ...string) {
	s.Helper()
	requireFailure(s.T, expectedMessage, slices.Concat([]string{"site"}, arguments, []string{"--dir", s.cluster.Directory})...)
}

func (s *testSite) getLink() admin.LinkOutput {
	links, err := s.cluster.Admin.ListLinks(s.Context(), bucket)
	require.NoError(s, err)
	return admin.DescribeLinks(links)[0]
}

func (s *testSite) waitForLink(description string, condition func(admin.LinkOutput) bool) (link admin.LinkOutput) {
	s.Helper()
	waitUntil(s.T, description, func() bool {
		link = s.getLink()
		return condition(link)
	})
	return link
}

func (s *testSite) waitForBlock(expectedReason string) string {
	s.Helper()
	return s.waitForLink("the link is blocked by "+expectedReason, func(link admin.LinkOutput) bool {
		return link.State == "blocked" && strings.Contains(link.Reason, expectedReason)
	}).Reason
}

// listDiverged returns the reasons by version ID.
func (s *testSite) listDiverged() map[string]string {
	reasons := map[string]string{}
	for _, version := range decodeJSON[struct{ Versions []map[string]any }](s.T, s.runSite("diverged", bucket)).Versions {
		reasons[version["version_id"].(string)] = version["reason"].(string)
	}
	return reasons
}

type promotionOutput struct {
	Epoch         int        `json:"epoch"`
	DivergedCount int        `json:"diverged_count"`
	LostSince     *time.Time `json:"lost_since"`
}

func (s *testSite) promoteBucket(flags ...string) promotionOutput {
	s.Helper()
	return decodeJSON[struct{ Buckets []promotionOutput }](s.T, s.runSite(append([]string{"promote", bucket}, flags...)...)).Buckets[0]
}

func getKeyOptions(key string) (options []func(*s3.Options)) {
	if strings.HasPrefix(key, encryptedKeyPrefix) {
		options = append(options, devtest.WithCustomerKey(siteCustomerKey))
	}
	return options
}

func makeRandomBody(size int) io.Reader {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(rand.Uint32()), byte(rand.Uint32())}).Read(data)
	return bytes.NewReader(data)
}

func withRetention(mode types.ObjectLockMode, duration time.Duration) func(*s3.PutObjectInput) {
	return func(input *s3.PutObjectInput) {
		input.ObjectLockMode, input.ObjectLockRetainUntilDate = mode, new(time.Now().Add(duration).Truncate(time.Second))
	}
}

// putVersion returns the version ID.
func (s *testSite) putVersion(key string, size int, changes ...func(*s3.PutObjectInput)) *string {
	s.Helper()
	input := &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: makeRandomBody(size)}
	for _, change := range changes {
		change(input)
	}
	output, err := s.client.PutObject(s.Context(), input, getKeyOptions(key)...)
	require.NoError(s, err)
	return output.VersionId
}

// putMultipart uses the part numbers 1, 3, 5 and so on.
func (s *testSite) putMultipart(key string, partSizes ...int) {
	s.Helper()
	created, err := s.client.CreateMultipartUpload(s.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key,
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ContentType: new("image/raw")}, getKeyOptions(key)...)
	require.NoError(s, err)
	completed := &types.CompletedMultipartUpload{}
	for index, size := range partSizes {
		number := new(int32(2*index + 1))
		part, err := s.client.UploadPart(s.Context(), &s3.UploadPartInput{Bucket: new(bucket), Key: &key, UploadId: created.UploadId,
			PartNumber: number, Body: makeRandomBody(size), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32}, getKeyOptions(key)...)
		require.NoError(s, err)
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32})
	}
	_, err = s.client.CompleteMultipartUpload(s.Context(), &s3.CompleteMultipartUploadInput{Bucket: new(bucket), Key: &key,
		UploadId: created.UploadId, MultipartUpload: completed}, getKeyOptions(key)...)
	require.NoError(s, err)
}

// deleteVersion adds a delete marker if versionID is nil.
func (s *testSite) deleteVersion(key string, versionID *string) {
	s.Helper()
	_, err := s.client.DeleteObject(s.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key, VersionId: versionID,
		BypassGovernanceRetention: new(versionID != nil)})
	require.NoError(s, err)
}

func (s *testSite) hasVersion(key string, versionID *string) bool {
	_, err := s.client.HeadObject(s.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key, VersionId: versionID})
	if _, isAbsent := errors.AsType[*types.NotFound](err); !isAbsent {
		require.NoError(s, err)
	}
	return err == nil
}

func (s *testSite) getHeader(key, name string) string {
	output, err := s.client.HeadObject(s.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key})
	if failure, isFailure := errors.AsType[*smithyhttp.ResponseError](err); isFailure && failure.HTTPStatusCode() == http.StatusNotFound {
		return failure.Response.Header.Get(name)
	}
	require.NoError(s, err)
	return awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header.Get(name)
}

func requireErrorCode(t *testing.T, expectedCode string, err error) {
	t.Helper()
	failure, isFailure := errors.AsType[smithy.APIError](err)
	require.True(t, isFailure, "expected %s, got %v", expectedCode, err)
	require.Equal(t, expectedCode, failure.ErrorCode(), failure.ErrorMessage())
}

// describeBucket returns everything that a client can learn of the versions, one line for each, in the order of the listing.
func (s *testSite) describeBucket() (lines []string) {
	s.Helper()
	for pages := s3.NewListObjectVersionsPaginator(s.client, &s3.ListObjectVersionsInput{Bucket: new(bucket)}); pages.HasMorePages(); {
		page, err := pages.NextPage(s.Context())
		require.NoError(s, err)
		for _, marker := range page.DeleteMarkers {
			lines = append(lines, fmt.Sprint("marker ", *marker.Key, " ", *marker.VersionId, " ", *marker.IsLatest, " ", marker.LastModified))
		}
		for _, version := range page.Versions {
			lines = append(lines, fmt.Sprint(*version.Key, " ", *version.VersionId, " ", *version.IsLatest, " ", version.LastModified, " ",
				*version.ETag, " ", s.describeVersion(*version.Key, version.VersionId)))
			if *version.IsLatest {
				lines = append(lines, "current "+s.describeVersion(*version.Key, nil))
			}
		}
	}
	return lines
}

func (s *testSite) describeVersion(key string, versionID *string) string {
	s.Helper()
	output, err := s.client.GetObject(s.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: &key, VersionId: versionID,
		ChecksumMode: types.ChecksumModeEnabled}, getKeyOptions(key)...)
	require.NoError(s, err, key)
	defer output.Body.Close()
	hasher := sha256.New()
	_, err = io.Copy(hasher, output.Body)
	require.NoError(s, err, key)
	header := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header.Clone()
	for _, name := range []string{"Date", "X-Amz-Request-Id", "X-Amz-Id-2", "X-Amz-Replication-Status"} {
		header.Del(name)
	}
	tags, err := s.client.GetObjectTagging(s.Context(), &s3.GetObjectTaggingInput{Bucket: new(bucket), Key: &key, VersionId: versionID})
	require.NoError(s, err, key)
	attributes, err := s.client.GetObjectAttributes(s.Context(), &s3.GetObjectAttributesInput{Bucket: new(bucket), Key: &key, VersionId: versionID,
		ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesObjectParts}}, getKeyOptions(key)...)
	require.NoError(s, err, key)
	return fmt.Sprintf("%x %v %s %s", hasher.Sum(nil), header, encodeJSON(s.T, tags.TagSet), encodeJSON(s.T, attributes.ObjectParts))
}

// requireEqualSecondary waits for secondary, and compares the two buckets.
func (s *testSite) requireEqualSecondary(secondary *testSite) {
	s.Helper()
	s.runSite("wait", bucket, "--timeout", testTimeout.String())
	require.Equal(s, s.describeBucket(), secondary.describeBucket())
}

func withoutReclaimDelay(settings *pb.Settings) { settings.ReclaimDelayUs = 0 }

func encodeJSON(t *testing.T, value any) []byte {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return encoded
}
