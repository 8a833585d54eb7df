package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// discoveryTimeout bounds the wait for the first heartbeat of a storage node.
	discoveryTimeout = 10 * time.Second
	// startupTimeout, counted from the call of RecoverRanges, bounds the wait for nodes that are opening their disks.
	startupTimeout = time.Minute
)

var errNoMetadataNode = errors.New("no metadata node of this release answers. Check --join and --secret-file, and start " +
	"the metadata nodes, with empty directories if their disks are lost")

// foundNode is one node's answer to describeNode. After an error, the description has what other nodes know of it.
type foundNode struct {
	*pb.NodeDescription
	err error
}

// nodeSet is in address order.
type nodeSet []foundNode

func (s nodeSet) selectNodes(role pb.NodeRole, hasAnswered bool) nodeSet {
	return slices.DeleteFunc(slices.Clone(s), func(node foundNode) bool { return node.Role != role || (node.err == nil) != hasAnswered })
}

func (s nodeSet) listAddresses() (addresses []string) {
	for _, node := range s {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// listStorageAddresses includes the nodes that do not answer.
func (s nodeSet) listStorageAddresses() []string {
	return slices.DeleteFunc(slices.Clone(s), func(node foundNode) bool { return node.Role != pb.NodeRole_NODE_ROLE_STORAGE }).listAddresses()
}

func (s nodeSet) String() string {
	names := s.listAddresses()
	for index, node := range s {
		if node.Name != "" {
			names[index] = node.Name + " at " + node.Address
		}
	}
	return strings.Join(names, ", ")
}

// findNodes asks seedAddresses, which may be of either tier, and then every node that an answer names.
func (r *coordinator) findNodes(ctx context.Context, seedAddresses []string) nodeSet {
	found, isAsked := map[string]foundNode{}, map[string]bool{}
	var pending []*pb.NodeDescription
	addNode := func(role pb.NodeRole, name, address string) {
		if known, isFound := found[address]; isFound && known.err != nil && name != "" {
			known.Role, known.Name = role, name
		} else if !isFound && !isAsked[address] {
			isAsked[address], pending = true, append(pending, &pb.NodeDescription{Role: role, Name: name, Address: address})
		}
	}
	for _, address := range seedAddresses {
		addNode(pb.NodeRole_NODE_ROLE_METADATA, "", address)
	}
	for len(pending) > 0 {
		answers := admin.CallConcurrently(ctx, pending, func(ctx context.Context, hint *pb.NodeDescription) foundNode {
			description, err := describeNode.Call(ctx, r.Transport, hint.Address, &pb.Empty{})
			return foundNode{cmp.Or(description, hint), err}
		})
		pending = nil
		for _, node := range answers {
			found[node.Address] = node
		}
		for _, node := range answers {
			for _, storage := range node.StorageNodes {
				addNode(pb.NodeRole_NODE_ROLE_STORAGE, storage.Name, storage.Address)
			}
			for _, address := range node.MetadataAddresses {
				addNode(pb.NodeRole_NODE_ROLE_METADATA, "", address)
			}
		}
	}
	return slices.SortedFunc(maps.Values(found), func(left, right foundNode) int { return cmp.Compare(left.Address, right.Address) })
}

// discoverCluster returns once a metadata node answers and no node is starting. It fails if the nodes belong to different clusters.
func (r *coordinator) discoverCluster(ctx context.Context, seedAddresses []string) (nodeSet, error) {
	for deadline := time.Now().Add(admin.ConnectTimeout); ; {
		nodes := r.findNodes(ctx, seedAddresses)
		if index := slices.IndexFunc(nodes, foundNode.isStarting); index >= 0 && time.Since(r.startedAt) < startupTimeout {
			r.reportProgress("Waiting for the startup of %s.", nodes[index:index+1])
			deadline = time.Now().Add(admin.ConnectTimeout)
		} else if len(nodes.selectNodes(pb.NodeRole_NODE_ROLE_METADATA, true)) > 0 {
			return nodes, nodes.checkClusterIDs()
		}
		if time.Now().After(deadline) || clock.WaitForDuration(ctx, admin.ReconnectInterval) != nil {
			err := errNoMetadataNode
			for _, node := range nodes {
				err = errors.Join(err, node.err)
			}
			return nil, err
		}
	}
}

// readMarks asks each storage node once. Its later marks could not show more of a range that does not serve.
func (r *coordinator) readMarks(ctx context.Context) {
	pending := slices.DeleteFunc(r.nodes.selectNodes(pb.NodeRole_NODE_ROLE_STORAGE, true), func(node foundNode) bool { return r.hasSentMarks[node.Address] })
	for index, response := range admin.CallConcurrently(ctx, pending, func(ctx context.Context, node foundNode) *pb.WitnessFenceResponse {
		// A node that fails is asked again in the next survey.
		response, _ := witness.StoreFences.Call(ctx, r.Transport, node.Address, &pb.FenceRequest{})
		return response
	}) {
		r.hasSentMarks[pending[index].Address] = response != nil
		for _, mark := range response.GetMarks() {
			r.marks.MergeMark(mark)
		}
	}
}

// omitFormerStorageNodes removes the absent storage nodes that only outdated metadata disks name. The storage nodes whose marks
// outdate those disks have a later list, so such a node has been decommissioned since.
func (r *coordinator) omitFormerStorageNodes() {
	isCurrent := map[string]bool{}
	for _, node := range r.nodes {
		if store := r.tier.stores[node.Address]; !slices.ContainsFunc(store.GetReplicas(), r.tier.isBehindMarks) {
			for _, storage := range node.StorageNodes {
				isCurrent[storage.Address] = true
			}
		}
	}
	if !slices.ContainsFunc(r.nodes.selectNodes(pb.NodeRole_NODE_ROLE_STORAGE, true), foundNode.hasStorageList) {
		return
	}
	r.nodes = slices.DeleteFunc(r.nodes, func(node foundNode) bool {
		return node.Role == pb.NodeRole_NODE_ROLE_STORAGE && node.isAbsent() && !isCurrent[node.Address]
	})
}

// omitFormerMetadataNodes removes the absent metadata nodes that are neither among seedAddresses nor registered according to any
// node. Such an address is left in a node's --join from before a decommission. A survey adds it again if a range names it.
func (s nodeSet) omitFormerMetadataNodes(seedAddresses []string) nodeSet {
	if !slices.ContainsFunc(s.selectStorageWithData(), foundNode.hasMetadataList) {
		return s
	}
	isCurrent := map[string]bool{}
	for _, address := range seedAddresses {
		isCurrent[address] = true
	}
	for _, node := range s {
		for _, address := range node.RegisteredMetadataAddresses {
			isCurrent[address] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(s), func(node foundNode) bool {
		return node.Role == pb.NodeRole_NODE_ROLE_METADATA && node.isAbsent() && !isCurrent[node.Address]
	})
}

func (n foundNode) hasMetadataList() bool { return len(n.RegisteredMetadataAddresses) > 0 }

func (n foundNode) hasStorageList() bool { return len(n.StorageNodes) > 0 }

func (n foundNode) isAbsent() bool { return n.err != nil }

func (n foundNode) isStarting() bool { return errors.Is(n.err, object.SlowDown) }

// selectStorageWithData returns the storage nodes that can store a fence. An erased one cannot.
func (s nodeSet) selectStorageWithData() nodeSet {
	return slices.DeleteFunc(s.selectNodes(pb.NodeRole_NODE_ROLE_STORAGE, true), func(node foundNode) bool { return !node.hasCluster() })
}

func (s nodeSet) hasStorageMajority() bool {
	return 2*len(s.selectStorageWithData()) > len(s.listStorageAddresses())
}

func (s nodeSet) hasController() bool {
	return slices.ContainsFunc(s, func(node foundNode) bool { return node.HasController })
}

func (n foundNode) hasCluster() bool { return n.ClusterId != 0 }

func (s nodeSet) hasStorageData() bool {
	return slices.ContainsFunc(s.selectNodes(pb.NodeRole_NODE_ROLE_STORAGE, true), foundNode.hasCluster)
}

// getClusterID requires hasStorageData.
func (s nodeSet) getClusterID() uint64 { return s[slices.IndexFunc(s, foundNode.hasCluster)].ClusterId }

func (s nodeSet) checkClusterIDs() error {
	var first foundNode
	for _, node := range s {
		if first.GetClusterId() == 0 {
			first = node
		} else if node.hasCluster() && node.ClusterId != first.ClusterId {
			return fmt.Errorf("%s belongs to cluster %016x, and %s to cluster %016x. If `rangestore init` has created a second cluster "+
				"on erased metadata nodes, restart them with empty directories; otherwise correct `join`",
				nodeSet{first}, first.ClusterId, nodeSet{node}, node.ClusterId)
		}
	}
	return nil
}

// maxNewAbsenceCount bounds how often nodes that answer intermittently prolong one wait.
const maxNewAbsenceCount = 5

// absenceTracker compares the absent metadata nodes of consecutive surveys.
type absenceTracker struct {
	addresses       []string
	newAbsenceCount int
}

// recordAbsences reports whether the wait must begin again, because a node has only just stopped answering, as during a disk stall.
func (a *absenceTracker) recordAbsences(nodes nodeSet) (isNew bool) {
	previous := a.addresses
	a.addresses = nodes.selectNodes(pb.NodeRole_NODE_ROLE_METADATA, false).listAddresses()
	if !slices.ContainsFunc(a.addresses, func(address string) bool { return !slices.Contains(previous, address) }) {
		return false
	}
	a.newAbsenceCount++
	return a.newAbsenceCount <= maxNewAbsenceCount
}
