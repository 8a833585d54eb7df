package checker

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/rangestore/rangestore/test/fault/history"
)

// keyTimeline holds the sequential writes to one key. states[i] is the list of
// versions, oldest first, after i writes.
type keyTimeline struct {
	writes    []*history.Operation
	states    [][]history.Entry
	sequences map[string]int // by version ID
}

// listPossibleStates returns the states that a read can observe: from the one
// after the last write acknowledged before its call, to the one after the last
// write called before its return.
func (t *keyTimeline) listPossibleStates(read *history.Operation) [][]history.Entry {
	first := sort.Search(len(t.writes), func(index int) bool { return t.writes[index].Return >= read.Call })
	last := sort.Search(len(t.writes), func(index int) bool { return t.writes[index].Call > read.Return })
	return t.states[first : last+1]
}

// getLiveETag returns the ETag of the current version, or "" if there is none or it is a delete marker.
func getLiveETag(state []history.Entry) string {
	if len(state) == 0 {
		return ""
	}
	return state[len(state)-1].ETag
}

type listingChecker struct {
	keys       []string
	timelines  map[string]*keyTimeline
	violations Violations
}

// CheckListings checks every page of one versioned bucket in which writes to
// the same key never overlap. A page must be sorted, start after the previous
// page, be full unless it is the last, and show for each key in its span a
// state that the key had during the request.
func CheckListings(operations []*history.Operation) Violations {
	c := &listingChecker{timelines: buildTimelines(operations)}
	c.keys = slices.Sorted(maps.Keys(c.timelines))
	for _, operation := range operations {
		if operation.Request.Listing == nil || !operation.Response.IsSuccess() || !c.checkShape(operation) {
			continue
		}
		if operation.Request.Kind == history.ListVersions {
			c.checkVersionPage(operation)
		} else {
			c.checkObjectPage(operation)
		}
	}
	return c.violations
}

func buildTimelines(operations []*history.Operation) map[string]*keyTimeline {
	var writes []*history.Operation
	for _, operation := range operations {
		switch kind := operation.Request.Kind; {
		case !kind.CreatesVersion() && !kind.IsDelete():
		case isPending(operation):
			writes = append(writes, resolveListedWrite(operation, operations))
		case operation.Response.IsSuccess():
			writes = append(writes, operation)
		}
	}
	slices.SortFunc(writes, func(left, right *history.Operation) int { return cmp.Compare(left.Call, right.Call) })
	timelines := map[string]*keyTimeline{}
	for _, write := range writes {
		timeline := timelines[write.Request.Key]
		if timeline == nil {
			timeline = &keyTimeline{states: [][]history.Entry{nil}, sequences: map[string]int{}}
			timelines[write.Request.Key] = timeline
		}
		state := slices.Clone(timeline.states[len(timeline.writes)])
		if write.Request.VersionID != "" {
			state = slices.DeleteFunc(state, func(entry history.Entry) bool { return entry.VersionID == write.Request.VersionID })
		} else {
			state = append(state, history.Entry{Key: write.Request.Key, VersionID: write.Response.VersionID, ETag: write.Response.ETag})
			timeline.sequences[write.Response.VersionID] = len(timeline.states)
		}
		timeline.writes, timeline.states = append(timeline.writes, write), append(timeline.states, state)
	}
	return timelines
}

// getSequence returns the commit order of a version within its key, from 1, or 0 if it is unknown.
func (c *listingChecker) getSequence(entry history.Entry) int {
	if timeline := c.timelines[entry.Key]; timeline != nil {
		return timeline.sequences[entry.VersionID]
	}
	return 0
}

// compareEntries orders by key, then newest version first. An entry without a version follows all versions of its key.
func (c *listingChecker) compareEntries(left, right history.Entry) int {
	if order := strings.Compare(left.Key, right.Key); order != 0 {
		return order
	}
	return c.getSequence(right) - c.getSequence(left)
}

// checkShape checks the size and order of a page. Versions and delete markers
// of one key are ordered separately, because the SDK returns them in two lists.
func (c *listingChecker) checkShape(operation *history.Operation) bool {
	listing, page := operation.Request.Listing, operation.Response.Page
	if len(page.Entries) > listing.PageSize || page.IsTruncated && len(page.Entries) < listing.PageSize {
		c.violations.addViolation(PageSize, "%d entries, truncated=%t: %v", len(page.Entries), page.IsTruncated, operation)
		return false
	}
	previousKey := listing.After.Key
	previousByType := map[bool]history.Entry{false: listing.After, true: listing.After}
	for _, entry := range page.Entries {
		isMarker := entry.VersionID != "" && entry.ETag == ""
		if entry.VersionID != "" && c.getSequence(entry) == 0 {
			c.violations.addViolation(StaleEntry, "%+v in %v", entry, operation)
			return false
		}
		if entry.Key < previousKey || c.compareEntries(previousByType[isMarker], entry) >= 0 {
			c.violations.addViolation(PageOrder, "%+v follows %+v in %v", entry, previousByType[isMarker], operation)
			return false
		}
		previousKey, previousByType[isMarker] = entry.Key, entry
	}
	return true
}

// isInSpan reports whether the position of entry is covered by the page.
func (c *listingChecker) isInSpan(operation *history.Operation, entry history.Entry) bool {
	page := operation.Response.Page
	return c.compareEntries(operation.Request.Listing.After, entry) < 0 &&
		(!page.IsTruncated || c.compareEntries(entry, page.Entries[len(page.Entries)-1]) <= 0)
}

// listCandidateKeys returns the written keys that can contribute to the page.
func (c *listingChecker) listCandidateKeys(operation *history.Operation) []string {
	listing, page := operation.Request.Listing, operation.Response.Page
	keys := c.keys[sort.SearchStrings(c.keys, max(listing.Prefix, listing.After.Key)):]
	return keys[:sort.Search(len(keys), func(index int) bool {
		return !strings.HasPrefix(keys[index], listing.Prefix) ||
			page.IsTruncated && groupKey(listing, keys[index]).Key > page.Entries[len(page.Entries)-1].Key
	})]
}

// groupKey returns the entry, without an ETag, under which a key is listed.
func groupKey(listing *history.Listing, key string) history.Entry {
	if index := strings.Index(key[len(listing.Prefix):], listing.Delimiter); listing.Delimiter != "" && index >= 0 {
		return history.Entry{Key: key[:len(listing.Prefix)+index+len(listing.Delimiter)], IsPrefix: true}
	}
	return history.Entry{Key: key}
}

func (c *listingChecker) checkObjectPage(operation *history.Operation) {
	isListed := map[string]bool{}
	for _, entry := range operation.Response.Page.Entries {
		isListed[entry.Key] = true
	}
	isPermitted := map[history.Entry]bool{}
	for _, key := range c.listCandidateKeys(operation) {
		entry := groupKey(operation.Request.Listing, key)
		isRequired := c.isInSpan(operation, entry)
		for _, state := range c.timelines[key].listPossibleStates(operation) {
			etag := getLiveETag(state)
			if etag == "" {
				isRequired = false
				continue
			}
			if !entry.IsPrefix {
				entry.ETag = etag
			}
			isPermitted[entry] = true
		}
		if isRequired && !isListed[entry.Key] {
			c.violations.addViolation(SkippedEntry, "key %q in %v", key, operation)
		}
	}
	c.checkPermitted(operation, isPermitted)
}

func (c *listingChecker) checkVersionPage(operation *history.Operation) {
	isListed := map[history.Entry]bool{}
	for _, entry := range operation.Response.Page.Entries {
		isListed[entry] = true
	}
	isPermitted := map[history.Entry]bool{}
	for _, key := range c.listCandidateKeys(operation) {
		states := c.timelines[key].listPossibleStates(operation)
		for _, state := range states {
			for _, entry := range state {
				isPermitted[entry] = c.isInSpan(operation, entry)
			}
		}
		// A version never returns after its deletion, so one in the first and last state is in all.
		for _, entry := range states[0] {
			if isPermitted[entry] && !isListed[entry] && slices.Contains(states[len(states)-1], entry) {
				c.violations.addViolation(SkippedEntry, "%+v in %v", entry, operation)
			}
		}
	}
	c.checkPermitted(operation, isPermitted)
}

func (c *listingChecker) checkPermitted(operation *history.Operation, isPermitted map[history.Entry]bool) {
	for _, entry := range operation.Response.Page.Entries {
		if !isPermitted[entry] {
			c.violations.addViolation(StaleEntry, "%+v in %v", entry, operation)
		}
	}
}
