package metadata

import (
	"bytes"
	"slices"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// readForQuery calls done with a view in which query has the result that it has after the commands that were stamped before
// this call. A listing of objects does not wait for commands that leave the objects as they are, or that add keys under common
// prefixes which it already has. See journal/bugs/listing-overtook-a-stamped-write.md.
func (s *service) readForQuery(label admission.Label, key keys.RangeKey, query []byte, caller *replica.CallerProbe, done replica.Reader) {
	readAfterCommands := func() { s.Store.ReadSpan(label, key, objectstate.GetListedSpan(key, query), caller, done) }
	listing := objectstate.ParseObjectListing(key, query)
	if listing == nil || s.Stamper == nil {
		readAfterCommands()
		return
	}
	prefixes, isGrouped := s.Stamper.listGrowingPrefixes(listing)
	if !isGrouped {
		readAfterCommands()
		return
	}
	s.Store.ReadSpan(label, key, &keys.Span{Start: key, End: key}, caller, func(view statemachine.View, err error) {
		if err != nil {
			done(view, err)
		} else if hasPrefixes, err := listing.HasCommonPrefixes(view, prefixes); hasPrefixes && err == nil {
			done(view, nil)
		} else {
			_ = view.Iterator.Close() // The next read reports a lasting failure.
			readAfterCommands()
		}
	})
}

// listGrowingPrefixes returns the common prefixes of listing under which stamped commands may add keys. isGrouped is false
// if those commands can change it in any other way.
func (s *CommitStamper) listGrowingPrefixes(listing *objectstate.ObjectListing) (prefixes []keys.RangeKey, isGrouped bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, commands := range s.commands {
		if !listing.Span.Contains(keys.RangeKey(key)) {
			continue
		}
		for _, command := range commands {
			if command.listingEffect == objectstate.ListingUnchanged {
				continue
			}
			prefix := listing.GetCommonPrefix(keys.RangeKey(key))
			if prefix == nil || command.listingEffect != objectstate.ListingMayGainKey {
				return nil, false
			}
			prefixes = append(prefixes, prefix)
		}
	}
	slices.SortFunc(prefixes, func(left, right keys.RangeKey) int { return bytes.Compare(left, right) })
	return slices.CompactFunc(prefixes, func(left, right keys.RangeKey) bool { return bytes.Equal(left, right) }), true
}
