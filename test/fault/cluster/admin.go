package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const (
	commandTimeout = time.Minute
	// ProgressTimeout bounds each wait for the cluster to recover. It detects a stall and is no performance target.
	ProgressTimeout = 3 * time.Minute
	firstLogTime    = 5 * time.Second
	pollInterval    = 200 * time.Millisecond
)

// Status is the output of rangestore status.
type Status struct {
	Healthy    bool   `json:"healthy"`
	RangeCount int    `json:"range_count"`
	Controller string `json:"controller"`
	Nodes      []struct {
		Name        string `json:"name"`
		State       string `json:"state"`
		Live        bool   `json:"live"`
		StoredBytes int64  `json:"stored_bytes"`
	} `json:"nodes"`
	Volumes struct {
		ReencodingCount int   `json:"reencoding_count"`
		ReencodedBytes  int64 `json:"reencoded_bytes"`
	} `json:"volumes"`
	Conversion *struct {
		RemainingVolumeCount int `json:"remaining_volume_count"`
	} `json:"conversion"`
	Forecast struct {
		DataCount   int   `json:"data_count"`
		ParityCount int   `json:"parity_count"`
		UsableBytes int64 `json:"usable_bytes"`
	} `json:"forecast"`
	Checks json.RawMessage `json:"checks"`
}

func (s *Status) isLive(node *Node) bool {
	for _, status := range s.Nodes {
		if status.Name == node.Name && status.Live {
			return true
		}
	}
	return false
}

// GetStoredBytes returns the stored bytes that the status reports for node.
func (s *Status) GetStoredBytes(node *Node) (total int64) {
	for _, status := range s.Nodes {
		if status.Name == node.Name && status.Live {
			total += status.StoredBytes
		}
	}
	return total
}

// RunCommand runs a rangestore admin command on the cluster until it exits or ctx ends, and returns its standard output.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return c.runCommandWithTimeout(ctx, commandTimeout, arguments...)
}

func (c *Cluster) runCommandWithTimeout(ctx context.Context, timeout time.Duration, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	command := exec.CommandContext(ctx, c.options.Binary, slices.Concat(arguments, c.joinFlags)...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("rangestore %v: %w: %s", arguments, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return output, err
}

// queryJSON runs a command until it prints JSON. The exit status is ignored, since it may only report bad health.
func (c *Cluster) queryJSON(result any, arguments ...string) error {
	return c.WaitUntil(func() error {
		output, err := c.RunCommand(context.Background(), append(arguments, "--json")...)
		if parseError := json.Unmarshal(output, result); parseError == nil || err == nil {
			return parseError
		}
		return err
	})
}

// WaitUntil calls check until it returns nil. It fails after ProgressTimeout, or when a process has crashed.
func (c *Cluster) WaitUntil(check func() error) error {
	return c.WaitWithTimeout(ProgressTimeout, check)
}

// WaitWithTimeout is WaitUntil with another timeout.
func (c *Cluster) WaitWithTimeout(timeout time.Duration, check func() error) error {
	logTime := firstLogTime
	for start := time.Now(); ; time.Sleep(pollInterval) {
		if err := c.CheckProcesses(); err != nil {
			return err
		}
		err := check()
		if err == nil {
			return nil
		}
		if time.Since(start) > timeout {
			return fmt.Errorf("timeout after %v: %w", timeout, err)
		}
		if time.Since(start) > logTime {
			c.options.Logf("waiting for over %v: %v", logTime, err)
			logTime *= 3
		}
	}
}

// GetStatus returns the cluster's status.
func (c *Cluster) GetStatus() (*Status, error) {
	status := &Status{}
	return status, c.queryJSON(status, "status")
}

// WaitUntilHealthy waits until the status reports full redundancy and every
// metadata and storage node as live. All nodes must be ready first, so that
// the status cannot predate a restart.
func (c *Cluster) WaitUntilHealthy() error {
	return c.WaitUntil(func() error {
		for _, node := range c.nodes {
			if err := node.checkReadiness(); err != nil {
				return err
			}
		}
		status, err := c.GetStatus()
		if err == nil && (!status.Healthy || slices.ContainsFunc(c.ListNodes(Metadata, Storage), func(node *Node) bool { return !status.isLive(node) })) {
			err = fmt.Errorf("cluster is not healthy: %s", strings.Join(strings.Fields(string(status.Checks)), " "))
		}
		return err
	})
}

// WaitUntilDead waits until the controller reports stopped nodes as dead and, if
// expectsDegraded is set, the cluster as not healthy.
func (c *Cluster) WaitUntilDead(expectsDegraded bool, nodes ...*Node) error {
	return c.WaitUntil(func() error {
		status, err := c.GetStatus()
		if err == nil && (expectsDegraded && status.Healthy || slices.ContainsFunc(nodes, status.isLive) || !bytes.Contains(status.Checks, []byte(`"nodes_dead"`))) {
			err = fmt.Errorf("status has healthy=%t and nodes %+v while %v are stopped", status.Healthy, status.Nodes, nodes)
		}
		return err
	})
}

// IsReady reports whether the node's readiness probe passes.
func (n *Node) IsReady() bool { return n.checkReadiness() == nil }

func (n *Node) checkReadiness() error { return n.checkProbe("ready") }

func (n *Node) checkProbe(probe string) error {
	client := http.Client{Timeout: commandTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + n.adminAddress + "/health/" + probe)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("probe %s of %s returned status %d", probe, n.Name, response.StatusCode)
	}
	return nil
}

// ReadMetric returns the value of a metric without labels.
func (n *Node) ReadMetric(name string) (value float64, err error) {
	client := http.Client{Timeout: commandTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + n.adminAddress + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	_, line, _ := strings.Cut(string(page), "\n"+name+" ")
	if _, scanErr := fmt.Sscan(line, &value); err != nil || scanErr != nil {
		return 0, fmt.Errorf("read metric %s of %s: %w", name, n.Name, errors.Join(err, scanErr))
	}
	return value, nil
}

// FindLeader returns the node that leads the range of a key.
func (c *Cluster) FindLeader(bucket, key string) (leader *Node, err error) {
	err = c.WaitUntil(func() error {
		var ranges []struct {
			Leader string `json:"leader"`
		}
		if err := c.queryJSON(&ranges, "range", "list", "--bucket", bucket, "--key", key); err != nil {
			return err
		}
		for _, node := range c.nodes {
			if len(ranges) == 1 && ranges[0].Leader == node.Name {
				leader = node
				return nil
			}
		}
		return fmt.Errorf("bucket %q, key %q: expected one range with a leader, got %+v", bucket, key, ranges)
	})
	return leader, err
}

// SplitRange splits the range of a key at that key.
func (c *Cluster) SplitRange(bucket, key string) error {
	return c.WaitUntil(func() error {
		_, err := c.RunCommand(context.Background(), "range", "split", "--bucket", bucket, "--key", key)
		return err
	})
}

// CreateKey creates an access key without grants.
func (c *Cluster) CreateKey(name string) (credentials Credentials, err error) {
	err = c.queryJSON(&credentials, "key", "create", name)
	return credentials, err
}
