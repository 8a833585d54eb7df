package site_test

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

// The failover model has 2 sites, and any order of demotions, promotions, fences and pulls up to maxModelEpoch. Writes 0
// and 1 send If-Match with the same ETag, and write 2 has another key. Each goes to either site. A pull is atomic.
const (
	ifMatchWrites = 0b011
	maxModelEpoch = 4
)

type modelRole uint8

const (
	// roleInitial is primary at site 0, and secondary at site 1.
	roleInitial modelRole = iota
	rolePrimary
	// roleDemoting has a range that still accepts writes.
	roleDemoting
	roleSecondary
	roleFenced
)

type modelSite struct {
	role modelRole
	// These are sets of writes. feed has those since the last promotion.
	versions, diverged, feed uint8
	epoch, sequence          int8
	// plannedEpoch is the epoch of the site's last promotion, if that was planned.
	plannedEpoch int8
	hasFinalCut  bool
}

type failoverState struct {
	sites      [2]modelSite
	versionIDs [3][2]int8
	committed  uint8
	wasForced  bool
}

type failoverModel struct {
	omission    string
	allowsForce bool
}

func (m failoverModel) visitSuccessors(s failoverState, visitUnchecked visitor[failoverState]) {
	if s.sites[0].role == roleInitial {
		s.sites[0].role, s.sites[1].role = rolePrimary, roleSecondary
	}
	visit := func(next failoverState) { visitUnchecked(next, next.findViolation()) }
	for index, own := range s.sites {
		peer := s.sites[1-index]
		switch next := s; {
		case own.role == rolePrimary && peer.epoch > own.epoch:
			next.sites[index].role = roleFenced
			visit(next)
			fallthrough
		case own.role == rolePrimary:
			next.sites[index].role = roleDemoting
			visit(next)
		case own.role == roleDemoting || own.role == roleFenced:
			next.sites[index].role = roleSecondary
			visit(next)
		}
		if own.role == rolePrimary || own.role == roleDemoting {
			m.visitWrites(s, index, visit)
		}
		if own.role != roleSecondary {
			continue
		}
		if peer.epoch >= own.epoch && int(peer.epoch%2) != index {
			next, violation := m.pullChanges(s, index)
			visitUnchecked(next, violation)
		}
		if own.hasFinalCut {
			m.visitPromotion(s, index, true, visit)
		}
		if m.allowsForce {
			m.visitPromotion(s, index, false, visit)
		}
	}
}

func (m failoverModel) visitWrites(s failoverState, index int, visit func(failoverState)) {
	for write := range 3 {
		next, bit := s, uint8(1)<<write
		if own := &next.sites[index]; s.committed&bit == 0 && (bit&ifMatchWrites == 0 || own.versions&ifMatchWrites == 0) {
			own.sequence++
			if next.versionIDs[write] = [2]int8{own.epoch, own.sequence}; m.omission == "the epoch in a sequence" {
				next.versionIDs[write][0] = 0
			}
			next.committed, own.versions, own.feed = s.committed|bit, own.versions|bit, own.feed|bit
			visit(next)
		}
	}
}

func (m failoverModel) pullChanges(s failoverState, index int) (_ failoverState, violation string) {
	own, peer := &s.sites[index], s.sites[1-index]
	isSuccessor := peer.epoch == own.epoch+1 && (peer.plannedEpoch == peer.epoch || m.omission == "the scan after a forced promotion")
	if peer.epoch > own.epoch && !isSuccessor {
		own.versions, own.diverged = own.versions|peer.versions, own.versions&^peer.versions
	}
	own.epoch, own.versions, own.diverged = peer.epoch, own.versions|peer.feed, own.diverged&^peer.feed
	own.hasFinalCut = peer.role == roleSecondary || peer.role == roleDemoting && m.omission == "the published demotion"
	if own.versions != peer.versions|own.diverged {
		violation = "the secondary differs from its source by more than its diverged versions"
	}
	return s, violation
}

func (m failoverModel) visitPromotion(s failoverState, index int, isPlanned bool, visit func(failoverState)) {
	own := &s.sites[index]
	if own.epoch++; int(own.epoch%2) != index && m.omission != "the parity of epochs" {
		own.epoch++
	}
	if own.feed = own.diverged; m.omission == "announcing diverged versions" {
		own.feed = 0
	}
	own.role, own.diverged, own.hasFinalCut, s.wasForced = rolePrimary, 0, false, s.wasForced || !isPlanned
	if isPlanned {
		own.plannedEpoch = own.epoch
	}
	if own.epoch <= maxModelEpoch {
		visit(s)
	}
}

func (s failoverState) findViolation() string {
	switch {
	case s.committed&ifMatchWrites == ifMatchWrites && s.versionIDs[0] == s.versionIDs[1]:
		return "one version ID names two contents"
	case s.wasForced:
		return ""
	case bits.OnesCount8(s.committed&ifMatchWrites) > 1:
		return "two writes have won against one ETag"
	}
	for _, site := range s.sites {
		if site.role == rolePrimary && site.versions != s.committed {
			return "the primary lacks a committed write"
		}
	}
	return ""
}

func TestFailoverModelCheck(t *testing.T) {
	t.Parallel()
	require.Empty(t, findViolation(t, failoverModel{allowsForce: true}.visitSuccessors))
}

func TestFailoverModelCheckDetectsOmissions(t *testing.T) {
	t.Parallel()
	for _, omission := range []string{
		"the epoch in a sequence", "the parity of epochs", "the published demotion", "the scan after a forced promotion",
		"announcing diverged versions",
	} {
		t.Run(omission, func(t *testing.T) {
			require.NotEmpty(t, findViolation(t, failoverModel{omission, true}.visitSuccessors))
		})
	}
}
