package verify

import (
	"bufio"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// csvHeader has a byte-order mark, without which spreadsheets misread UTF-8.
const csvHeader = "\ufeffkey,version_id,result,size,last_modified,etag,checksum_algorithm,checksum,retention_mode,retain_until,legal_hold,encryption,error"

// auditColumns follow those of csvHeader with Options.IsMetadataOnly.
const auditColumns = ",is_latest,committed_at"

// ReportEntry describes one version in the report of CheckBucket.
type ReportEntry struct {
	Key       string `json:"key"`
	VersionID string `json:"version_id"`
	// Result is intact, failed, or deleted during the verification. With Options.IsMetadataOnly it is unread or delete_marker.
	Result            string `json:"result"`
	Size              int64  `json:"size"`
	LastModified      string `json:"last_modified"`
	ETag              string `json:"etag"`
	ChecksumAlgorithm string `json:"checksum_algorithm"`
	Checksum          string `json:"checksum"`
	RetentionMode     string `json:"retention_mode"`
	RetainUntil       string `json:"retain_until"`
	HasLegalHold      bool   `json:"legal_hold"`
	// Encryption is SSE-S3, SSE-C or none; it is empty for a deleted version, and for an unread one without SSE-C.
	Encryption string `json:"encryption"`
	Error      string `json:"error"`
	// These two are set only with Options.IsMetadataOnly.
	IsLatest    *bool  `json:"is_latest,omitempty"`
	CommittedAt string `json:"committed_at,omitempty"`
}

const encryptionNone, encryptionClusterKey, encryptionCustomerKey = "none", "SSE-S3", "SSE-C"

func (c *versionCheck) describeEncryption() string {
	switch {
	case c.version == nil:
		return ""
	case c.hasPlainBytes:
		return encryptionNone
	case len(c.version.Attributes.GetCustomerKeyVerifier()) > 0:
		return encryptionCustomerKey
	case c.entry.Version != nil: // Only the part records show plain bytes.
		return ""
	default:
		return encryptionClusterKey
	}
}

// formatTime returns "" for the zero time.
func formatTime(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return value.UTC().Format(time.RFC3339Nano)
}

func makeReportEntry(check *versionCheck) ReportEntry {
	entry, version := ReportEntry{Key: string(check.entry.Key), VersionID: check.versionID, Result: "deleted"}, check.version
	if entry.Encryption = check.describeEncryption(); version != nil {
		entry.Result, entry.Size, entry.LastModified = "intact", version.Size, formatTime(time.UnixMicro(version.LastModifiedUs))
		entry.HasLegalHold = version.Attributes.GetLegalHold() == pb.LegalHold_LEGAL_HOLD_ON
	}
	if etag := version.GetEtag(); etag != nil {
		entry.ETag = string(object.AppendETag(nil, etag.Digest, etag.PartCount))
	}
	if check.entry.Version != nil {
		entry.Result, entry.IsLatest, entry.CommittedAt = "unread", &check.entry.IsLatest, formatTime(time.UnixMicro(check.entry.CommitTimeUs))
	}
	if check.entry.IsDeleteMarker {
		entry.Result = "delete_marker"
	}
	if checksum := version.GetChecksum(); len(checksum.GetValue()) > 0 && entry.Encryption != encryptionCustomerKey {
		entry.ChecksumAlgorithm = strings.TrimPrefix(checksum.Algorithm.String(), "CHECKSUM_ALGORITHM_")
		if entry.Checksum = base64.StdEncoding.EncodeToString(checksum.Value); checksum.IsComposite {
			entry.Checksum += fmt.Sprint("-", version.PartCount)
		}
	}
	if retention := version.GetAttributes().GetRetention(); retention != nil {
		entry.RetentionMode = strings.TrimPrefix(retention.Mode.String(), "RETENTION_MODE_")
		entry.RetainUntil = formatTime(time.UnixMicro(retention.RetainUntilUs))
	}
	if check.failure != "" {
		entry.Result, entry.Error = "failed", check.failure
	}
	return entry
}

// markAsText keeps a spreadsheet from reading text as a formula, a number or a date.
func markAsText(text string) string {
	if text == "" {
		return ""
	}
	return "'" + text
}

// reportFile is a report file. A nil report discards its entries.
type reportFile struct {
	file   *os.File
	buffer *bufio.Writer
	// table is nil for JSON.
	table *csv.Writer
}

// openReport continues after the first keptSize bytes. It returns nil for an empty path.
func openReport(path string, keptSize int64, isMetadataOnly bool) (*reportFile, error) {
	if path == "" {
		return nil, nil
	}
	extension := strings.ToLower(filepath.Ext(path))
	if extension != ".csv" && extension != ".json" {
		return nil, fmt.Errorf("the report is named %q, expected the extension .csv or .json", path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && size < keptSize {
		err = fmt.Errorf("report %s has %d bytes, but the checkpoint covers %d; delete the checkpoint to start again", path, size, keptSize)
	}
	if err == nil {
		err = file.Truncate(keptSize)
	}
	report, header := &reportFile{file: file, buffer: bufio.NewWriter(file)}, "["
	if err != nil {
		report.closeFile()
		return nil, err
	}
	if extension == ".csv" {
		if report.table, header = csv.NewWriter(report.buffer), csvHeader+"\n"; isMetadataOnly {
			header = csvHeader + auditColumns + "\n"
		}
	}
	if keptSize == 0 {
		// The buffer keeps an error for its next call.
		_, _ = report.buffer.WriteString(header)
	}
	return report, nil
}

func (r *reportFile) addEntry(check *versionCheck, isFirst bool) error {
	if r == nil {
		return nil
	}
	entry := makeReportEntry(check)
	if r.table != nil {
		row := []string{markAsText(entry.Key), markAsText(entry.VersionID), entry.Result, strconv.FormatInt(entry.Size, 10),
			entry.LastModified, markAsText(entry.ETag), entry.ChecksumAlgorithm, markAsText(entry.Checksum), entry.RetentionMode,
			entry.RetainUntil, strconv.FormatBool(entry.HasLegalHold), entry.Encryption, markAsText(entry.Error)}
		if entry.IsLatest != nil {
			row = append(row, strconv.FormatBool(*entry.IsLatest), entry.CommittedAt)
		}
		return r.table.Write(row)
	}
	if !isFirst {
		_ = r.buffer.WriteByte(',')
	}
	return json.NewEncoder(r.buffer).Encode(entry)
}

// syncReport makes the entries durable, and returns the size of the file.
func (r *reportFile) syncReport() (size int64, err error) {
	if r == nil {
		return 0, nil
	}
	if r.table != nil {
		r.table.Flush()
	}
	if err := r.buffer.Flush(); err != nil {
		return 0, err
	}
	if err := r.file.Sync(); err != nil {
		return 0, err
	}
	return r.file.Seek(0, io.SeekEnd)
}

func (r *reportFile) finishReport() error {
	if r != nil && r.table == nil {
		_, _ = r.buffer.WriteString("]\n")
	}
	_, err := r.syncReport()
	return err
}

func (r *reportFile) closeFile() {
	if r != nil {
		_ = r.file.Close()
	}
}
