// Package prototype holds the switches and counters of measurement builds. It must not be released.
//
// $PROTOTYPE_VARIANTS lists variants, each of comma-separated name=integer pairs. All processes of a host change to the next one
// every 500 ms of wall time, and write their counters by variant to $PROTOTYPE_STATISTICS_DIR/PID.json.
package prototype

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	slotDuration = 500 * time.Millisecond
	// Samples count from settlingTime after a change.
	settlingTime = 150 * time.Millisecond
)

var (
	switches, stages sync.Map
	// variantIndex is -1 while no samples count.
	variantIndex atomic.Int64
)

// GetSwitch returns the switch with name, which is 0 unless the variant sets it.
func GetSwitch(name string) *atomic.Int64 {
	value, _ := switches.LoadOrStore(name, new(atomic.Int64))
	return value.(*atomic.Int64)
}

// Stage sums durations.
type Stage [16]struct{ sum, count atomic.Int64 }

// GetStage returns the stage with name.
func GetStage(name string) *Stage {
	stage, _ := stages.LoadOrStore(name, new(Stage))
	return stage.(*Stage)
}

// Record adds weight samples that began at start.
func (s *Stage) Record(start time.Time, weight int) {
	if !start.IsZero() {
		s.Add(time.Since(start), weight)
	}
}

// Add adds weight samples.
func (s *Stage) Add(duration time.Duration, weight int) {
	if index := variantIndex.Load(); index >= 0 {
		s[index].sum.Add(int64(duration) * int64(weight))
		s[index].count.Add(int64(weight))
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func init() {
	directory, variants := os.Getenv("PROTOTYPE_STATISTICS_DIR"), strings.Fields(os.Getenv("PROTOTYPE_VARIANTS"))
	if directory == "" {
		return
	}
	delay, _ := strconv.ParseInt(os.Getenv("PROTOTYPE_DELAY_US"), 10, 64)
	go func() {
		processorCount := runtime.GOMAXPROCS(0)
		for {
			start := time.Now().Truncate(slotDuration)
			index := start.UnixMilli() / slotDuration.Milliseconds() % int64(len(variants))
			values := map[string]int64{"one_way_delay_us": delay}
			for pair := range strings.SplitSeq(variants[index], ",") {
				name, text, _ := strings.Cut(pair, "=")
				values[name], _ = strconv.ParseInt(text, 10, 64)
			}
			for name, value := range switches.Range {
				value.(*atomic.Int64).Store(values[name.(string)])
			}
			if os.Args[1] == "metadata" {
				runtime.GOMAXPROCS(processorCount + int(values["procs"]))
			}
			time.Sleep(time.Until(start.Add(settlingTime)))
			variantIndex.Store(index)
			cpuTime := getCPUTime()
			time.Sleep(time.Until(start.Add(slotDuration)))
			GetStage("cpu_"+os.Args[1]).Add(getCPUTime()-cpuTime, 1)
			variantIndex.Store(-1)
			writeCounters(directory, len(variants))
		}
	}()
	GetSwitch("one_way_delay_us").Store(delay)
}

func writeCounters(directory string, variantCount int) {
	values := map[string]int64{}
	for name, stage := range stages.Range {
		for index := range variantCount {
			prefix := strconv.Itoa(index) + ":" + name.(string)
			values["sum:"+prefix], values["count:"+prefix] = stage.(*Stage)[index].sum.Load(), stage.(*Stage)[index].count.Load()
		}
	}
	content, _ := json.Marshal(values)
	path := filepath.Join(directory, strconv.Itoa(os.Getpid()))
	if os.WriteFile(path, content, 0o600) == nil {
		_ = os.Rename(path, path+".json")
	}
}
