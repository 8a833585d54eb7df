package objectstate_test

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}

func formatDate(wall int64) string {
	return (time.Duration(wall-startWall) * time.Microsecond).String()
}

// formatETag names an ETag that no body has "unique1", "unique2" and so on.
func (s *script) formatETag(digest []byte, partCount uint32) string {
	text := formatETag(digest, partCount)
	if s.names[text] == "" {
		s.uniqueCount++
		s.nameETag(fmt.Sprintf("unique%d", s.uniqueCount), digest, partCount)
	}
	return s.names[text]
}

func (s *script) formatVersion(version *pb.Version) string {
	text := fmt.Sprintf("version=%d", version.Id.Sequence)
	if version.Id.IsNull {
		text = "version=null"
	}
	if version.IsDeleteMarker {
		return text + " marker"
	}
	text += " etag=" + s.formatETag(version.Etag.Digest, version.Etag.PartCount)
	if retention := version.Attributes.GetRetention(); retention != nil {
		text += fmt.Sprintf(" %s=%s", formatEnum(retention.Mode, "RETENTION_MODE_"), formatDate(retention.RetainUntilUs))
	}
	if hold := version.Attributes.GetLegalHold(); hold != pb.LegalHold_LEGAL_HOLD_UNSET {
		text += " hold=" + formatEnum(hold, "LEGAL_HOLD_")
	}
	for _, tag := range version.Attributes.GetTags() {
		text += fmt.Sprintf(" tag=%s:%s", tag.Name, tag.Value)
	}
	return text
}

func (s *script) formatOutcome(outcome *pb.Outcome) string {
	switch {
	case outcome.Error != nil:
		return outcome.Error.Code
	case outcome.Version != nil:
		return "ok " + s.formatVersion(outcome.Version)
	case outcome.UploadId != nil:
		if s.names[string(outcome.UploadId)] == "" {
			name := fmt.Sprintf("u%d", len(s.uploadIDs)+1)
			s.names[string(outcome.UploadId)], s.uploadIDs[name] = name, outcome.UploadId
		}
		return "ok upload=" + s.names[string(outcome.UploadId)]
	default:
		return "ok"
	}
}

func (s *script) formatParts(result *pb.QueryResult) string {
	var names []string
	for _, part := range result.Parts {
		names = append(names, fmt.Sprintf("%d:%s", part.Number, s.names[string(part.WriteId)]))
	}
	if result.HasMoreParts {
		names = append(names, "...")
	}
	return fmt.Sprintf("parts=%v", names)
}

func (s *script) runQuery() string {
	maxParts := uint32(s.getInteger("max-parts", 100))
	switch s.directive.Cmd {
	case "get":
		return s.runGet(maxParts)
	case "list":
		return s.runList()
	case "parts":
		request := &pb.GetParts{ContentId: s.uploadIDs[s.getString("upload")], AfterNumber: uint32(s.getInteger("after", 0)), MaxParts: maxParts, RequireUpload: true}
		result := s.store.RunQuery(s.getKey(), &pb.Query{Operation: &pb.Query_GetParts{GetParts: request}})
		return cmp.Or(result.Error.GetCode(), s.formatParts(result))
	case "chunk":
		return formatEnum(getChunkState(s.store, uint64(s.getInteger("volume", testVolumeID)), s.writes[s.getString("write")]), "CHUNK_STATE_")
	default:
		s.store.WriteOutPartLogs()
		count := s.store.CountRecords
		return fmt.Sprintf("live=%d version=%d upload=%d part=%d token=%d etag=%d garbage=%d", count(keys.ColumnLive), count(keys.ColumnVersion),
			count(keys.ColumnUpload), count(keys.ColumnPart), count(keys.ColumnToken), count(keys.ColumnETag), count(keys.ColumnGarbage))
	}
}

func (s *script) runGet(maxParts uint32) string {
	request := &pb.GetObject{Version: s.getVersionID("version"), PartNumber: uint32(s.getInteger("number", 0)), MaxParts: maxParts, Range: &pb.ByteRange{}}
	if s.directive.HasArg("first") {
		request.Range.First = new(s.getInteger("first", 0))
	}
	if s.directive.HasArg("last") {
		request.Range.Last = new(s.getInteger("last", 0))
	}
	result := s.store.RunQuery(s.getKey(), makeGetQuery(request))
	if result.Error != nil {
		return result.Error.Code
	}
	text := s.formatVersion(result.Version)
	if s.directive.HasArg("modified") {
		text += " modified=" + formatDate(result.Version.LastModifiedUs)
	}
	if result.Length != result.Version.Size || result.HasMoreParts {
		text += fmt.Sprintf(" offset=%d length=%d first-part-offset=%d", result.Offset, result.Length, result.FirstPartOffset)
	}
	return text + " " + s.formatParts(result)
}

// runList lists one page of kind=objects|versions|uploads from key, inclusive.
func (s *script) runList() string {
	request := &pb.List{
		Kind:   pb.ListKind(pb.ListKind_value["LIST_KIND_"+strings.ToUpper(s.getString("kind"))]),
		Prefix: []byte(s.getString("prefix")), Delimiter: []byte(s.getString("delimiter")), Limit: uint32(s.getInteger("limit", 100)),
		AfterVersion: s.getVersionID("after-version"), AfterUploadId: s.uploadIDs[s.getString("after-upload")],
	}
	entries, failure := s.store.ListPage(s.getKey(), request)
	var lines []string
	for _, entry := range entries {
		line := string(entry.Key)
		switch {
		case entry.IsCommonPrefix:
			line += " prefix"
		case entry.UploadId != nil:
			line += " " + s.names[string(entry.UploadId)]
		default:
			line += " " + s.formatVersion(&pb.Version{
				Id: &pb.VersionID{Sequence: entry.Sequence, IsNull: entry.IsNull}, IsDeleteMarker: entry.IsDeleteMarker,
				Etag: &pb.ETag{Digest: entry.EtagDigest, PartCount: entry.EtagPartCount},
			})
			if entry.IsLatest && request.Kind == pb.ListKind_LIST_KIND_VERSIONS {
				line += " latest"
			}
		}
		lines = append(lines, line)
	}
	return cmp.Or(failure.GetCode(), strings.Join(lines, "\n"), "empty")
}
