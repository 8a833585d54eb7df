package scale

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysSortByIndex(t *testing.T) {
	for _, keyIndex := range []int{1, 999, 1000, 9_999_999, 10_000_000, 399_999_999} {
		require.True(t, slices.IsSorted([]string{FormatKey(keyIndex - 1), formatMarker(keyIndex), FormatKey(keyIndex)}), "key index %d", keyIndex)
	}
}

func TestCheckerRejectsWrongPages(t *testing.T) {
	dataset := Dataset{KeyCount: 5}
	visibilities := []visibility{visibilityRequired, visibilityForbidden, visibilityOptional, visibilityRequired, visibilityForbidden}
	checkPage := func(isTruncated bool, keyIndexes ...int) error {
		var names []string
		for _, keyIndex := range keyIndexes {
			names = append(names, FormatKey(keyIndex))
		}
		return dataset.checkNames(names, isTruncated, 0, 1, func(keyIndex int) visibility { return visibilities[keyIndex] }, func(int, int) error { return nil })
	}
	require.NoError(t, checkPage(false, 0, 3))
	require.NoError(t, checkPage(false, 0, 2, 3))
	for name, err := range map[string]error{
		"first key missing":    checkPage(false, 3),
		"last key missing":     checkPage(false, 0, 2),
		"deleted key":          checkPage(false, 0, 1, 3),
		"deleted last key":     checkPage(false, 0, 3, 4),
		"unknown key":          checkPage(false, 0, 3, 5),
		"repeated key":         checkPage(false, 0, 0, 3),
		"wrong order":          checkPage(false, 3, 0),
		"short truncated page": checkPage(true, 0),
	} {
		require.ErrorIs(t, err, ErrWrongAnswer, name)
	}
}
