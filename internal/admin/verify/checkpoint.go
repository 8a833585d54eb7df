package verify

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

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
	BucketID   uint64 `json:"bucket_id"`
	Prefix     string `json:"prefix"`
	ReportFile string `json:"report_file"`
}

func (v *verifier) loadCheckpoint(bucketID uint64) (isResumed bool, err error) {
	scope := checkpointScope{bucketID, v.Prefix, v.ReportFile}
	content, err := os.ReadFile(v.CheckpointFile)
	if v.CheckpointFile == "" || errors.Is(err, fs.ErrNotExist) {
		v.state = checkpoint{Scope: scope, Result: Result{Failures: []Failure{}}}
		return false, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &v.state)
	}
	if err == nil && v.state.Scope != scope {
		err = errors.New("it belongs to another bucket, prefix or report")
	}
	if err != nil {
		return false, fmt.Errorf("checkpoint %s: %w", v.CheckpointFile, err)
	}
	return true, nil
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
