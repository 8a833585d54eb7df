package accounts

import (
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// pendingHistories is what the next commit adds to the histories of buckets, by name and by pb.BucketHistory.BucketId.
type pendingHistories map[string]map[uint64]*pb.BucketHistory

func (p pendingHistories) addTerms(terms []*pb.BucketHistory) {
	for _, term := range terms {
		if p[term.Name] == nil {
			p[term.Name] = map[uint64]*pb.BucketHistory{}
		}
		if p[term.Name][term.BucketId] == nil {
			p[term.Name][term.BucketId] = &pb.BucketHistory{}
		}
		object.AddHistory(p[term.Name][term.BucketId], term)
	}
}

// sumTerms omits the terms of other buckets that have had the name.
func (p pendingHistories) sumTerms(name string, bucketID uint64) *pb.BucketHistory {
	sum := &pb.BucketHistory{Name: name}
	for id, term := range p[name] {
		if id == 0 || id == bucketID {
			object.AddHistory(sum, term)
		}
	}
	return sum
}

// hasFewHistories reports whether one command can store the pending histories.
func (r *UsageRecorder) hasFewHistories() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.histories) <= maxLoadCount
}

// commitHistories keeps the names that clients have made up out of the log. A failure loses the pending values.
func (r *UsageRecorder) commitHistories() error {
	r.mutex.Lock()
	pending := r.histories
	r.histories = pendingHistories{}
	r.mutex.Unlock()
	for names := range slices.Chunk(slices.Collect(maps.Keys(pending)), maxLoadCount) {
		terms := &pb.BucketHistories{}
		err := r.options.Term.ReadView(func(view statemachine.View) error {
			for _, name := range names {
				if id, err := systemstate.FindBucketID(view, name); err != nil {
					return err
				} else if sum := pending.sumTerms(name, id); id != 0 && len(sum.Hours) > 0 {
					terms.Histories = append(terms.Histories, sum)
				}
			}
			return nil
		})
		if err == nil && len(terms.Histories) > 0 {
			_, err = r.options.Term.ProposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_AddBucketHistories{AddBucketHistories: terms}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
