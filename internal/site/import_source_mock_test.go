package site_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
	"github.com/rangestore/rangestore/internal/site/fetch"
	"github.com/rangestore/rangestore/internal/site/importscan"
	"github.com/rangestore/rangestore/internal/site/s3source"
)

// servedVersion is a version of a mockBucket.
type servedVersion struct {
	importscan.SequencedVersion
	parts      []string
	header     http.Header
	attributes *pb.ObjectAttributes
	// damagedCount is the number of the next bodies that have wrong bytes, each time other ones.
	damagedCount int
	// errorCode, unless empty, refuses every request.
	errorCode string
}

func (v *servedVersion) addChecksum() {
	value := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(strings.Join(v.parts, ""))))
	v.header.Set("X-Amz-Checksum-Crc32", base64.StdEncoding.EncodeToString(value))
}

// mockBucket is the source of an import, with the ranges that it is copied to. It opens no socket.
type mockBucket struct {
	*testRanges
	replica    site.Replica
	importer   *fetch.Importer
	pageNumber uint64

	mutex        sync.Mutex
	versions     map[[2]string]*servedVersion
	requestCount int
	// deniedSubresource is refused, and its headers are omitted.
	deniedSubresource string
}

func newMockBucket(t *testing.T) *mockBucket {
	t.Parallel()
	link := &pb.Link{Role: pb.LinkRole_LINK_ROLE_SECONDARY, Import: &pb.Import{Phase: pb.ImportPhase_IMPORT_PHASE_COPYING}}
	b := &mockBucket{testRanges: newTestRanges(t, 0, link), versions: map[[2]string]*servedVersion{}}
	b.config.HasForeignIds = true
	b.publishConfig()
	b.replica = site.Replica{Ranges: b, BucketID: testBucketID, GetTime: b.getTime}
	b.importer = &fetch.Importer{StoreCopy: b.storeCopy, MakeConfig: func(*pb.ImportSource) (s3source.Config, error) {
		return s3source.Config{
			Endpoint: "http://127.0.0.1", Region: "us-east-1", Bucket: "bucket", HTTPClient: b,
			Credentials: credentials.NewStaticCredentialsProvider("access", "secret", ""),
		}, nil
	}}
	return b
}

// WaitUntilArchived returns the end of the range, as that of a cluster does.
func (b *mockBucket) WaitUntilArchived(_ context.Context, key keys.RangeKey) (keys.RangeKey, error) {
	return b.LookupRanges(key, 1)[0].End, nil
}

// addVersion adds a PutObject for one part, and otherwise an upload.
func (b *mockBucket) addVersion(key, id string, sequence uint64, parts ...string) *servedVersion {
	content, digests := strings.Join(parts, ""), []byte{}
	etag := fmt.Sprintf("%x", md5.Sum([]byte(content)))
	for _, part := range parts {
		digest := md5.Sum([]byte(part))
		digests = append(digests, digest[:]...)
	}
	if len(parts) > 1 {
		etag = fmt.Sprintf("%x-%d", md5.Sum(digests), len(parts))
	}
	listed := importscan.Version{Key: key, ID: id, Size: int64(len(content)), ETag: etag, LastModifiedMs: 1234}
	version := &servedVersion{
		SequencedVersion: importscan.SequencedVersion{Version: listed, Sequence: sequence},
		parts:            parts, header: http.Header{"Content-Type": {"text/plain"}}, attributes: &pb.ObjectAttributes{},
	}
	b.versions[[2]string{key, id}] = version
	return version
}

func (b *mockBucket) Do(request *http.Request) (*http.Response, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestCount++
	recorder, query := httptest.NewRecorder(), request.URL.Query()
	sendError := func(status int, code string) {
		recorder.WriteHeader(status)
		_, _ = fmt.Fprintf(recorder, "<Error><Code>%s</Code></Error>", code)
	}
	switch version := b.versions[[2]string{strings.TrimPrefix(request.URL.Path, "/bucket/"), query.Get("versionId")}]; {
	case b.deniedSubresource != "" && query.Has(b.deniedSubresource):
		sendError(http.StatusForbidden, "AccessDenied")
	case query.Has("versioning"):
		_, _ = io.WriteString(recorder, "<VersioningConfiguration/>")
	case version == nil:
		sendError(http.StatusNotFound, "NoSuchVersion")
	case version.errorCode != "":
		sendError(http.StatusForbidden, version.errorCode)
	default:
		b.serveVersion(recorder, request, version)
	}
	return recorder.Result(), nil
}

func (b *mockBucket) serveVersion(writer http.ResponseWriter, request *http.Request, version *servedVersion) {
	var mode, retainUntil, hold, tags, parts string
	if retention := version.attributes.Retention; retention != nil {
		mode, retainUntil = strings.TrimPrefix(retention.Mode.String(), "RETENTION_MODE_"), time.UnixMicro(retention.RetainUntilUs).UTC().Format(time.RFC3339)
	}
	if version.attributes.LegalHold == pb.LegalHold_LEGAL_HOLD_ON {
		hold = "ON"
	}
	for _, tag := range version.attributes.Tags {
		tags += fmt.Sprintf("<Tag><Key>%s</Key><Value>%s</Value></Tag>", tag.Name, tag.Value)
	}
	for index, part := range version.parts {
		parts += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><Size>%d</Size></Part>", index+1, len(part))
	}
	documents := map[string]string{
		"retention": "<Retention/>", "legal-hold": "<LegalHold><Status>" + hold + "</Status></LegalHold>",
		"tagging":    "<Tagging><TagSet>" + tags + "</TagSet></Tagging>",
		"attributes": "<Response><ETag>" + version.ETag + "</ETag><ObjectParts>" + parts + "</ObjectParts></Response>",
	}
	if mode != "" {
		documents["retention"] = "<Retention><Mode>" + mode + "</Mode><RetainUntilDate>" + retainUntil + "</RetainUntilDate></Retention>"
	}
	for subresource, document := range documents {
		if request.URL.Query().Has(subresource) {
			_, _ = io.WriteString(writer, document)
			return
		}
	}
	maps.Copy(writer.Header(), version.header)
	for name, value := range map[string]string{
		"ETag": `"` + version.ETag + `"`, "X-Amz-Object-Lock-Mode": mode, "X-Amz-Object-Lock-Retain-Until-Date": retainUntil,
		"X-Amz-Object-Lock-Legal-Hold": hold, "X-Amz-Tagging-Count": fmt.Sprint(len(version.attributes.Tags)),
	} {
		if value != "" && (b.deniedSubresource != "legal-hold" || !strings.HasSuffix(name, "Hold")) {
			writer.Header().Set(name, value)
		}
	}
	content := []byte(strings.Join(version.parts, ""))
	if request.Method == http.MethodGet && version.damagedCount > 0 {
		version.damagedCount--
		content = bytes.Repeat([]byte{byte(version.damagedCount)}, len(content))
	}
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
}

// storeCopy verifies and commits a part as a gateway does, without its bytes.
func (b *mockBucket) storeCopy(ctx context.Context, copied *gateway.CopiedPart) error {
	content, err := io.ReadAll(copied.Reader)
	if err != nil {
		return err
	}
	part, digest := b.newPart(copied.Part.Number, int64(len(content))), md5.Sum(content)
	if part.Md5 = digest[:]; copied.Part.Checksum.GetAlgorithm() != checksum.None {
		hasher := checksum.New(copied.Part.Checksum.Algorithm)
		hasher.Write(content)
		part.Checksum = &pb.Checksum{Algorithm: copied.Part.Checksum.Algorithm, Value: hasher.Sum(nil)}
	}
	if copied.Part.Md5 != nil && !bytes.Equal(copied.Part.Md5, part.Md5) || copied.Part.Checksum.GetValue() != nil && !copied.Part.Checksum.EqualVT(part.Checksum) {
		return object.NewError(object.BadDigest, "the body has other digests")
	}
	command := objectstatetest.NewCommitPart(nil, copied.UploadID, part)
	if len(copied.UploadID) == 0 {
		command = objectstatetest.NewPut(nil, part, nil)
		command.GetPutObject().Copy = copied.Target
	}
	_, err = b.Propose(ctx, makeKey(copied.Key), command)
	return err
}

func (b *mockBucket) startImport(ctx context.Context, group *errgroup.Group, request *pb.ImportRequest, handle func(*pb.ImportResponse)) error {
	request.Source, request.Bucket, request.HasObjectLock = &pb.ImportSource{}, "bucket", true
	group.Go(func() error {
		response, err := b.importer.RunRequest(ctx, request)
		if err == nil {
			handle(response)
		}
		return err
	})
	return nil
}

func (b *mockBucket) makeImporter() *site.Importer {
	return &site.Importer{Replica: b.replica, Link: b.config.Link, StartImport: b.startImport}
}

func (b *mockBucket) makeAdditions(versions ...*servedVersion) (changes []*pb.Change) {
	for _, version := range versions {
		change, err := s3source.MakeAddition(version.SequencedVersion)
		require.NoError(b.t, err)
		changes = append(changes, change)
	}
	return changes
}

// fetchChanges fetches changes as the next page.
func (b *mockBucket) fetchChanges(changes []*pb.Change) ([]*pb.SkippedVersion, error) {
	slices.SortStableFunc(changes, func(left, right *pb.Change) int { return bytes.Compare(left.Key, right.Key) })
	b.pageNumber++
	return b.replica.FetchImportedChanges(b.t.Context(), b.startImport, b.pageNumber, changes)
}

// importChanges fetches and applies a page, and returns its skips by key.
func (b *mockBucket) importChanges(changes []*pb.Change) map[string]*pb.SkippedVersion {
	skipped, err := b.fetchChanges(changes)
	require.NoError(b.t, err)
	require.NoError(b.t, b.replica.ApplyChanges(b.t.Context(), b.pageNumber, changes))
	skips := map[string]*pb.SkippedVersion{}
	for _, version := range skipped {
		skips[string(version.Key)] = version
	}
	return skips
}

func (b *mockBucket) importVersions(versions ...*servedVersion) map[string]*pb.SkippedVersion {
	return b.importChanges(b.makeAdditions(versions...))
}

func (b *mockBucket) setPhase(phase pb.ImportPhase) {
	b.config.Link = &pb.Link{Epoch: 1, Import: &pb.Import{Phase: phase}}
	b.publishConfig()
}

func (b *mockBucket) selectVersion(text string) *pb.VersionID {
	id, err := gateway.ParseVersionID(text)
	require.NoError(b.t, err)
	return id
}

// requireImported compares the version that a client reads by the ID of expected.
func (b *mockBucket) requireImported(expected *servedVersion) {
	b.t.Helper()
	result := b.getObject(expected.Key, b.selectVersion(expected.ID))
	require.Nil(b.t, result.Error, expected.Key)
	require.Equal(b.t, expected.Version, s3source.MakeListedVersion(&pb.Change{Key: []byte(expected.Key), Version: result.Version}))
	attributes := expected.attributes.CloneVT()
	attributes.Headers = []*pb.Attribute{{Name: "content-type", Value: []byte("text/plain")}}
	require.True(b.t, attributes.EqualVT(result.Version.Attributes), "%s: %v", expected.Key, result.Version.Attributes)
	require.Equal(b.t, expected.header.Get("X-Amz-Checksum-Crc32"), base64.StdEncoding.EncodeToString(result.Version.Checksum.GetValue()))
	parts := b.readParts([]byte(expected.Key), result.Version.ContentId)
	require.Len(b.t, parts, len(expected.parts))
	for index, part := range parts {
		require.Equal(b.t, md5.Sum([]byte(expected.parts[index])), [md5.Size]byte(part.Md5), "%s: part %d", expected.Key, index+1)
	}
}
