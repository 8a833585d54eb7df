package scale

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	statusPollInterval = 50 * time.Millisecond
	// ticksPerSecond is USER_HZ, the unit of CPU times in /proc.
	ticksPerSecond = 100
)

// RestartResult describes one metadata node.
type RestartResult struct {
	Name          string  `json:"name"`
	ReplicaCount  uint32  `json:"replica_count"`
	LeaderCount   uint32  `json:"leader_count"`
	IdleCores     float64 `json:"idle_cores"`
	ResidentBytes int64   `json:"resident_bytes"`
	// Both times count from the start of the new process. A recovered replica votes and can lead.
	ReadySeconds     float64 `json:"ready_seconds"`
	RecoveredSeconds float64 `json:"recovered_seconds"`
}

// MeasureRestart measures the CPU use of a metadata node for idleDuration, kills it, starts it, and
// waits until all its replicas have recovered. The node must be a child of this process.
func MeasureRestart(ctx context.Context, client *admin.Client, node *devcluster.Node, idleDuration time.Duration) (result RestartResult, err error) {
	before, err := waitUntilRecovered(ctx, client, node.Name, 0)
	if err != nil {
		return result, err
	}
	firstTicks, _, err := readProcessUsage(node.PID)
	if err != nil {
		return result, err
	}
	time.Sleep(idleDuration)
	lastTicks, residentBytes, err := readProcessUsage(node.PID)
	if err != nil {
		return result, err
	}
	result = RestartResult{Name: node.Name, ReplicaCount: before.ReplicaCount, LeaderCount: before.LeaderCount, ResidentBytes: residentBytes,
		IdleCores: float64(lastTicks-firstTicks) / ticksPerSecond / idleDuration.Seconds()}
	node.Kill()
	start := time.Now()
	if err := node.Start(); err != nil {
		return result, err
	}
	if err := node.WaitUntilReady(ctx); err != nil {
		return result, err
	}
	result.ReadySeconds = time.Since(start).Seconds()
	_, err = waitUntilRecovered(ctx, client, node.Name, before.BootId)
	result.RecoveredSeconds = time.Since(start).Seconds()
	return result, err
}

// waitUntilRecovered returns the first report without recovering replicas from another boot than oldBootID.
func waitUntilRecovered(ctx context.Context, client *admin.Client, name string, oldBootID uint64) (*pb.NodeReport, error) {
	for ; ctx.Err() == nil; time.Sleep(statusPollInterval) {
		status, err := admin.GetStatus(ctx, client.Metadata)
		if err != nil {
			continue
		}
		for _, node := range status.Cluster.Nodes {
			if report := node.Report; report.Name == name && report.BootId != oldBootID && report.ReplicaCount > 0 && report.RecoveringCount == 0 {
				return report, nil
			}
		}
	}
	return nil, fmt.Errorf("wait until node %s has recovered: %w", name, context.Cause(ctx))
}

func readProcessUsage(processID int) (cpuTicks, residentBytes int64, err error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	if err != nil {
		return 0, 0, err
	}
	// The field numbers are those of proc_pid_stat(5), where the third follows the command name.
	fields := strings.Fields(string(content[strings.LastIndexByte(string(content), ')')+1:]))
	parseField := func(number int) int64 {
		value, _ := strconv.ParseInt(fields[number-3], 10, 64) // The kernel writes integers.
		return value
	}
	return parseField(14) + parseField(15), parseField(24) * int64(os.Getpagesize()), nil
}
