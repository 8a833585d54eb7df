package scale

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/bench"
)

const progressInterval = 5 * time.Second

// WriteResult describes the commands that one process has written.
type WriteResult struct {
	CommandCount      int64   `json:"command_count"`
	DurationSeconds   float64 `json:"duration_seconds"`
	CommandsPerSecond float64 `json:"commands_per_second"`
	// RateByInterval is the commands per second in each interval of 5 seconds.
	RateByInterval []int64 `json:"rate_by_interval"`
	// RetryCount counts the commands that were sent again after a redirect, an overload or a failure.
	RetryCount int64 `json:"retry_count"`
	// LongestPause is the longest time in which no batch made progress.
	LongestPause float64 `json:"longest_pause_ms"`
	// Batch includes retries, so its maximum is the longest stall of any key.
	Batch bench.Latency `json:"batch"`
}

type writeMeter struct {
	retryCount   atomic.Int64
	batchLatency bench.Histogram

	mutex          sync.Mutex
	commandCount   int64
	acknowledgedAt time.Time
	longestPause   time.Duration
}

func (m *writeMeter) recordCommands(count int) {
	if count == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.commandCount > 0 {
		m.longestPause = max(m.longestPause, now.Sub(m.acknowledgedAt))
	}
	m.commandCount, m.acknowledgedAt = m.commandCount+int64(count), now
}

func (m *writeMeter) getResult(start time.Time, rates []int64) WriteResult {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	seconds := time.Since(start).Seconds()
	return WriteResult{CommandCount: m.commandCount, DurationSeconds: seconds, CommandsPerSecond: float64(m.commandCount) / seconds, RateByInterval: rates,
		RetryCount: m.retryCount.Load(), LongestPause: float64(m.longestPause.Microseconds()) / 1000, Batch: m.batchLatency.SummarizeSamples()}
}

// measureWrites prints the rate to progress until wait returns.
func (m *writeMeter) measureWrites(progress io.Writer, wait func() error) (WriteResult, error) {
	start, finished := time.Now(), make(chan error, 1)
	go func() { finished <- wait() }()
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	var rates []int64
	for previous := (WriteResult{}); ; {
		select {
		case err := <-finished:
			return m.getResult(start, rates), err
		case <-ticker.C:
			current := m.getResult(start, nil)
			rate := int64(float64(current.CommandCount-previous.CommandCount) / (current.DurationSeconds - previous.DurationSeconds))
			rates = append(rates, rate)
			fmt.Fprintf(progress, "%5.0f s  %11d commands  %8d/s  retries %d  longest pause %.0f ms  slowest batch %.0f ms\n",
				current.DurationSeconds, current.CommandCount, rate, current.RetryCount, current.LongestPause, current.Batch.Max)
			previous = current
		}
	}
}
