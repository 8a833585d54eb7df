package objectstate

import (
	"encoding/binary"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
)

// maxSummarizedCount bounds the ordinary records of a tokenSummary. A new upload of a key with more gets no token packs,
// so this value is part of the format.
const maxSummarizedCount = 6

// tokenSummary proves without a read that a key with an open upload has no token or fence with some ID. It is part of
// the cache, and exists only while the key has few ordinary records and the packed tokens of at most one upload.
type tokenSummary struct {
	// hashes covers the IDs of the key's ordinary records in the token column.
	hashes    [maxSummarizedCount]uint64
	hashCount uint8
	// isValid is false once the summary has left the cache, which has stopped its updates.
	isValid bool
	// packOwner is the upload of all packed tokens of the key, if hasPackedTokens.
	hasPackedTokens bool
	packOwner       identifier
}

func hashTokenID(id []byte) uint64 {
	var padded identifier
	copy(padded[:], id)
	return binary.LittleEndian.Uint64(padded[:]) ^ object.MixBits(binary.LittleEndian.Uint64(padded[8:]))
}

// excludesRecord reports whether the key certainly has no ordinary record with id. s may be nil.
func (s *tokenSummary) excludesRecord(id []byte) bool {
	return s != nil && !slices.Contains(s.hashes[:s.hashCount], hashTokenID(id))
}

// addRecord returns false if the summary is full.
func (s *tokenSummary) addRecord(id []byte) (isAdded bool) {
	if !s.excludesRecord(id) {
		return true
	}
	if s.hashCount == maxSummarizedCount {
		return false
	}
	s.hashes[s.hashCount], s.hashCount = hashTokenID(id), s.hashCount+1
	return true
}

// excludesOtherOwners reports whether no other upload of the key has packed tokens. s may be nil.
func (s *tokenSummary) excludesOtherOwners(uploadID identifier) bool {
	return s != nil && (!s.hasPackedTokens || s.packOwner == uploadID)
}

// addOwner returns false if another upload has packed tokens.
func (s *tokenSummary) addOwner(uploadID identifier) (isAdded bool) {
	if isAdded = s.excludesOtherOwners(uploadID); isAdded {
		s.hasPackedTokens, s.packOwner = true, uploadID
	}
	return isAdded
}

func (c *cache) dropTokenSummary(key keys.RangeKey) {
	if summary := c.tokenSummaries[string(key)]; summary != nil {
		summary.isValid = false
		delete(c.tokenSummaries, string(key))
	}
}

// loadTokenSummary replaces the summary of the command's key by one of its records. It returns nil if none can cover them.
func (t *transaction) loadTokenSummary() *tokenSummary {
	t.cache.dropTokenSummary(t.key)
	summary := &tokenSummary{isValid: true}
	for _, buffer := range t.getPartLog().tokenBuffers[string(t.key)] {
		if !summary.addOwner(buffer.uploadID) {
			return nil
		}
	}
	prefix, upper := getKeyBounds(keys.ColumnToken, t.key)
	if t.filters.getFilter(keys.ColumnToken).excludesRecord(prefix) {
		upper = prefix
	}
	for recordKey := range t.scanRecords(prefix, upper) {
		suffix := recordKey[len(prefix):]
		if uploadID, isPack := parseTokenPackOwner(suffix); isPack && !summary.addOwner(uploadID) ||
			!isPack && !summary.addRecord(suffix[1:]) {
			return nil
		}
	}
	if len(t.cache.tokenSummaries) >= maxCachedUploads {
		for evicted := range t.cache.tokenSummaries {
			t.cache.dropTokenSummary(keys.RangeKey(evicted))
			break
		}
	}
	t.cache.tokenSummaries[string(t.key)] = summary
	return summary
}

// getTokenSummary returns the summary of the key of upload, which is the command's, or nil.
func (t *transaction) getTokenSummary(upload *openUpload) *tokenSummary {
	if upload.tokens != nil && upload.tokens.isValid {
		return upload.tokens
	}
	if upload.tokens = t.cache.tokenSummaries[string(t.key)]; upload.tokens == nil && !upload.exceedsTokenSummary {
		upload.tokens = t.loadTokenSummary()
		upload.exceedsTokenSummary = upload.tokens == nil
	}
	return upload.tokens
}

// isCertainlyNewToken reports whether a part that upload does not have can have neither an outcome under tokenID nor a fence.
func (t *transaction) isCertainlyNewToken(upload *openUpload, tokenID, writeID []byte) bool {
	summary := t.getTokenSummary(upload)
	return summary.excludesOtherOwners(upload.id) && summary.excludesRecord(tokenID) && summary.excludesRecord(writeID)
}
