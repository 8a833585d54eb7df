package devcluster

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const stopTimeout = 5 * time.Second

// Node is one process of a cluster.
type Node struct {
	Name          string `json:"name"`
	Role          string `json:"role"`
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
	// StateDirectory is empty except for a storage node.
	StateDirectory string   `json:"state_dir,omitempty"`
	Arguments      []string `json:"argv"`
	AdminURL       string   `json:"admin_url"`
	LogFile        string   `json:"log_file"`

	// environment is added to that of this process.
	environment []string
	command     *exec.Cmd
	exited      chan struct{}
}

// Start runs the node's arguments as a child process, which is killed if this process dies.
func (n *Node) Start() error {
	logFile, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Arguments[0], n.Arguments[1:]...)
	command.Stdout, command.Stderr, command.Env = logFile, logFile, append(os.Environ(), n.environment...)
	// In its own process group, a node does not receive the terminal's interrupt.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	exited := make(chan struct{})
	n.PID, n.command, n.exited = command.Process.Pid, command, exited
	go func() {
		_ = command.Wait()
		close(exited)
	}()
	return nil
}

// SendSignal signals the node's process, unless it has exited.
func (n *Node) SendSignal(signal syscall.Signal) { _ = n.command.Process.Signal(signal) }

// WaitForExit returns once the node's process has exited.
func (n *Node) WaitForExit() { <-n.exited }

// Kill sends SIGKILL and waits for the process to exit.
func (n *Node) Kill() {
	n.SendSignal(syscall.SIGKILL)
	n.WaitForExit()
}

// DescribeProcess returns the PID of the node's latest process, and its exit status or that it has not exited.
func (n *Node) DescribeProcess() string {
	select {
	case <-n.exited:
		return fmt.Sprintf("PID %d, %v", n.PID, n.command.ProcessState)
	default:
		return fmt.Sprintf("PID %d, not exited", n.PID)
	}
}

func (n *Node) readLogTail() []byte {
	content, _ := os.ReadFile(n.LogFile)
	content = bytes.TrimSpace(content)
	return content[bytes.LastIndexByte(content, '\n')+1:]
}

func stopNodes(nodes []*Node) {
	for _, node := range nodes {
		node.SendSignal(syscall.SIGTERM)
		node.SendSignal(syscall.SIGCONT)
		defer time.AfterFunc(stopTimeout, node.Kill).Stop()
	}
	for _, node := range nodes {
		node.WaitForExit()
	}
}

// checkPorts fails if a port of a node is in use.
func checkPorts(nodes *layout) error {
	for index, node := range nodes.Nodes {
		for offset := range adminPortOffset + 1 {
			listener, err := net.Listen("tcp", nodes.getAddress(index, offset))
			if err != nil {
				return fmt.Errorf("node %s: %w (choose another --base-port)", node.Name, err)
			}
			listener.Close()
		}
	}
	return nil
}
