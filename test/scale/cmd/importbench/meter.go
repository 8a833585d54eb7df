//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// readCPUSeconds returns the CPU time of each group of processes, and as "commands" that of the children that have exited.
func readCPUSeconds(processes map[string][]int) map[string]float64 {
	var children syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &children) // Its arguments are valid.
	seconds := map[string]float64{"commands": time.Duration(children.Utime.Nano() + children.Stime.Nano()).Seconds()}
	for name, pids := range processes {
		for _, pid := range pids {
			if process, err := procfs.NewProc(pid); err == nil {
				stat, _ := process.Stat()
				seconds[name] += stat.CPUTime()
			}
		}
	}
	return seconds
}

// measureStep prints the rate of a step that handles every version, and its CPU time for each.
func measureStep(name string, processes map[string][]int, run func() error) error {
	before, startedAt := readCPUSeconds(processes), time.Now()
	if err := run(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	seconds, after, count := time.Since(startedAt).Seconds(), readCPUSeconds(processes), float64(*versionCount)
	fmt.Printf("%-6s %.1f s, %.0f versions/s, %.0f MiB/s; CPU µs:", name, seconds, count/seconds, count*float64(*versionSize)/seconds/(1<<20))
	for _, group := range slices.Sorted(maps.Keys(after)) {
		fmt.Printf(" %s %.0f", group, (after[group]-before[group])*1e6/count)
	}
	_, err := fmt.Fprintln(os.Stdout)
	return err
}

func printPeakMemory(processes map[string][]int) {
	peaks := map[string]uint64{}
	for name, pids := range processes {
		for _, pid := range pids {
			if process, err := procfs.NewProc(pid); err == nil {
				status, _ := process.NewStatus()
				peaks[name] = max(peaks[name], status.VmHWM>>20)
			}
		}
	}
	fmt.Printf("highest resident MiB: %v\n", peaks)
}
