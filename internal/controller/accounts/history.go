package accounts

import (
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// pendingHistories is what the next commit adds to the histories of buckets, by name.
type pendingHistories map[string]*pb.BucketHistory

func (p pendingHistories) addTerms(terms []*pb.BucketHistory) {
	for _, term := range terms {
		if p[term.Name] == nil {
			p[term.Name] = &pb.BucketHistory{Name: term.Name}
		}
		object.AddHistory(p[term.Name], term)
	}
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
				if found, err := systemstate.HasBucket(view, name); err != nil {
					return err
				} else if found {
					terms.Histories = append(terms.Histories, pending[name])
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
