package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// shutdownTimeout bounds a graceful shutdown.
	shutdownTimeout = time.Minute
	// maxThreadCount keeps the runtimes of dozens of nodes from each scheduling on every core.
	maxThreadCount = 4
)

// nodeThreadCount is computed before a test can raise its own GOMAXPROCS.
var nodeThreadCount = min(runtime.GOMAXPROCS(0), maxThreadCount)

// Node is one rangestore process and its files.
type Node struct {
	Name string
	Role Role
	// FailureDomain takes effect at the next start.
	FailureDomain string
	// HasStalledLog makes the standard error of the next process a full pipe that is never read.
	HasStalledLog bool

	binary, pathPrefix          string
	arguments, environment      []string
	listenAddress, proxyAddress string
	adminAddress, s3Address     string

	mutex          sync.Mutex
	process        *os.Process // nil while the node is stopped
	exited         chan struct{}
	isExitExpected bool
	crashError     error
	peakMemory     int64
}

func (n *Node) getDataDirectory() string { return n.pathPrefix + ".data" }
func (n *Node) getClockFile() string     { return n.pathPrefix + ".clock" }
func (n *Node) getLogFile() string       { return n.pathPrefix + ".log" }

// String returns the node's name.
func (n *Node) String() string { return n.Name }

// Start starts the process, unless it is running.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return nil
	}
	logFile, err := os.OpenFile(n.getLogFile(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.binary, n.arguments...)
	if n.FailureDomain != "" {
		command.Args = append(command.Args, "--failure-domain", n.FailureDomain)
	}
	command.Stdout, command.Stderr = logFile, logFile
	if n.HasStalledLog {
		reader, writer, err := openFullPipe()
		if err != nil {
			return err
		}
		defer reader.Close()
		defer writer.Close()
		// The process keeps the read end open, so that its writes block and do not fail.
		command.Stderr, command.ExtraFiles = writer, []*os.File{reader}
	}
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", nodeThreadCount))
	// The scenarios check the memory against fixed sizes, and must reach the spool's files.
	command.Env = append(command.Env, "RANGESTORE_SPOOL_MEMORY=64MiB")
	command.Env = append(command.Env, n.environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	exited := make(chan struct{})
	n.process, n.exited, n.isExitExpected = command.Process, exited, false
	go func() {
		_ = command.Wait() // ProcessState holds the result
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if !n.isExitExpected {
			n.crashError = fmt.Errorf("%s exited unexpectedly with %v, see %s", n.Name, command.ProcessState, n.getLogFile())
		}
		n.process = nil
		close(exited)
	}()
	return nil
}

func openFullPipe() (reader, writer *os.File, err error) {
	if reader, writer, err = os.Pipe(); err != nil {
		return nil, nil, err
	}
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	if err == nil {
		_, err = writer.Write(make([]byte, capacity))
	}
	if err != nil {
		return nil, nil, errors.Join(err, reader.Close(), writer.Close())
	}
	return reader, writer, nil
}

// ExpectExit permits the running process to exit on its own.
func (n *Node) ExpectExit() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isExitExpected = true
}

func (n *Node) getCrashError() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.crashError
}

// getProcessID returns 0 while the node is stopped.
func (n *Node) getProcessID() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

// sendSignal signals the process, if it runs, and returns a channel that is closed once it has exited.
func (n *Node) sendSignal(signal syscall.Signal) <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		exited := make(chan struct{})
		close(exited)
		return exited
	}
	n.isExitExpected = n.isExitExpected || signal == syscall.SIGKILL || signal == syscall.SIGTERM
	n.peakMemory = max(n.peakMemory, readPeakMemory(n.process.Pid))
	_ = n.process.Signal(signal) // fails only if the process has just exited
	return n.exited
}

// Kill sends SIGKILL to all nodes at once and waits for their exit.
func Kill(nodes ...*Node) {
	var exits []<-chan struct{}
	for _, node := range nodes {
		exits = append(exits, node.sendSignal(syscall.SIGKILL))
	}
	for _, exited := range exits {
		<-exited
	}
}

// Terminate sends SIGTERM and waits for the exit.
func (n *Node) Terminate() error {
	select {
	case <-n.sendSignal(syscall.SIGTERM):
		return nil
	case <-time.After(shutdownTimeout):
		return fmt.Errorf("%s still runs %v after SIGTERM", n.Name, shutdownTimeout)
	}
}

// Pause sends SIGSTOP.
func (n *Node) Pause() { n.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

// SetClockOffset shifts the node's wall clock, also across restarts.
func (n *Node) SetClockOffset(offset time.Duration) error {
	temporaryFile := n.getClockFile() + ".tmp"
	return errors.Join(os.WriteFile(temporaryFile, []byte(offset.String()), 0o644), os.Rename(temporaryFile, n.getClockFile()))
}

// GetPeakMemory returns the highest resident set size, in bytes, of the node's processes that were signaled.
func (n *Node) GetPeakMemory() int64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.peakMemory
}

// readPeakMemory returns 0 for a process that has exited.
func readPeakMemory(processID int) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	_, _ = fmt.Sscan(field, &kibibytes)
	return kibibytes << 10
}
