package policy

import (
	"bytes"
	"unicode/utf8"
)

// pattern is a text in which * stands for any characters, and ? for one. It is split at each run of *.
type pattern []segment

type segment struct {
	text []byte
	// hasWildcard means that text contains a ?.
	hasWildcard bool
}

func compilePattern(text string) (compiled pattern) {
	for piece := range bytes.SplitSeq([]byte(text), []byte("*")) {
		if len(compiled) > 1 && len(compiled[len(compiled)-1].text) == 0 {
			compiled = compiled[:len(compiled)-1]
		}
		compiled = append(compiled, segment{piece, bytes.IndexByte(piece, '?') >= 0})
	}
	return compiled
}

// getSearchCost returns the bytes that matchesText compares at every position of its text.
func (p pattern) getSearchCost() (size int) {
	for _, s := range p[1:] {
		if s.hasWildcard {
			size += len(s.text)
		}
	}
	return size
}

// matchesText takes the earliest match of each segment, so it never backtracks past a *.
func (p pattern) matchesText(text []byte) bool {
	text, isMatch := p[0].cutPrefix(text)
	if !isMatch || len(p) == 1 {
		return isMatch && len(text) == 0
	}
	for _, s := range p[1 : len(p)-1] {
		if text, isMatch = s.cutFirstMatch(text); !isMatch {
			return false
		}
	}
	return p[len(p)-1].isSuffix(text)
}

// matchesExtension reports whether p matches some text that begins with prefix, which is ASCII, and is longer.
func (p pattern) matchesExtension(prefix []byte) bool {
	head := p[0]
	if len(head.text) <= len(prefix) && len(p) == 1 {
		return false
	}
	head.text = head.text[:min(len(head.text), len(prefix))]
	_, isMatch := head.cutPrefix(prefix)
	return isMatch
}

func (s segment) cutPrefix(text []byte) (rest []byte, isMatch bool) {
	if !s.hasWildcard {
		return bytes.CutPrefix(text, s.text)
	}
	for _, expected := range s.text {
		size := 1
		if len(text) == 0 || expected != '?' && expected != text[0] {
			return nil, false
		} else if expected == '?' {
			_, size = utf8.DecodeRune(text)
		}
		text = text[size:]
	}
	return text, true
}

func (s segment) cutFirstMatch(text []byte) (rest []byte, isMatch bool) {
	if !s.hasWildcard {
		_, rest, isMatch = bytes.Cut(text, s.text)
		return rest, isMatch
	}
	for start := range text {
		if rest, isMatch = s.cutPrefix(text[start:]); isMatch && utf8.RuneStart(text[start]) {
			return rest, true
		}
	}
	return nil, false
}

func (s segment) isSuffix(text []byte) bool {
	if !s.hasWildcard {
		return bytes.HasSuffix(text, s.text)
	}
	for start := range text {
		if rest, isMatch := s.cutPrefix(text[start:]); isMatch && len(rest) == 0 && utf8.RuneStart(text[start]) {
			return true
		}
	}
	return false
}
