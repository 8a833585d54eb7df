package importscan

import (
	"errors"
	"fmt"
)

// MaxKeyVersionCount bounds the versions of one key, which a Scanner holds in memory.
const MaxKeyVersionCount = 1 << 20

// ErrInconsistentListing means that the pages do not form one listing, as after the version of a marker was removed or replaced.
var ErrInconsistentListing = errors.New("the listing of the source is inconsistent")

// Version is an entry of a listing. A null version keeps its ID when it is replaced, so all fields together identify it.
type Version struct {
	Key string
	// ID is the source's, or object.NullVersionID.
	ID             string
	IsDeleteMarker bool
	Size           int64
	// ETag is unquoted.
	ETag string
	// LastModifiedMs has the precision of a local version's date.
	LastModifiedMs int64
}

// Marker holds the parameters that continue a listing. Those from a source are opaque: MinIO appends a suffix to the key.
type Marker struct{ Key, VersionID string }

// Page is one response of ListObjectVersions. It can be short or empty without being the last.
type Page struct {
	// Versions are in document order: by key, and newest first within a key.
	Versions []Version
	// Next is nil in the last page.
	Next *Marker
}

// Window holds all listed versions of the keys after AfterKey, up to and including LastKey. It has no keys if the two are equal.
type Window struct {
	AfterKey, LastKey string
	// IsLast extends the window to the end of the bucket.
	IsLast   bool
	Versions []Version
	// OversizedKey, unless empty, has more than MaxKeyVersionCount versions. The window has none of them.
	OversizedKey string
}

// ContainsKey reports whether the local versions of key belong to the comparison of w.
func (w Window) ContainsKey(key string) bool {
	return key > w.AfterKey && (w.IsLast || key <= w.LastKey) && key != w.OversizedKey
}

// Scanner joins the pages of a listing into windows. It must be discarded after an error.
type Scanner struct {
	afterKey string
	marker   Marker
	// pending has the versions of the last listed key, which the next page may continue.
	pending    []Version
	pendingIDs map[string]bool
}

// NewScanner returns a Scanner of the keys after afterKey, which is empty at the start of a pass.
func NewScanner(afterKey string) *Scanner {
	return &Scanner{afterKey: afterKey, marker: Marker{Key: afterKey}, pendingIDs: map[string]bool{}}
}

// GetMarker returns the marker of the page that AddPage expects.
func (s *Scanner) GetMarker() Marker { return s.marker }

// getReachedKey returns the last key that the pages have had.
func (s *Scanner) getReachedKey() string {
	if len(s.pending) > 0 {
		return s.pending[0].Key
	}
	return s.afterKey
}

// AddPage returns the keys that page completes.
func (s *Scanner) AddPage(page Page) (Window, error) {
	window := Window{AfterKey: s.afterKey, IsLast: page.Next == nil}
	for _, version := range page.Versions {
		if len(s.pending) > 0 && version.Key != s.pending[0].Key {
			s.completeKey(&window)
		}
		switch {
		case version.Key <= s.afterKey:
			return Window{}, fmt.Errorf("%w: key %q follows key %q", ErrInconsistentListing, version.Key, s.afterKey)
		case s.pendingIDs[version.ID]:
			return Window{}, fmt.Errorf("%w: it repeats version %q of key %q", ErrInconsistentListing, version.ID, version.Key)
		case len(s.pending) == MaxKeyVersionCount:
			*s = *NewScanner(version.Key)
			window.LastKey, window.OversizedKey, window.IsLast = version.Key, version.Key, false
			return window, nil
		}
		s.pending, s.pendingIDs[version.ID] = append(s.pending, version), true
	}
	if page.Next != nil {
		s.marker = *page.Next
	} else if len(s.pending) > 0 {
		s.completeKey(&window)
	}
	window.LastKey = s.afterKey
	return window, nil
}

func (s *Scanner) completeKey(window *Window) {
	window.Versions = append(window.Versions, s.pending...)
	for _, version := range s.pending {
		delete(s.pendingIDs, version.ID)
	}
	s.afterKey, s.pending = s.pending[0].Key, s.pending[:0]
}
