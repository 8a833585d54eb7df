package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
)

const (
	layoutVersion  = 1
	layoutFileName = "layout.json"
	secretFileName = "secret"

	roleMetadata = "metadata"
	roleStorage  = "storage"
)

// Each node has portsPerNode consecutive ports, in this order.
const (
	s3PortOffset = iota
	internalPortOffset
	adminPortOffset
	portsPerNode = 4
)

// layout is what a directory remembers between runs.
type layout struct {
	Version  int `json:"version"`
	BasePort int `json:"base_port"`
	// Nodes are in port order.
	Nodes     []layoutNode `json:"nodes"`
	AccessKey string       `json:"access_key"`
	SecretKey string       `json:"secret_key"`
	// InvitedEndpoints are those that the other cluster of StartSites has been given.
	InvitedEndpoints []string `json:"invited_endpoints,omitempty"`
}

type layoutNode struct {
	Name string `json:"name"`
	// AdvertisedAddress stays the same when the directory is reopened with another base port.
	AdvertisedAddress string `json:"advertised_address"`
}

func (n layoutNode) getRole() string {
	role, _, _ := strings.Cut(n.Name, "-")
	return role
}

func readLayout(directory string) (*layout, error) {
	path := filepath.Join(directory, layoutFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	stored := new(layout)
	if err := json.Unmarshal(content, stored); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if stored.Version > layoutVersion {
		return nil, fmt.Errorf("%s has format version %d, but this release reads up to version %d", path, stored.Version, layoutVersion)
	}
	return stored, nil
}

// openLayout returns the stored layout, grown to the node counts of options.
func openLayout(options Options) (*layout, error) {
	opened, err := readLayout(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		opened, err = &layout{Version: layoutVersion}, nil
	}
	if err != nil {
		return nil, err
	}
	opened.BasePort = options.BasePort
	opened.addNodes(roleStorage, options.StorageNodeCount)
	opened.addNodes(roleMetadata, options.MetadataNodeCount)
	if lastPort := opened.BasePort + portsPerNode*len(opened.Nodes); opened.BasePort < 1 || lastPort > 1<<16 {
		return nil, fmt.Errorf("--base-port %d leaves no room for %d nodes of %d ports each", opened.BasePort, len(opened.Nodes), portsPerNode)
	}
	return opened, nil
}

func (l *layout) addNodes(role string, count int) {
	for index := range count {
		name := role + "-" + strconv.Itoa(index)
		if slices.ContainsFunc(l.Nodes, func(node layoutNode) bool { return node.Name == name }) {
			continue
		}
		address := l.getAddress(len(l.Nodes), internalPortOffset)
		if _, isTaken := l.getAddressMap()[address]; isTaken {
			address = name + ".invalid:1"
		}
		l.Nodes = append(l.Nodes, layoutNode{Name: name, AdvertisedAddress: address})
	}
}

func (l *layout) getAddress(nodeIndex, portOffset int) string {
	return "127.0.0.1:" + strconv.Itoa(l.BasePort+portsPerNode*nodeIndex+portOffset)
}

func (l *layout) getJoinAddresses() (addresses []string) {
	for _, node := range l.Nodes {
		if node.getRole() == roleMetadata {
			addresses = append(addresses, node.AdvertisedAddress)
		}
	}
	return addresses
}

func (l *layout) getAddressMap() map[string]string {
	addresses := map[string]string{}
	for index, node := range l.Nodes {
		if current := l.getAddress(index, internalPortOffset); current != node.AdvertisedAddress {
			addresses[node.AdvertisedAddress] = current
		}
	}
	return addresses
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(content, '\n'))
}

// writeFile replaces path atomically and durably. Only its owner can read it.
func writeFile(path string, content []byte) error {
	return renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

// lockDirectory creates the directory and excludes other clusters from it until the file is closed.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = lock.Close()
		return nil, fmt.Errorf("lock %s (is another `rangestore dev` using it?): %w", directory, err)
	}
	return lock, nil
}
