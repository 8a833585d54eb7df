package witnessstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

func TestWitnessAwaitsAdmissionUntilAFinishedChangeHasAddedItOrTheSetIsFull(t *testing.T) {
	n := newTestNode(t, ".")
	own, other := []*pb.WitnessMember{{Address: "storage:1", Id: n.getID()}}, []*pb.WitnessMember{{Address: "storage:2", Id: 2}}
	var full []*pb.WitnessMember
	for range witness.MaxCount {
		full = append(full, other[0])
	}
	for name, scenario := range map[string]struct {
		version          clusterversion.Version
		isNew            bool
		members, next    []*pb.WitnessMember
		expectsAdmission bool
	}{
		"member":                     {version: clusterversion.Version5, members: own, expectsAdmission: true},
		"member during a change":     {version: clusterversion.Version5, members: own, next: own, expectsAdmission: true},
		"full set":                   {version: clusterversion.Version5, members: full, expectsAdmission: true},
		"version 4":                  {version: clusterversion.Version4, isNew: true, expectsAdmission: true},
		"restart before a first set": {version: clusterversion.Version5, expectsAdmission: true},
		"new cluster":                {version: clusterversion.Version5, isNew: true},
		"other members":              {version: clusterversion.Version5, members: other},
		"next member":                {version: clusterversion.Version5, members: other, next: own},
		"former state":               {version: clusterversion.Version5, members: []*pb.WitnessMember{{Address: "storage:1", Id: 3}}},
	} {
		if n.version, n.contacts = scenario.version, nil; scenario.members != nil {
			n.contacts = &pb.Contacts{WitnessSet: &pb.WitnessSet{Version: 1, Members: scenario.members, NextMembers: scenario.next}}
		}
		if scenario.isNew {
			n.clusterID.Store(0)
		}
		n.runBoot(func(t *testing.T, s *Store) {
			n.clusterID.Store(1)
			time.Sleep(time.Second)
			require.Equal(t, !scenario.expectsAdmission, s.AwaitsAdmission(), name)
		})
	}
}
