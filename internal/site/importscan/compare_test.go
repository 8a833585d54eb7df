package importscan

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func makeVersions(key string, ids ...string) (versions []Version) {
	for _, id := range ids {
		versions = append(versions, Version{Key: key, ID: id})
	}
	return versions
}

func makeSequenced(id string, sequence uint64) SequencedVersion {
	return SequencedVersion{Version{Key: "k", ID: id}, sequence}
}

func TestCompare(t *testing.T) {
	t.Parallel()
	first, second, null := makeSequenced("a", 100), makeSequenced("b", 400), makeSequenced("null", 50)
	changed := Version{Key: "k", ID: "a", Size: 1}
	for name, test := range map[string]struct {
		listed   []Version
		local    []LocalVersion
		expected Plan
	}{
		"new key": {makeVersions("k", "b", "a"), nil,
			Plan{Additions: []SequencedVersion{makeSequenced("a", sequenceGap), makeSequenced("b", 2*sequenceGap)}}},
		"equal key": {makeVersions("k", "b", "a", "null"), []LocalVersion{{null, false}, {first, false}, {second, true}}, Plan{}},
		"beneath imported versions": {makeVersions("k", "b", "z", "y", "a", "x"), []LocalVersion{{first, true}, {second, true}},
			Plan{Additions: []SequencedVersion{makeSequenced("x", 50), makeSequenced("y", 200), makeSequenced("z", 300)}}},
		"null version moves past a locked one": {makeVersions("k", "null", "a"), []LocalVersion{{null, false}, {first, true}},
			Plan{Removals: []SequencedVersion{null}, Additions: []SequencedVersion{makeSequenced("null", 100+sequenceGap)}}},
		"null version moves down": {makeVersions("k", "a", "null"), []LocalVersion{{first, true}, {makeSequenced("null", 200), false}},
			Plan{Removals: []SequencedVersion{makeSequenced("null", 200)}, Additions: []SequencedVersion{null}}},
		"source changes the order": {makeVersions("k", "a", "b"), []LocalVersion{{first, false}, {second, false}},
			Plan{Removals: []SequencedVersion{first}, Additions: []SequencedVersion{makeSequenced("a", 400+sequenceGap)}}},
		"locked version is absent": {makeVersions("k", "x"), []LocalVersion{{first, true}},
			Plan{Additions: []SequencedVersion{makeSequenced("x", 100+sequenceGap)}, Skips: []Skip{{first.Version, SkipLockedAbsent}}}},
		"locked version has changed": {[]Version{changed}, []LocalVersion{{first, true}}, Plan{Skips: []Skip{{first.Version, SkipLockedChanged}}}},
		"gap is exhausted": {makeVersions("k", "b", "y", "x", "a"), []LocalVersion{{first, false}, {makeSequenced("b", 102), false}},
			Plan{Additions: []SequencedVersion{makeSequenced("x", 101)}, Skips: []Skip{{Version{Key: "k", ID: "y"}, SkipNoFreeSequence}}}},
	} {
		require.Equal(t, test.expected, Compare(test.listed, test.local), name)
	}
}

func TestSequenceLimitIsThatOfTheFirstEpoch(t *testing.T) {
	t.Parallel()
	lastEpoch, _ := object.SplitVersionSequence(sequenceLimit - 1)
	nextEpoch, _ := object.SplitVersionSequence(sequenceLimit)
	require.Equal(t, []uint32{0, 1}, []uint32{lastEpoch, nextEpoch})
}

func TestScannerHoldsAKeyAcrossShortAndEmptyPages(t *testing.T) {
	t.Parallel()
	scanner := NewScanner("a")
	require.Equal(t, Marker{Key: "a"}, scanner.GetMarker())
	for _, step := range []struct {
		page     Page
		expected Window
	}{
		{Page{slices.Concat(makeVersions("b", "1"), makeVersions("c", "1")), &Marker{"opaque 1", "1"}},
			Window{AfterKey: "a", LastKey: "b", Versions: makeVersions("b", "1")}},
		{Page{nil, &Marker{"opaque 2", ""}}, Window{AfterKey: "b", LastKey: "b"}},
		{Page{makeVersions("c", "2"), &Marker{"opaque 3", "2"}}, Window{AfterKey: "b", LastKey: "b"}},
	} {
		window, err := scanner.AddPage(step.page)
		require.NoError(t, err)
		require.Equal(t, step.expected, window)
		require.Equal(t, *step.page.Next, scanner.GetMarker())
	}
	window, err := scanner.AddPage(Page{})
	require.NoError(t, err)
	require.Equal(t, Window{AfterKey: "b", LastKey: "c", IsLast: true, Versions: makeVersions("c", "1", "2")}, window)
}

func TestScannerRejectsInvalidListings(t *testing.T) {
	t.Parallel()
	for _, versions := range [][]Version{
		makeVersions("a", "1"), makeVersions("b", "1", "2", "1"), slices.Concat(makeVersions("c", "1"), makeVersions("b", "1")),
	} {
		_, err := NewScanner("a").AddPage(Page{Versions: versions})
		require.ErrorIs(t, err, ErrInconsistentListing)
	}
	versions := make([]Version, MaxKeyVersionCount+1)
	for index := range versions {
		versions[index] = Version{Key: "k", ID: strconv.Itoa(index)}
	}
	scanner := NewScanner("")
	window, err := scanner.AddPage(Page{Versions: versions})
	require.NoError(t, err)
	require.Equal(t, Window{LastKey: "k", OversizedKey: "k"}, window)
	require.Equal(t, Marker{Key: "k"}, scanner.GetMarker())
}
