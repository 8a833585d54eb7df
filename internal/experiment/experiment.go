// Package experiment switches settings once a second in a measurement build.
package experiment

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	current  atomic.Pointer[map[string]int]
	counters sync.Map
)

// Get returns a setting of the current variant.
func Get(name string, fallback int) int {
	if values := current.Load(); values != nil {
		if value, ok := (*values)[name]; ok {
			return value
		}
	}
	return fallback
}

// Sum is a count and a total.
type Sum struct{ count, total atomic.Int64 }

// NewSum registers a Sum.
func NewSum(name string) *Sum { s := &Sum{}; counters.Store(name, s); return s }

// Add adds a sample.
func (s *Sum) Add(value time.Duration) { s.count.Add(1); s.total.Add(int64(value)) }

func take() map[string][2]int64 {
	result := map[string][2]int64{}
	counters.Range(func(k, v any) bool {
		if count := v.(*Sum).count.Swap(0); count > 0 {
			result[k.(string)] = [2]int64{count, v.(*Sum).total.Swap(0)}
		}
		return true
	})
	return result
}

func init() {
	path := os.Getenv("EXPERIMENT_LOG")
	if path == "" {
		return
	}
	file, _ := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	variants := strings.Split(os.Getenv("VARIANTS"), ",")
	turn, _ := strconv.Atoi(os.Getenv("TURN"))
	turn = max(turn, 1)
	procs := runtime.GOMAXPROCS(0)
	go func() {
		for {
			start := time.Now().Add(100 * time.Millisecond).Truncate(time.Duration(turn) * time.Second)
			index := int(start.Unix()) / turn
			variant := variants[rand.New(rand.NewPCG(uint64(index/len(variants)), 1)).Perm(len(variants))[index%len(variants)]]
			values := map[string]int{}
			for _, pair := range strings.Split(os.Getenv("FIXED")+"+"+variant, "+") {
				name, text, _ := strings.Cut(pair, "=")
				values[name], _ = strconv.Atoi(text)
			}
			current.Store(&values)
			if strings.Contains(os.Getenv("VARIANTS"), "procs") && os.Args[1] == "storage" {
				runtime.GOMAXPROCS(Get("procs", procs))
			}
			time.Sleep(time.Until(start.Add(time.Duration(turn) * 250 * time.Millisecond)))
			take()
			from := time.Now()
			time.Sleep(time.Until(start.Add(time.Duration(turn) * time.Second)))
			_ = json.NewEncoder(file).Encode(map[string]any{"time": start.Unix(), "variant": variant, "seconds": time.Since(from).Seconds(), "sums": take()})
		}
	}()
}
