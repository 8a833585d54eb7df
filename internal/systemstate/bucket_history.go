package systemstate

import (
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const kindBucketHistory recordKind = 71 // by bucket name: pb.BucketHistory. From cluster version 5.

// maxHistoryPageSize keeps a page of full histories near 1 MiB.
const maxHistoryPageSize = 256

// addBucketHistories skips names without a bucket.
func (t *transaction) addBucketHistories(request *pb.BucketHistories) {
	for _, term := range request.GetHistories() {
		if !t.getRecord(makeRecordKey(kindBucketHeader, term.Name), &pb.Bucket{}) {
			continue
		}
		key, history := makeRecordKey(kindBucketHistory, term.Name), &pb.BucketHistory{Name: term.Name}
		t.getRecord(key, history)
		object.AddHistory(history, term)
		t.putRecord(key, history)
	}
}

// FindBucketID returns 0 if no bucket has the name. It requires cluster version 5.
func FindBucketID(view statemachine.View, name string) (uint64, error) {
	header, err := readRecord[pb.Bucket](view, makeRecordKey(kindBucketHeader, name))
	return header.GetId(), err
}

func listBucketHistories(view statemachine.View, list *pb.ListBucketHistories) ([]*pb.BucketHistory, error) {
	return scanRecords[pb.BucketHistory](view, makeRecordKey(kindBucketHistory, list.FirstName), makeRecordKey(kindBucketHistory+1, ""),
		min(int(list.Limit), maxHistoryPageSize))
}
