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

// Each missing sync must make the checkers report a lost version after a power loss.
func TestSeededBugs(t *testing.T) {
	const testName = "TestAcknowledgedVersionsSurviveTheLossOfAllUnsyncedData"
	for _, bug := range []struct{ name, path, original, replacement string }{
		{"no sync of volume files", "../../internal/volumefile/append.go", "return f.file.Sync()", "return nil"},
		{"no sync of the Raft log", "../../internal/replica/log_store.go", "return l.syncs.commitSynced(batch)",
			"return batch.Commit(pebble.NoSync)"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			overlayPath := seededbug.WriteOverlay(t, bug.path, bug.original, bug.replacement)
			if !*runsSeededBugs {
				t.Skip("the substitution applies; running it requires -seeded-bugs")
			}
			t.Parallel()
			output, err := exec.Command("go", "test", "-count=1", "-overlay", overlayPath, "-run=^"+testName+"$", ".",
				"-progress-timeout=20s", "-output-directory="+t.TempDir()).CombinedOutput()
			require.Error(t, err, "%s passed", testName)
			_, evidence, isReported := strings.Cut(string(output), string(checker.LostVersion))
			require.True(t, isReported, "%s failed without reporting %q:\n%s", testName, checker.LostVersion, output)
			t.Logf("reported %s%.300s", checker.LostVersion, evidence)
		})
	}
}
