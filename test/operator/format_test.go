package operator

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// The fixture is the directory of a stopped dev cluster, which has enough nodes for erasure coding.
	fixturePath         = "testdata/format-1.zip"
	fixtureVersionsPath = "testdata/format-1.json"
	twentyYears         = 20 * 365 * 24 * time.Hour
	openUploadKey       = "open-upload"
)

// versionDescription is what the S3 API says of a version or delete marker.
type versionDescription struct {
	Key, VersionID                   string
	LastModified                     time.Time
	IsLatest, IsDeleteMarker         bool
	ETag, SHA256, Checksum           string            `json:",omitzero"`
	ContentType, LockMode, LegalHold string            `json:",omitzero"`
	RetainUntil                      time.Time         `json:",omitzero"`
	Metadata                         map[string]string `json:",omitempty"`
	Size, TagCount                   int64             `json:",omitzero"`
}

func describeVersions(t *testing.T, client *s3.Client) (descriptions []versionDescription) {
	listing, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: new(bucket)})
	require.NoError(t, err)
	for _, marker := range listing.DeleteMarkers {
		descriptions = append(descriptions, versionDescription{Key: *marker.Key, VersionID: *marker.VersionId, LastModified: *marker.LastModified,
			IsLatest: *marker.IsLatest, IsDeleteMarker: true})
	}
	for _, version := range listing.Versions {
		var options []func(*s3.Options)
		if strings.HasPrefix(*version.Key, customerKeyPrefix) {
			options = append(options, devtest.WithCustomerKey(fixtureCustomerKey))
		}
		object, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: version.Key, VersionId: version.VersionId,
			ChecksumMode: types.ChecksumModeEnabled}, options...)
		require.NoError(t, err)
		content, err := io.ReadAll(object.Body)
		require.NoError(t, err)
		require.NoError(t, object.Body.Close())
		descriptions = append(descriptions, versionDescription{Key: *version.Key, VersionID: *version.VersionId, LastModified: *version.LastModified,
			IsLatest: *version.IsLatest, ETag: *object.ETag, SHA256: fmt.Sprintf("%x", sha256.Sum256(content)), Size: *version.Size,
			Checksum: aws.ToString(object.ChecksumCRC32), ContentType: aws.ToString(object.ContentType), Metadata: object.Metadata,
			LockMode: string(object.ObjectLockMode), RetainUntil: aws.ToTime(object.ObjectLockRetainUntilDate),
			LegalHold: string(object.ObjectLockLegalHoldStatus), TagCount: int64(aws.ToInt32(object.TagCount))})
	}
	return descriptions
}

func makeContent(label string, size int) string { return strings.Repeat(label+" ", size)[:size] }

func uploadParts(t *testing.T, client *s3.Client, key string, partSizes ...int) {
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key})
	require.NoError(t, err)
	for index, size := range partSizes {
		_, err := client.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: new(bucket), Key: &key, UploadId: upload.UploadId,
			PartNumber: new(int32(2*index + 1)), Body: strings.NewReader(makeContent(key, size))})
		require.NoError(t, err)
	}
}

// completeOpenUpload completes the bucket's only upload with all its parts.
func completeOpenUpload(t *testing.T, client *s3.Client) {
	uploads, err := client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: new(bucket)})
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	upload, selection := uploads.Uploads[0], new(types.CompletedMultipartUpload)
	parts, err := client.ListParts(t.Context(), &s3.ListPartsInput{Bucket: new(bucket), Key: upload.Key, UploadId: upload.UploadId})
	require.NoError(t, err)
	for _, part := range parts.Parts {
		selection.Parts = append(selection.Parts, types.CompletedPart{PartNumber: part.PartNumber, ETag: part.ETag})
	}
	_, err = client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: new(bucket), Key: upload.Key, UploadId: upload.UploadId,
		MultipartUpload: selection})
	require.NoError(t, err)
}

func extractFixture(t *testing.T, path string) string {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return directory
}

// offsetSigner signs as a client whose clock is ahead by offset.
type offsetSigner struct {
	s3.HTTPSignerV4
	offset time.Duration
}

func (s offsetSigner) SignHTTP(ctx context.Context, credentials aws.Credentials, request *http.Request, payloadHash, service, region string,
	_ time.Time, options ...func(*v4.SignerOptions),
) error {
	return s.HTTPSignerV4.SignHTTP(ctx, credentials, request, payloadHash, service, region, time.Now().Add(s.offset), options...)
}

// openFixture starts the nodes on the fixture at path with all clocks ahead by offset, and returns the option that
// clients need for that.
func openFixture(t *testing.T, path string, offset time.Duration) (*devtest.Cluster, func(*s3.Options)) {
	offsetFile := filepath.Join(t.TempDir(), "offset")
	require.NoError(t, os.WriteFile(offsetFile, []byte(offset.String()), 0o600))
	cluster := devtest.Start(t, devtest.Options{Directory: extractFixture(t, path),
		Environment: []string{clockOffsetVariable + "=" + offsetFile}})
	withOffset := func(options *s3.Options) {
		options.HTTPSignerV4 = offsetSigner{v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }), offset}
	}
	return cluster, withOffset
}

// startFixture is openFixture, followed by the migration if the fixture needs one.
func startFixture(t *testing.T, path string, offset time.Duration) (*devtest.Cluster, func(*s3.Options)) {
	cluster, withOffset := openFixture(t, path, offset)
	if cluster.AwaitsMigration {
		migrateFixture(t, cluster)
	}
	client := cluster.NewS3Client(0, withOffset)
	waitUntil(t, "the cluster's wall time is current", func() bool {
		_, err := client.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: new(bucket)})
		return err == nil
	})
	return cluster, withOffset
}

func TestFormatFixture(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]time.Duration{"today": 0, "in 20 years": twentyYears} {
		t.Run("format 1 "+name, func(t *testing.T) {
			t.Parallel()
			cluster, withOffset := startFixture(t, fixturePath, offset)
			checkFixture(t, cluster.NewS3Client(0, withOffset), decodeJSON[[]versionDescription](t, readFile(t, fixtureVersionsPath)))
			cluster.RunCommand(t, "verify", bucket)
		})
	}
	for version := clusterversion.Version3; version <= clusterversion.Latest; version++ {
		t.Run(fmt.Sprint("format ", version), func(t *testing.T) {
			t.Parallel()
			directory := "testdata"
			if version == clusterversion.Latest && *updatesFixture {
				writeFixture(t, directory)
			} else if version > newestFixtureVersion {
				directory = t.TempDir()
				writeFixture(t, directory)
			}
			testWrittenFixture(t, directory, version)
		})
	}
}

func checkFixture(t *testing.T, client *s3.Client, expected []versionDescription) {
	versions := describeVersions(t, client)
	require.Equal(t, expected, versions)
	lockedCount := 0
	for _, version := range versions {
		if version.LockMode != "" || version.LegalHold == "ON" {
			lockedCount++
			_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &version.Key, VersionId: &version.VersionID})
			require.ErrorContains(t, err, "protected by object lock", version.Key)
		}
	}
	require.Equal(t, 3, lockedCount)
	completeOpenUpload(t, client)
	requireObject(t, client, openUploadKey, makeContent(openUploadKey, 3000))
}

func TestNewerFormatIsRefused(t *testing.T) {
	t.Parallel()
	const newerVersion = 99
	for name, raiseVersion := range map[string]func(t *testing.T, directory string){
		"dev layout": func(t *testing.T, directory string) {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "layout.json"), fmt.Appendf(nil, `{"version": %d}`, newerVersion), 0o600))
		},
		"metadata store": func(t *testing.T, directory string) {
			db, err := pebble.Open(filepath.Join(directory, "metadata-0", "pebble"), &pebble.Options{})
			require.NoError(t, err)
			record, err := (&pb.StoreRecord{FormatVersion: newerVersion}).MarshalVT()
			require.NoError(t, err)
			require.NoError(t, db.Set([]byte{1}, record, pebble.Sync))
			require.NoError(t, db.Close())
		},
		"disk identity": func(t *testing.T, directory string) {
			state := fmt.Appendf(nil, `{"version":%d,"state":{}}`, newerVersion)
			line := fmt.Appendf(nil, "%08x %-4086s\n", crc32.ChecksumIEEE(state), state)
			overwriteBytes(t, filepath.Join(directory, "storage-0", "disk-identity"), 0, bytes.Repeat(line, 2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := extractFixture(t, fixturePath)
			raiseVersion(t, directory)
			requireFailure(t, fmt.Sprintf("format version %d", newerVersion), "dev", "--demo", "--dir", directory, "--base-port", fmt.Sprint(reservePorts(t)))
		})
	}
}
