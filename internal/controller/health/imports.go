package health

import (
	"cmp"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The codes of the checks of imports.
const (
	CodeImportBlocked = "import_blocked"
	CodeImportSkipped = "import_skipped"
)

// checkImports returns the imports that have not ended.
func (l *checkList) checkImports(imports []*pb.ImportStatus) (active []*pb.ImportStatus) {
	for _, status := range imports {
		if reason := cmp.Or(status.ContactError, status.BlockingReason); reason != "" {
			l.addFinding(CodeImportBlocked, 1, "bucket %q: %s", status.Bucket, reason)
		}
		if count := status.Progress.GetSkippedCount(); count > status.Import.AcceptedSkipCount && status.Import.Phase != pb.ImportPhase_IMPORT_PHASE_CANCELED {
			l.addFinding(CodeImportSkipped, 1, "bucket %q: %d versions", status.Bucket, count)
		}
		if object.HasActiveImport(&pb.Link{Import: status.Import}) {
			active = append(active, status)
		}
	}
	return active
}
