package gateway

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// inheritanceCheckInterval is the time after which a gateway asks again whether an inheritance has ended.
	inheritanceCheckInterval = time.Second
	inheritanceCheckTimeout  = time.Second
)

// tokenInheritor makes a recreated bucket behave as if the controller had already copied the request tokens of its predecessors.
// Before a client's token reaches a range of that bucket, it copies the records of that token itself. Only a retry has any.
type tokenInheritor struct {
	Metadata
	stampCommand func(signedAt int64, command *pb.Command, recent *pb.CommandTime) error

	// inheritances is nil or read-only, and replaced under mutex. An entry exists before any request has its bucket ID, and is removed
	// only once the copy is complete or the bucket is deleted. So it cannot be part of bucketCache, which evicts.
	inheritances atomic.Pointer[map[uint64]*inheritance]
	mutex        sync.Mutex
}

type inheritance struct {
	bucketName     string
	predecessorIDs []uint64
	checkedAt      atomic.Pointer[time.Time]
}

func (t *tokenInheritor) listInheritances() map[uint64]*inheritance {
	if inheritances := t.inheritances.Load(); inheritances != nil {
		return *inheritances
	}
	return nil
}

// setInheritance removes the entry if added is nil.
func (t *tokenInheritor) setInheritance(bucketID uint64, added *inheritance) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	inheritances := map[uint64]*inheritance{}
	maps.Copy(inheritances, t.listInheritances())
	if inheritances[bucketID] = added; added == nil {
		delete(inheritances, bucketID)
	}
	t.inheritances.Store(&inheritances)
}

// observeBucket follows each lookup of a bucket.
func (t *tokenInheritor) observeBucket(ctx context.Context, bucket *pb.Bucket) {
	known := t.listInheritances()
	switch isKnown, isInheriting := known[bucket.Id] != nil, len(bucket.PredecessorIds) > 0; {
	case isKnown && !isInheriting:
		t.setInheritance(bucket.Id, nil)
	case isInheriting && !isKnown:
		added := &inheritance{bucketName: bucket.Name, predecessorIDs: bucket.PredecessorIds}
		added.checkedAt.Store(new(time.Now()))
		t.setInheritance(bucket.Id, added)
		// Two checks for each addition keep the entries of unused buckets from accumulating.
		checkCount := 0
		for bucketID, other := range known {
			t.checkInheritance(ctx, bucketID, other)
			if checkCount++; checkCount == 2 {
				break
			}
		}
	}
}

// checkInheritance removes an entry that has ended. It keeps one whose lookup fails, because writes must not depend on the system range.
func (t *tokenInheritor) checkInheritance(ctx context.Context, bucketID uint64, entry *inheritance) {
	if checkedAt := entry.checkedAt.Load(); time.Since(*checkedAt) < inheritanceCheckInterval || !entry.checkedAt.CompareAndSwap(checkedAt, new(time.Now())) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, inheritanceCheckTimeout)
	defer cancel()
	result, err := t.QuerySystem(ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: entry.bucketName}})
	if errors.Is(err, object.NoSuchBucket) || err == nil && (result.Buckets[0].Id != bucketID || len(result.Buckets[0].PredecessorIds) == 0) {
		t.setInheritance(bucketID, nil)
	}
}

// inheritToken fails only with SlowDown or ServiceUnavailable, because any other error would deny the effect of an earlier attempt.
func (t *tokenInheritor) inheritToken(ctx context.Context, bucketID uint64, objectKey string, token *pb.RequestToken) error {
	entry := t.listInheritances()[bucketID]
	if entry == nil || token == nil || token.IsGenerated {
		return nil
	}
	t.checkInheritance(ctx, bucketID, entry)
	for _, predecessorID := range entry.predecessorIDs {
		query := &pb.Query{Operation: &pb.Query_ScanTokens{ScanTokens: &pb.ScanTokens{Token: token}}}
		result, err := t.Metadata.Query(ctx, keys.MakeObjectKey(predecessorID, objectKey), query)
		if records := result.GetTokenPage().GetRecords(); len(records) > 0 {
			command := &pb.Command{Operation: &pb.Command_InheritTokens{InheritTokens: &pb.TokenRecords{Records: records}}}
			if err = t.stampCommand(0, command, nil); err == nil {
				_, err = t.Metadata.Propose(ctx, keys.MakeObjectKey(bucketID, objectKey), command)
			}
		}
		if errors.Is(err, object.SlowDown) {
			return err
		} else if err != nil {
			return object.NewError(object.ServiceUnavailable, "look up the request token in a former bucket named %q: %v", entry.bucketName, err)
		}
	}
	return nil
}

// inheritKeyToken is inheritToken for a range key.
func (t *tokenInheritor) inheritKeyToken(ctx context.Context, key keys.RangeKey, token *pb.RequestToken) error {
	if token == nil || len(t.listInheritances()) == 0 {
		return nil
	}
	bucketID, objectKey, _ := key.ParseObjectKey()
	return t.inheritToken(ctx, bucketID, string(objectKey), token)
}

func (t *tokenInheritor) Propose(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	if err := t.inheritKeyToken(ctx, key, command.Token); err != nil {
		return nil, err
	}
	return t.Metadata.Propose(ctx, key, command)
}

func (t *tokenInheritor) ProposeAndArchive(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	if err := t.inheritKeyToken(ctx, key, command.Token); err != nil {
		return nil, err
	}
	return t.Metadata.ProposeAndArchive(ctx, key, command)
}

func (t *tokenInheritor) CheckPrecondition(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	if err := t.inheritKeyToken(ctx, key, command.Token); err != nil {
		return nil, err
	}
	return t.Metadata.CheckPrecondition(ctx, key, command)
}

func (t *tokenInheritor) Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	if err := t.inheritKeyToken(ctx, key, query.GetFindOutcome()); err != nil {
		return nil, err
	}
	return t.Metadata.Query(ctx, key, query)
}
