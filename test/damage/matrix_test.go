package damage

import (
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	seed            = flag.Uint64("seed", 1, "selects the sample of cells, the offsets, and which cells are read before they are scrubbed")
	isComplete      = flag.Bool("complete", false, "run every cell instead of a sample")
	cellPattern     = flag.String("cells", "", "run every cell whose name matches this regular expression")
	progressTimeout = flag.Duration("progress-timeout", 2*time.Minute, "longest wait for a response or for recovery")
	outputDirectory = flag.String("output-directory", os.TempDir(), "parent of the nodes' directories, which a failed run keeps")
)

// timing is the state of a node when its file is damaged.
type timing string

const (
	timingKilled  timing = "killed"
	timingStopped timing = "stopped"
	timingRunning timing = "running"
)

// cell is one damage to one file.
type cell struct {
	class  fileClass
	damage damage
	region region
	timing timing
	// isScrubbedFirst leaves the damage to the scrubber. Otherwise clients' requests reach it first.
	isScrubbedFirst bool
}

func (c cell) String() string {
	fields := []string{c.class.name, c.damage.name}
	if c.damage.hasRegion {
		fields = append(fields, c.region.name)
	}
	return strings.Join(append(fields, string(c.timing), map[bool]string{false: "read", true: "scrub"}[c.isScrubbedFirst]), ":")
}

func newRandom(name string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return rand.New(rand.NewPCG(*seed, hash.Sum64()))
}

// listCells returns every applicable combination, each with isScrubbedFirst unset.
func listCells() (cells []cell) {
	for _, class := range listFileClasses() {
		for _, current := range listDamages() {
			if current.needsContent && len(class.regions) == 0 {
				continue
			}
			regions := class.regions
			if len(regions) == 0 {
				regions = []region{{}}
			} else if !current.hasRegion {
				regions = []region{class.regions[min(2, len(class.regions)-1)]}
			}
			for _, target := range regions {
				for _, nodeTiming := range []timing{timingKilled, timingStopped, timingRunning} {
					// A clean stop waits for the running flush.
					if nodeTiming == timingStopped && class.name == unflushedWALClass || current.keepsContent && nodeTiming != timingRunning {
						continue
					}
					cells = append(cells, cell{class: class, damage: current, region: target, timing: nodeTiming})
				}
			}
		}
	}
	return cells
}

// regressionCells have once lost data or redundancy, and are part of every run.
var regressionCells = []string{
	"manifest:flipped-bit:last-flush:stopped:read",
	"unflushed-wal:deleted:killed:read",
	"wal:flipped-bit:first-record:killed:read",
	"record-table:EIO:first-block:killed:read",
	"record-table:flipped-bit:first-block:running:scrub",
	"record-table:older-copy:running:read",
	"sealed-member:flipped-bit:deletion:killed:read",
	"sealed-member:ENODATA:shard:running:scrub",
	"sealed-member:renamed-damaged-copy:running:scrub",
}

// sampleSize is the number of random cells of each role in a default run.
const sampleSize = 4

func selectCells(t *testing.T) (selected []cell) {
	pattern, random := regexp.MustCompile(*cellPattern), newRandom("sample")
	cells := listCells()
	random.Shuffle(len(cells), func(left, right int) { cells[left], cells[right] = cells[right], cells[left] })
	sampleCounts, regressionCount := map[role]int{}, 0
	for _, current := range cells {
		// Consecutive seeds give each cell both orders.
		isScrubbedFirst := (uint64(len(current.String()))+*seed)%2 == 0
		for _, current.isScrubbedFirst = range []bool{false, true} {
			isRegression, isSeeded := slices.Contains(regressionCells, current.String()), current.isScrubbedFirst == isScrubbedFirst
			if isRegression {
				regressionCount++
			}
			switch {
			case !pattern.MatchString(current.String()):
			case isRegression || isSeeded && *isComplete || !*isComplete && *cellPattern != "":
				selected = append(selected, current)
			case isSeeded && sampleCounts[current.class.role] < sampleSize:
				sampleCounts[current.class.role]++
				selected = append(selected, current)
			}
		}
	}
	require.Equal(t, len(regressionCells), regressionCount, "number of regressionCells that name a cell")
	require.NotEmpty(t, selected, "cells that match %q", *cellPattern)
	return selected
}

// pairCells gives each cluster a metadata cell and a storage cell of the same order, while both kinds remain.
func pairCells(cells []cell) (pairs [][]cell) {
	for _, current := range cells {
		index := slices.IndexFunc(pairs, func(pair []cell) bool {
			return len(pair) == 1 && pair[0].class.role != current.class.role && pair[0].isScrubbedFirst == current.isScrubbedFirst
		})
		if index < 0 {
			pairs = append(pairs, []cell{current})
		} else {
			pairs[index] = append(pairs[index], current)
		}
	}
	return pairs
}

// Damage to one file of one node gives no wrong answer, and the cluster restores its redundancy without an operator.
func TestDamageIsRepairedOrHarmless(t *testing.T) {
	for _, cells := range pairCells(selectCells(t)) {
		t.Run(strings.ReplaceAll(strings.Trim(fmt.Sprint(cells), "[]"), " ", ","), func(t *testing.T) {
			t.Parallel()
			startScenario(t, cells).runScenario()
		})
	}
}
