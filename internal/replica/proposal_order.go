package replica

import (
	"slices"

	"github.com/rangestore/rangestore/internal/admission"
)

// selectProposals prepares the front of the queue for the next entry. The queue is about in order of
// deadline, so only its front is checked for expired commands.
func (r *replica) selectProposals() {
	q := &r.requests
	for len(q.queuedProposals) > 0 {
		err := r.store.options.Admission.CheckDeadline(q.queuedProposals[0].label)
		if err == nil {
			break
		}
		expired := q.queuedProposals[:1]
		q.queuedProposals = q.queuedProposals[1:]
		r.failProposals(expired, err)
	}
	if len(q.queuedProposals) > maxEntryCommandCount {
		promoteProposals(q.queuedProposals, maxEntryCommandCount/2)
	}
}

// promoteProposals moves the first maxCount commands that are not bulk work to the front, and keeps
// the order within both groups. Queued commands are concurrent, so any order is linearizable.
func promoteProposals(proposals []proposal, maxCount int) {
	var promoted []proposal
	end := 0
	for index := 0; index < len(proposals) && len(promoted) < maxCount; index++ {
		if proposals[index].label.Class != admission.ClassBulk {
			promoted, end = append(promoted, proposals[index]), index+1
		}
	}
	passed := slices.DeleteFunc(proposals[:end], func(p proposal) bool { return p.label.Class != admission.ClassBulk })
	copy(proposals[len(promoted):], passed)
	copy(proposals, promoted)
}
