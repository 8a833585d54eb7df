package damage

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	pollInterval = 50 * time.Millisecond
	restartDelay = 250 * time.Millisecond
	// commitFloor is short, so that the sweeper checks every chunk during a run.
	commitFloor   = 3 * time.Second
	scrubInterval = time.Second
	metadataCount = 3
)

// process runs one node, and restarts it when it exits, as systemd does.
type process struct {
	nodeConfig
	// snapshots are earlier states of the node's files, oldest first.
	snapshots [][]file
	// signals is nil while the node is stopped. exitCount is valid once stopped is closed.
	signals   chan syscall.Signal
	stopped   chan struct{}
	exitCount int
	isDamaged bool
}

func (p *process) startCommand() (*exec.Cmd, error) {
	encoded, err := json.Marshal(p.nodeConfig)
	if err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(p.getLogPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), configVariable+"="+string(encoded), "GOMAXPROCS=2"), logFile
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	return command, command.Start()
}

// superviseNode returns once it has passed on a signal and the node has exited.
func (p *process) superviseNode() error {
	for ; ; time.Sleep(restartDelay) {
		command, err := p.startCommand()
		if err != nil {
			return err
		}
		exited := make(chan struct{})
		go func() { _ = command.Wait(); _ = os.Remove(p.getBootIDPath()); close(exited) }()
		select {
		case <-exited:
			p.exitCount++
		case stopSignal := <-p.signals:
			_ = command.Process.Signal(stopSignal)
			select {
			case <-exited:
				return nil
			case <-time.After(*progressTimeout):
				_ = command.Process.Kill()
				<-exited
				return fmt.Errorf("%s did not exit within %v of signal %d", p.Name, *progressTimeout, stopSignal)
			}
		}
	}
}

// cluster has three metadata nodes. Only the test's goroutine uses it.
type cluster struct {
	*testing.T
	logger                      *slog.Logger
	metadataNodes, storageNodes []*process
	admin                       *admin.Client
	rootKey                     *pb.AccessKey
}

func startCluster(t *testing.T, directory string, storageCount int, logger *slog.Logger) *cluster {
	c := &cluster{T: t, logger: logger}
	port, releasePorts, err := devtest.ReservePorts()
	require.NoError(t, err)
	t.Cleanup(releasePorts)
	t.Cleanup(c.stopCluster)
	allocateAddress := func() string { port++; return "127.0.0.1:" + strconv.Itoa(port) }
	var joinAddresses []string
	for index := range metadataCount {
		c.metadataNodes = append(c.metadataNodes, c.createNode(directory, roleMetadata, index, 1))
	}
	for index := range storageCount {
		// The second disk takes the members of a failed one.
		c.storageNodes = append(c.storageNodes, c.createNode(directory, roleStorage, index, 2))
	}
	for _, p := range c.listNodes() {
		if p.Address, p.S3Address = allocateAddress(), allocateAddress(); p.Role == roleMetadata {
			joinAddresses = append(joinAddresses, p.Address)
		}
	}
	for _, p := range c.listNodes() {
		p.JoinAddresses = joinAddresses
	}
	c.startNodes(c.listNodes()...)
	c.admin, err = admin.NewClient([]byte(clusterSecret), joinAddresses, nil)
	require.NoError(t, err)
	t.Cleanup(c.admin.Close)
	c.waitUntil("all nodes have opened their directories", func() error {
		for _, p := range c.listNodes() {
			if _, err := os.Stat(p.getBootIDPath()); err != nil {
				return err
			}
		}
		return nil
	})
	return c
}

func (c *cluster) createNode(parent string, nodeRole role, index, diskCount int) *process {
	name := fmt.Sprintf("%s-%d", nodeRole, index)
	p := &process{nodeConfig: nodeConfig{Name: name, Role: nodeRole, StateDirectory: filepath.Join(parent, name)}}
	for diskIndex := range diskCount {
		p.DataDirectories = append(p.DataDirectories, filepath.Join(p.StateDirectory, fmt.Sprintf("disk-%d", diskIndex)))
	}
	require.NoError(c, os.Mkdir(p.StateDirectory, 0o700))
	return p
}

func (c *cluster) initializeCluster() {
	settings := systemstate.GetDefaultSettings()
	settings.MinPartSize, settings.ReclaimDelayUs, settings.CommitFloorUs = 1<<10, 0, commitFloor.Microseconds()
	c.waitUntil("the cluster is initialized", func() (err error) {
		_, c.rootKey, err = c.admin.InitializeCluster(c.Context(), settings)
		return err
	})
	c.waitUntilHealthy()
}

func (c *cluster) listNodes() []*process { return slices.Concat(c.metadataNodes, c.storageNodes) }

func (c *cluster) startNodes(nodes ...*process) {
	for _, p := range nodes {
		c.logger.Info("start node", "name", p.Name)
		p.signals, p.stopped = make(chan syscall.Signal, 1), make(chan struct{})
		go func() { assert.NoError(c, p.superviseNode()); close(p.stopped) }()
	}
}

func (c *cluster) stopNodes(stopSignal syscall.Signal, nodes ...*process) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool { return p.signals == nil })
	for _, p := range nodes {
		c.logger.Info("stop node", "name", p.Name, "signal", stopSignal)
		p.signals <- stopSignal
	}
	for _, p := range nodes {
		<-p.stopped
		p.signals = nil
	}
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|.*panicked).*`)

// stopCluster also checks that no node has crashed, and that only damaged ones have exited.
func (c *cluster) stopCluster() {
	c.stopNodes(syscall.SIGKILL, c.listNodes()...)
	for _, p := range c.listNodes() {
		content, err := os.ReadFile(p.getLogPath())
		assert.NoError(c, err)
		assert.Empty(c, crashPattern.FindString(string(content)), "log of %s", p.Name)
		assert.True(c, p.isDamaged || p.exitCount == 0, "%s has no damage, and exited %d times", p.Name, p.exitCount)
	}
}

// waitUntil fails the test unless check returns nil within the progress timeout.
func (c *cluster) waitUntil(description string, check func() error) {
	c.Helper()
	for deadline := time.Now().Add(*progressTimeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			c.logger.Info(description)
			return
		}
		if time.Now().After(deadline) {
			c.Fatalf("timeout after %v: %s: %v", *progressTimeout, description, err)
		}
	}
}

// waitForStatus waits until check accepts a status in which every running node has reported from its current boot, after this call began.
func (c *cluster) waitForStatus(description string, check func(*admin.Status) error) (status *admin.Status) {
	c.Helper()
	start := time.Now()
	c.waitUntil(description, func() (err error) {
		ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
		defer cancel()
		maxSilence := time.Since(start)
		if status, err = admin.GetStatus(ctx, c.admin.Metadata); err != nil {
			return err
		}
		for _, p := range c.listNodes() {
			bootID, _ := os.ReadFile(p.getBootIDPath())
			node := findNode(status, p)
			isCurrent := strconv.FormatUint(node.GetReport().GetBootId(), 10) == string(bootID) && node.SilenceUs <= maxSilence.Microseconds()
			if p.signals != nil && !isCurrent {
				return fmt.Errorf("the controller has no current report from %s", p.Name)
			}
		}
		return check(status)
	})
	return status
}

func findNode(status *admin.Status, p *process) *pb.NodeStatus {
	for _, node := range status.Cluster.Nodes {
		if node.Report.Name == p.Name {
			return node
		}
	}
	return nil
}

func (c *cluster) waitUntilHealthy() *admin.Status {
	c.Helper()
	return c.waitForStatus("the cluster is healthy", func(status *admin.Status) error {
		if !status.Healthy {
			return fmt.Errorf("failing checks: %+v", status.Checks)
		}
		return nil
	})
}

// moveLeadership drains all metadata nodes but leader, and waits until it leads every range.
func (c *cluster) moveLeadership(leader *process) {
	c.Helper()
	c.setNodeState(leader, pb.NodeState_NODE_STATE_ACTIVE)
	for _, p := range c.metadataNodes {
		if p != leader {
			c.setNodeState(p, pb.NodeState_NODE_STATE_DRAINING)
		}
	}
	c.waitForStatus(leader.Name+" leads every range", func(status *admin.Status) error {
		if count := findNode(status, leader).Report.LeaderCount; uint64(count) != status.RangeCount {
			return fmt.Errorf("it leads %d of %d; failing checks: %+v", count, status.RangeCount, status.Checks)
		}
		return nil
	})
}

func (c *cluster) setNodeState(p *process, state pb.NodeState) {
	c.Helper()
	c.waitUntil(fmt.Sprintf("%s has state %v", p.Name, state), func() error { return c.admin.SetNodeState(c.Context(), p.Name, state) })
}
