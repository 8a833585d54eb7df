//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sort"
	"strconv"
	"strings"
	"time"
)

// The generated source stores nothing. A version is a function of its index in the listing.

const versionsPerKey = 4

var retainUntil = time.Now().AddDate(1, 0, 0).UTC().Format(time.RFC3339)

func formatKey(index int) string {
	keyIndex := index / versionsPerKey
	return fmt.Sprintf("host-%05d/image-%09d", keyIndex/1000, keyIndex)
}

// formatID has the length of MinIO's IDs, and as little order.
func formatID(index int) string {
	return fmt.Sprintf("%x-%011d", md5.Sum(strconv.AppendInt(nil, int64(index), 10)), index)[8:]
}

// parseID returns -1 for a text that is no ID.
func parseID(text string) int {
	_, digits, _ := strings.Cut(text, "-")
	if index, err := strconv.Atoi(digits); err == nil && index < *versionCount && formatID(index) == text {
		return index
	}
	return -1
}

func makeContent(index int) []byte {
	pattern := strconv.AppendInt(nil, int64(index), 10)
	return bytes.Repeat(pattern, *versionSize/len(pattern)+1)[:*versionSize]
}

func writeListing(writer io.Writer, request *http.Request) {
	query := request.URL.Query()
	first := parseID(query.Get("version-id-marker")) + 1
	if marker := query.Get("key-marker"); first == 0 {
		first = sort.Search(*versionCount, func(index int) bool { return formatKey(index) > marker })
	}
	maxCount, _ := strconv.Atoi(query.Get("max-keys"))
	end, buffered := min(first+maxCount, *versionCount), bufio.NewWriterSize(writer, 64<<10)
	defer buffered.Flush()
	fmt.Fprintf(buffered, "<ListVersionsResult><IsTruncated>%t</IsTruncated><NextKeyMarker>%s</NextKeyMarker><NextVersionIdMarker>%s</NextVersionIdMarker>",
		end < *versionCount, formatKey(end-1), formatID(end-1))
	for index := first; index < end; index++ {
		fmt.Fprintf(buffered, `<Version><Key>%s</Key><VersionId>%s</VersionId><ETag>"%x"</ETag><Size>%d</Size><LastModified>%s</LastModified></Version>`,
			formatKey(index), formatID(index), md5.Sum(makeContent(index)), *versionSize, time.Unix(int64(1<<30-index%versionsPerKey), 0).UTC().Format(time.RFC3339))
	}
	fmt.Fprint(buffered, "</ListVersionsResult>")
}

var generatedDocuments = map[string]string{
	"versioning":  "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>",
	"object-lock": "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>",
	"tagging":     "<Tagging><TagSet/></Tagging>",
	"retention":   "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>" + retainUntil + "</RetainUntilDate></Retention>",
	"legal-hold":  "<LegalHold/>",
}

func serveGenerated(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	for name := range query {
		if document := generatedDocuments[name]; document != "" {
			fmt.Fprint(writer, document)
			return
		}
	}
	switch index := parseID(query.Get("versionId")); {
	case query.Has("versions"):
		writeListing(writer, request)
	case index < 0:
		writer.WriteHeader(http.StatusNotFound)
	default:
		content, header := makeContent(index), writer.Header()
		header.Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(content)))
		header.Set("Content-Length", strconv.Itoa(len(content)))
		header.Set("Content-Type", "application/octet-stream")
		header.Set("X-Amz-Object-Lock-Mode", "GOVERNANCE")
		header.Set("X-Amz-Object-Lock-Retain-Until-Date", retainUntil)
		_, _ = writer.Write(content)
	}
}

func startGeneratedSource(context.Context, string) (*source, error) {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", *basePort))
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: http.HandlerFunc(serveGenerated), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	return &source{endpoint{"http://" + listener.Addr().String(), "access", "secret"}, os.Getpid(), func() { _ = server.Close() }}, nil
}
