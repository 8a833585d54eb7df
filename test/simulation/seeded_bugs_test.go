package simulation

import (
	"flag"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/seededbug"
)

var runsSeededBugs = flag.Bool("seeded-bugs", false, "build the simulation with known bugs and check that it detects them")

// Each missing sync must make the checkers report a lost write: after the loss of all unsynced data, and under the
// random faults of the default seeds.
func TestSeededBugs(t *testing.T) {
	for _, bug := range []struct {
		name, path, original, replacement string
		// lossRules are the accepted reports under random faults.
		lossRules []checker.Rule
	}{{
		"no sync of volume files", "../../internal/volumefile/append.go", "return f.file.Sync()", "return nil",
		[]checker.Rule{checker.LostVersion},
	}, {
		"no sync of the Raft log", "../../internal/replica/log_store.go", "return l.syncs.commitSynced(batch)",
		"return batch.Commit(pebble.NoSync)",
		// This bug can stop a range. Any kind of request may then be the only one that observes the loss.
		[]checker.Rule{checker.LostVersion, checker.LostUpload, checker.SkippedEntry, checker.UnexpectedVersion},
	}} {
		t.Run(bug.name, func(t *testing.T) {
			overlayPath := seededbug.WriteOverlay(t, bug.path, bug.original, bug.replacement)
			if !*runsSeededBugs {
				t.Skip("the substitution applies; running it requires -seeded-bugs")
			}
			t.Parallel()
			requireReport(t, overlayPath, "TestAcknowledgedVersionsSurviveTheLossOfAllUnsyncedData", checker.LostVersion)
			requireReport(t, overlayPath, "TestPromisesHoldUnderFaults", bug.lossRules...)
		})
	}
}

// Without its fence, a holder acknowledges a part of an upload that another gateway has closed.
func TestSeededBugsOfDelegation(t *testing.T) {
	overlayPath := seededbug.WriteOverlay(t, "../../internal/volumefile/commit.go", "m.hasFencedShard(headers)", "false")
	if !*runsSeededBugs {
		t.Skip("the substitution applies; running it requires -seeded-bugs")
	}
	t.Parallel()
	requireReport(t, overlayPath, "TestOtherGatewaysSeeDelegatedParts", checker.NotLinearizable, checker.LostUpload)
}

// requireReport runs a test with an overlay, and requires that it fails with a violation of one of rules.
func requireReport(t *testing.T, overlayPath, testName string, rules ...checker.Rule) {
	output, err := exec.Command("go", "test", "-count=1", "-overlay", overlayPath, "-run=^"+testName+"$", ".",
		"-progress-timeout=20s", "-output-directory="+t.TempDir()).CombinedOutput()
	require.Error(t, err, "%s passed", testName)
	for _, rule := range rules {
		if _, evidence, isReported := strings.Cut(string(output), string(rule)); isReported {
			t.Logf("%s reported %s%.300s", testName, rule, evidence)
			return
		}
	}
	t.Fatalf("%s failed without reporting any of %q:\n%s", testName, rules, output)
}
