package metadata

import (
	"bytes"
	"slices"
	"sort"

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
	listing := objectstate.ParseObjectListing(key, query)
	if listing == nil || s.Stamper == nil {
		s.Store.ReadSpan(label, replica.ReadScope{Key: key, Scanned: objectstate.GetListedSpan(key, query)}, caller, done)
		return
	}
	readAfterCommands := func(spans []keys.Span, done replica.Reader) {
		s.Store.ReadSpan(label, replica.ReadScope{Key: key, Listed: spans}, caller, done)
	}
	prefixes, isGrouped := s.Stamper.listGrowingPrefixes(listing)
	if !isGrouped {
		readAfterCommands([]keys.Span{listing.Span}, done)
		return
	}
	readAfterCommands([]keys.Span{}, func(view statemachine.View, err error) {
		if err != nil {
			done(view, err)
			return
		}
		missing, err := listing.ListMissingPrefixes(view, prefixes)
		if len(missing) == 0 && err == nil {
			done(view, nil)
			return
		}
		if _ = view.Iterator.Close(); err != nil { // The next read reports a lasting failure.
			missing = prefixes
		}
		spans := make([]keys.Span, len(missing))
		for index, prefix := range missing {
			spans[index] = keys.Span{Start: prefix, End: keys.GetPrefixEnd(prefix)}
		}
		readAfterCommands(spans, done)
	})
}

// appendListedCommands appends, for each key in scope.Listed, the last command that can change its current object. It requires the mutex.
func (s *CommitStamper) appendListedCommands(conflicting []*stampedCommand, scope replica.ReadScope) []*stampedCommand {
	spans := scope.Listed
	for key, commands := range s.commands {
		index := sort.Search(len(spans), func(index int) bool { return string(spans[index].End) > key })
		if index == len(spans) || key < string(spans[index].Start) || !scope.Range.Contains(keys.RangeKey(key)) {
			continue
		}
		for _, command := range slices.Backward(commands) {
			if command.listingEffect != objectstate.ListingUnchanged {
				conflicting = append(conflicting, command)
				break
			}
		}
	}
	return conflicting
}

// listGrowingPrefixes returns, in order, the common prefixes of listing under which stamped commands may add keys. isGrouped is false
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
