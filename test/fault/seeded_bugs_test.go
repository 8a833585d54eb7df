//go:build linux

package fault

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/seededbug"
)

var runsSeededBugs = flag.Bool("seeded-bugs", false, "build binaries with known bugs and check that the scenarios detect them")

// seededBug is a text substitution in one source file, and the violation that a scenario must then report.
type seededBug struct {
	name, path, original, replacement string
	scenario                          string
	expected                          checker.Rule
}

func listSeededBugs() []seededBug {
	return []seededBug{{
		name: "no token check", path: "internal/objectstate/token.go",
		original:    "return evaluateToken(token, record, bodyMD5, uptime)",
		replacement: "return evaluateToken(token, nil, bodyMD5, uptime)",
		scenario:    "TestManifest", expected: checker.ChangedOutcome,
	}, {
		// It also skips the wait for the key's pending writes, which need a quorum too.
		name: "read without a quorum", path: "internal/replica/request.go",
		original: "if stamper := s.options.Stamper; stamper == nil || !stamper.TryDeferRead",
		replacement: "if r, err := s.admitRequest(key, 0); err == nil { s.queueRead(confirmedRead{read: read{key, done, s.getTick(), label}, replica: r}) } else " +
			"if stamper := s.options.Stamper; stamper == nil || !stamper.TryDeferRead",
		scenario: "TestManifest", expected: checker.StaleRead,
	}, {
		// An abort that lost against a completion still releases the parts.
		name: "early reclaiming", path: "internal/objectstate/upload.go",
		original:    "upload := t.getUpload(key, uploadID)\n\tif upload == nil {",
		replacement: "upload := t.getUpload(key, uploadID)\n\tif upload == nil { t.addGarbage(key, identifier(uploadID), nil)",
		scenario:    "TestUploads", expected: checker.LostVersion,
	}, {
		name: "queries ignore the part log", path: "internal/objectstate/part_store.go",
		original:    " || r.partLog != nil || r.hasRecord(keys.ColumnUpload, key, contentID[:])",
		replacement: "",
		scenario:    "TestLongUploads", expected: checker.LostVersion,
	}, {
		name: "a recall omits a part", path: "internal/volumefile/recall.go",
		original:    "case err == nil && !found.isDamaged():",
		replacement: "case index == 1:\ncase err == nil && !found.isDamaged():",
		scenario:    "TestDelegatedUploads", expected: checker.LostUpload,
	}, {
		name: "no retention check", path: "internal/objectstate/lock.go",
		original:    "return checkRetentionReleased(details, now, bypassGovernance)",
		replacement: "return nil",
		scenario:    "TestLocks", expected: checker.LockedDeletion,
	}, {
		name: "lock expiry by wall clock alone", path: "internal/objectstate/lock.go",
		original:    " && now.uptime >= details.RetentionEndUptimeUs",
		replacement: "",
		scenario:    "TestLocks", expected: checker.LockedDeletion,
	}, {
		name: "no deletion hold after a recovery", path: "internal/objectstate/recovery.go",
		original:    "!t.state.Recovery.GetHoldsDeletions() ||",
		replacement: "true ||",
		scenario:    "TestRecoveryOfAllRanges", expected: checker.HeldDeletion,
	}, {
		name: "a secondary applies versions on arrival", path: "internal/objectstate/copy.go",
		original: "part.Md5),\n\t})",
		replacement: "part.Md5),\n\t}); h := t.getHead(t.key); t.insertVersion(&h, incomingChange{Change: &pb.Change{Version: &pb.Version{" +
			"Id: &pb.VersionID{Sequence: target.Sequence, Tag: target.Tag}, Size: part.Size, Etag: &pb.ETag{Digest: part.Md5}}}}); t.saveHead(&h)",
		scenario: "TestSecondSite", expected: manifestBeforeImage,
	}}
}

// Each bug must make the short run of its scenario fail with the matching violation.
func TestSeededBugs(t *testing.T) {
	for _, bug := range listSeededBugs() {
		t.Run(bug.name, func(t *testing.T) {
			overlayPath := seededbug.WriteOverlay(t, filepath.Join("../..", bug.path), bug.original, bug.replacement)
			if !*runsSeededBugs {
				t.Skip("the substitution applies; running it requires -seeded-bugs")
			}
			t.Parallel()
			binary, err := buildBinary(t.TempDir(), "-overlay", overlayPath)
			require.NoError(t, err)
			// After a loss, the stored bytes never match the live data. The scenario then continues with the reads that report it.
			output, err := exec.Command(os.Args[0], "-test.run=^"+bug.scenario+"$", "-binary="+binary, "-reclaim-timeout=30s",
				"-output-directory="+t.TempDir(), fmt.Sprintf("-seed=%d", *seed)).CombinedOutput()
			require.Error(t, err, "%s passed with -seed=%d", bug.scenario, *seed)
			_, evidence, isReported := strings.Cut(string(output), string(bug.expected))
			require.True(t, isReported, "%s failed without reporting %q:\n%s", bug.scenario, bug.expected, output)
			evidence, _, _ = strings.Cut(evidence, "\n")
			t.Logf("%s reported %s%s", bug.scenario, bug.expected, evidence)
		})
	}
}
