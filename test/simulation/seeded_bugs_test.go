package simulation

import (
	"flag"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/seededbug"
)

var runsSeededBugs = flag.Bool("seeded-bugs", false, "build the simulation with known bugs and check that it detects them")

// Each missing sync must make one seed fail with a lost write.
func TestSeededBugs(t *testing.T) {
	for _, bug := range []struct {
		name, path, original, replacement string
		lossRules                         []checker.Rule
	}{
		{"no sync of volume files", "../../internal/volumefile/append.go", "return f.file.Sync()", "return nil", []checker.Rule{checker.LostVersion}},
		// This bug can stop a range before the final reads. Any kind of request may then be the only one that observes the loss.
		{"no sync of the Raft log", "../../internal/replica/log_store.go", "return l.syncs.commitSynced(batch)",
			"return batch.Commit(pebble.NoSync)",
			[]checker.Rule{checker.LostVersion, checker.LostUpload, checker.SkippedEntry, checker.UnexpectedVersion}},
	} {
		t.Run(bug.name, func(t *testing.T) {
			overlayPath := seededbug.WriteOverlay(t, bug.path, bug.original, bug.replacement)
			if !*runsSeededBugs {
				t.Skip("the substitution applies; running it requires -seeded-bugs")
			}
			t.Parallel()
			output, err := exec.Command("go", "test", "-count=1", "-overlay", overlayPath,
				"-run=^TestPromisesHoldUnderFaults$", ".", fmt.Sprintf("-seed=%d", *firstSeed), "-seed-count=1",
				"-progress-timeout=20s", "-output-directory="+t.TempDir()).CombinedOutput()
			require.Error(t, err, "seed %d passed", *firstSeed)
			for _, rule := range bug.lossRules {
				if _, evidence, isReported := strings.Cut(string(output), string(rule)); isReported {
					t.Logf("reported %s%.300s", rule, evidence)
					return
				}
			}
			t.Fatalf("seed %d failed without reporting any of %q:\n%s", *firstSeed, bug.lossRules, output)
		})
	}
}
