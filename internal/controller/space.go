package controller

import (
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
)

// findFullestDisk is the term.SpaceSource of the latest heartbeats.
func (t *controllerTerm) findFullestDisk() (address string, level replica.SpaceLevel) {
	for _, node := range t.nodes.ListNodes(pb.NodeRole_NODE_ROLE_METADATA) {
		if report := node.Report; node.IsLive && report.GetRefusesNewData() && len(report.Disks) > 0 {
			if diskLevel := replica.GetDiskSpaceLevel(report.Disks[0]); diskLevel > level {
				address, level = report.Address, diskLevel
			}
		}
	}
	return address, level
}
