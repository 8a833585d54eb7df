package gateway

import (
	"cmp"
	"slices"
	"strings"
)

// deleteScope distinguishes the tokens of the deletions in one request. DeleteObject has the zero value.
type deleteScope struct {
	// position counts the items of DeleteObjects from 1. It scopes their tokens below cluster version 4.
	position int
	// rank counts the items with the same key from 1, and does not depend on their order in the request.
	rank int
}

func listDeleteScopes(items []DeleteItem) []deleteScope {
	order, scopes := make([]int, len(items)), make([]deleteScope, len(items))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(leftIndex, rightIndex int) int {
		left, right := &items[leftIndex], &items[rightIndex]
		return cmp.Or(strings.Compare(left.Key, right.Key), strings.Compare(left.VersionID, right.VersionID),
			slices.Compare(left.Precondition.GetIfMatch(), right.Precondition.GetIfMatch()))
	})
	rank := 0
	for sortedIndex, index := range order {
		if rank++; sortedIndex > 0 && items[order[sortedIndex-1]].Key != items[index].Key {
			rank = 1
		}
		scopes[index] = deleteScope{position: index + 1, rank: rank}
	}
	return scopes
}
