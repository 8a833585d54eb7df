package directory

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// RangeRequestTimeout bounds one request to one range.
	RangeRequestTimeout = 3 * time.Second
	// MaxParallelRequests is high, because each unavailable range takes the whole timeout.
	MaxParallelRequests = 512
)

// Term is the part of *term.Term that this package uses.
type Term interface {
	GetContext() context.Context
}

// VisitorOptions holds the dependencies of a Visitor.
type VisitorOptions struct {
	Term        Term
	Directory   *Directory
	QueryObject func(context.Context, keys.RangeKey, *pb.Query) (*pb.QueryResult, error)
}

// Visitor sends a request to every range of a span.
type Visitor struct {
	term        Term
	directory   *Directory
	queryObject func(context.Context, keys.RangeKey, *pb.Query) (*pb.QueryResult, error)
}

// NewVisitor returns the Visitor of one term.
func NewVisitor(options VisitorOptions) *Visitor {
	return &Visitor{
		term:        options.Term,
		directory:   options.Directory,
		queryObject: options.QueryObject,
	}
}

// InspectRange sends request to the object range of key.
func (v *Visitor) InspectRange(ctx context.Context, key keys.RangeKey, request *pb.InspectRange) (*pb.RangeInspection, error) {
	result, err := v.queryObject(ctx, key, &pb.Query{Operation: &pb.Query_InspectRange{InspectRange: request}})
	return result.GetInspection(), err
}

// rangeVisitor sends one request for remaining.Start, and returns the end of the keys that the request has covered.
type rangeVisitor func(ctx context.Context, remaining keys.Span) (nextKey keys.RangeKey, err error)

// VisitRanges covers span in parallel. After an error it still visits the other ranges.
func (v *Visitor) VisitRanges(span keys.Span, visit rangeVisitor) error {
	var group errgroup.Group
	group.SetLimit(MaxParallelRequests)
	for _, piece := range v.directory.SplitSpan(span) {
		group.Go(func() error { return v.VisitRangesInOrder(piece, visit) })
	}
	return group.Wait()
}

// VisitRangesInOrder covers span sequentially, and stops at the first error.
func (v *Visitor) VisitRangesInOrder(span keys.Span, visit rangeVisitor) error {
	for bytes.Compare(span.Start, span.End) < 0 {
		ctx, cancel := context.WithTimeout(v.term.GetContext(), RangeRequestTimeout)
		nextKey, err := visit(ctx, span)
		if cancel(); err != nil {
			return fmt.Errorf("the range of key %v does not answer: %w", span.Start, err)
		}
		span.Start = nextKey
	}
	return nil
}
