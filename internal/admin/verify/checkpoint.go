package verify

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/google/renameio/v2"
)

// checkpoint is the content of Options.CheckpointFile.
type checkpoint struct {
	Result
	Scope checkpointScope `json:"scope"`
	// KeyMarker and IDMarker name the last recorded version, at whose end the report has ReportSize bytes.
	KeyMarker  string `json:"key_marker"`
	IDMarker   string `json:"id_marker"`
	ReportSize int64  `json:"report_size"`
}

// checkpointScope is what a resumed verification must share with the interrupted one.
type checkpointScope struct {
	BucketID       uint64 `json:"bucket_id"`
	Prefix         string `json:"prefix"`
	ReportFile     string `json:"report_file"`
	Since          string `json:"since,omitempty"`
	Until          string `json:"until,omitempty"`
	IsMetadataOnly bool   `json:"metadata_only,omitempty"`
}

func (v *verifier) loadCheckpoint(bucketID uint64, now time.Time) error {
	scope := checkpointScope{bucketID, v.Prefix, v.ReportFile, formatTime(v.Since), formatTime(v.Until), v.IsMetadataOnly}
	content, err := os.ReadFile(v.CheckpointFile)
	if v.CheckpointFile == "" || errors.Is(err, fs.ErrNotExist) {
		if v.state = (checkpoint{Scope: scope, Result: Result{Failures: []Failure{}}}); v.IsMetadataOnly {
			v.state.Audit.Time = now
		}
		return nil
	}
	if err == nil {
		err = json.Unmarshal(content, &v.state)
	}
	if err == nil && v.state.Scope != scope {
		err = errors.New("it belongs to another bucket, prefix or report, or to other values of --since, --until and --metadata-only")
	}
	if err != nil {
		return fmt.Errorf("checkpoint %s: %w", v.CheckpointFile, err)
	}
	return nil
}

func (v *verifier) saveCheckpoint() (err error) {
	if v.state.ReportSize, err = v.report.syncReport(); err != nil || v.CheckpointFile == "" {
		return err
	}
	content, err := json.Marshal(&v.state)
	if err != nil {
		return err
	}
	return renameio.WriteFile(v.CheckpointFile, content, 0o600)
}

func (v *verifier) removeCheckpoint() error {
	if err := os.Remove(v.CheckpointFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
