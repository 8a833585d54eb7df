package operator

import (
	"cmp"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/site/importscan"
)

// mockDate is the date of every version of a mockSource.
var mockDate = time.Date(2020, 2, 3, 4, 5, 6, 0, time.UTC)

type mockVersion struct {
	importscan.Version
	content string
	// tag is the value of the version's only tag.
	tag         string
	retainUntil time.Time
	// header is added to the answers to GetObject and HeadObject.
	header map[string]string
	// errorCode, unless empty, is the answer to GetObject.
	errorCode string
	// isUnlisted omits the version from listings.
	isUnlisted bool
}

func newMockVersion(key, id, content string) *mockVersion {
	version := importscan.Version{Key: key, ID: id, Size: int64(len(content)), ETag: fmt.Sprintf("%x", md5.Sum([]byte(content))), LastModifiedMs: mockDate.UnixMilli()}
	return &mockVersion{Version: version, content: content}
}

func newMockMarker(key, id string) *mockVersion {
	return &mockVersion{Version: importscan.Version{Key: key, ID: id, IsDeleteMarker: true, LastModifiedMs: mockDate.UnixMilli()}}
}

// mockSource is an S3 service with one bucket. Its pages have at most 3 entries, and every third listing is empty but truncated.
type mockSource struct {
	mutex sync.Mutex
	// versions are in the order of the listing.
	versions      []*mockVersion
	versioning    string
	hasObjectLock bool
	// sessionToken is the only one that has not expired.
	sessionToken string
	// throttledCount is the number of further requests that get SlowDown.
	throttledCount int
	// isDisconnected closes every connection without an answer.
	isDisconnected bool
	// refusesTags answers GetObjectTagging with SlowDown.
	refusesTags  bool
	listingCount int
	// intercept, unless nil, is called first for each request, with the mutex held. It returns whether it has answered.
	intercept func(http.ResponseWriter, *http.Request) bool
}

// changeState calls change while no request is served.
func (s *mockSource) changeState(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// addVersions makes each of versions the newest of its key. It replaces the one with the same ID.
func (s *mockSource) addVersions(versions ...*mockVersion) {
	for _, added := range versions {
		s.removeVersion(added.Key, added.ID)
		s.changeState(func() {
			index, _ := slices.BinarySearchFunc(s.versions, added.Key, func(version *mockVersion, key string) int { return cmp.Compare(version.Key, key) })
			s.versions = slices.Insert(s.versions, index, added)
		})
	}
}

func (s *mockSource) removeVersion(key, id string) {
	s.changeState(func() {
		s.versions = slices.DeleteFunc(s.versions, func(version *mockVersion) bool { return version.Key == key && version.ID == id })
	})
}

// listHistory returns the versions without those of omittedKeys.
func (s *mockSource) listHistory(omittedKeys ...string) (history []importscan.Version) {
	s.changeState(func() {
		for _, version := range s.versions {
			if !slices.Contains(omittedKeys, version.Key) {
				history = append(history, version.Version)
			}
		}
	})
	return history
}

func writeS3Error(writer http.ResponseWriter, statusCode int, code string) {
	writer.WriteHeader(statusCode)
	_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>The mock source refuses.</Message></Error>", code)
}

func (s *mockSource) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	name, key, _ := strings.Cut(request.URL.Path[1:], "/")
	switch query := request.URL.Query(); {
	case s.intercept != nil && s.intercept(writer, request):
	case s.isDisconnected:
		panic(http.ErrAbortHandler)
	case s.throttledCount > 0, s.refusesTags && query.Has("tagging"):
		s.throttledCount = max(0, s.throttledCount-1)
		writeS3Error(writer, http.StatusServiceUnavailable, "SlowDown")
	case request.Header.Get("X-Amz-Security-Token") != s.sessionToken:
		writeS3Error(writer, http.StatusBadRequest, "ExpiredToken")
	case name != sourceBucket:
		writeS3Error(writer, http.StatusNotFound, "NoSuchBucket")
	case query.Has("versioning") && s.versioning == "":
		_, _ = fmt.Fprint(writer, "<VersioningConfiguration/>")
	case query.Has("versioning"):
		_, _ = fmt.Fprintf(writer, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", s.versioning)
	case query.Has("object-lock") && s.hasObjectLock:
		_, _ = fmt.Fprint(writer, "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
	case query.Has("object-lock"):
		writeS3Error(writer, http.StatusNotFound, "ObjectLockConfigurationNotFoundError")
	case query.Has("versions"):
		s.serveListing(writer, query)
	default:
		s.serveVersion(writer, request, key)
	}
}

// serveListing marks an empty page by a suffix of the version marker. It repeats a key whose marker has been removed.
func (s *mockSource) serveListing(writer http.ResponseWriter, query url.Values) {
	next := importscan.Marker{Key: query.Get("key-marker"), VersionID: strings.TrimSuffix(query.Get("version-id-marker"), "~")}
	remaining := slices.DeleteFunc(slices.Clone(s.versions), func(version *mockVersion) bool {
		return version.isUnlisted || version.Key < next.Key || version.Key == next.Key && next.VersionID == ""
	})
	remaining = remaining[1+slices.IndexFunc(remaining, func(version *mockVersion) bool { return version.Key == next.Key && version.ID == next.VersionID }):]
	maxCount, _ := strconv.Atoi(query.Get("max-keys"))
	count := min(maxCount, 3, len(remaining))
	if s.listingCount++; s.listingCount%3 == 0 && next.Key != "" && next.VersionID == query.Get("version-id-marker") {
		count, next.VersionID = 0, next.VersionID+"~"
	}
	_, _ = fmt.Fprint(writer, "<ListVersionsResult><EncodingType>url</EncodingType>")
	for _, version := range remaining[:count] {
		element := "Version"
		if next = (importscan.Marker{Key: version.Key, VersionID: version.ID}); version.IsDeleteMarker {
			element = "DeleteMarker"
		}
		_, _ = fmt.Fprintf(writer, `<%s><Key>%s</Key><VersionId>%s</VersionId><LastModified>%s</LastModified><ETag>"%s"</ETag><Size>%d</Size></%[1]s>`,
			element, url.QueryEscape(version.Key), version.ID, time.UnixMilli(version.LastModifiedMs).UTC().Format(time.RFC3339), version.ETag, version.Size)
	}
	_, _ = fmt.Fprintf(writer, "<IsTruncated>%t</IsTruncated><NextKeyMarker>%s</NextKeyMarker><NextVersionIdMarker>%s</NextVersionIdMarker></ListVersionsResult>",
		count < len(remaining), url.QueryEscape(next.Key), next.VersionID)
}

func (s *mockSource) serveVersion(writer http.ResponseWriter, request *http.Request, key string) {
	query := request.URL.Query()
	index := slices.IndexFunc(s.versions, func(version *mockVersion) bool { return version.Key == key && version.ID == query.Get("versionId") })
	if index < 0 {
		writeS3Error(writer, http.StatusNotFound, "NoSuchVersion")
		return
	}
	switch version := s.versions[index]; {
	case version.IsDeleteMarker:
		writeS3Error(writer, http.StatusMethodNotAllowed, "MethodNotAllowed")
	case query.Has("tagging") && version.tag == "":
		_, _ = fmt.Fprint(writer, "<Tagging><TagSet/></Tagging>")
	case query.Has("tagging"):
		_, _ = fmt.Fprintf(writer, "<Tagging><TagSet><Tag><Key>state</Key><Value>%s</Value></Tag></TagSet></Tagging>", version.tag)
	case query.Has("retention") && !version.retainUntil.IsZero():
		_, _ = fmt.Fprintf(writer, "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>", version.retainUntil.UTC().Format(time.RFC3339))
	case query.Has("retention"), query.Has("legal-hold"):
		writeS3Error(writer, http.StatusNotFound, "NoSuchObjectLockConfiguration")
	case version.errorCode != "":
		writeS3Error(writer, http.StatusForbidden, version.errorCode)
	default:
		for name, value := range version.header {
			writer.Header().Set(name, value)
		}
		writer.Header().Set("ETag", `"`+version.ETag+`"`)
		http.ServeContent(writer, request, "", time.UnixMilli(version.LastModifiedMs), strings.NewReader(version.content))
	}
}
