package checker

import (
	"net/http"
	"testing"

	"github.com/rangestore/rangestore/test/fault/history"
)

// dropResponse makes the outcome of operation unknown.
func dropResponse(operation *history.Operation) *history.Operation {
	operation.Response = history.Response{Status: http.StatusServiceUnavailable}
	return operation
}

func TestPendingMutationExplainsOnlyItsOwnEffect(t *testing.T) {
	t.Run("versions", func(t *testing.T) {
		missingRead := newFailure(10, 12, history.Request{Kind: history.GetObject, VersionID: "v1"}, "NoSuchVersion")
		check := func(all operations) Violations { return CheckVersions(all).OmitIncomplete() }
		runCases(t, check, operations{newPut(1, 2, 1)}, []testCase{
			{"applied deletion", "", operations{dropResponse(newDeletion(5, 6)), missingRead}},
			{"unapplied deletion", "", operations{dropResponse(newDeletion(5, 6)), newVersionRead(7, 8, 1), newInventory(1)}},
			{"read of applied put", "", operations{dropResponse(newPut(3, 4, 2)), newVersionRead(5, 6, 2)}},
			{"missing before deletion", LostVersion, operations{missingRead, dropResponse(newDeletion(13, 14))}},
			{"applied put", "", operations{dropResponse(newPut(3, 4, 2)), newRead(5, 6, 2)}},
			{"read before put", UnexpectedVersion, operations{dropResponse(newPut(7, 8, 2)), newRead(5, 6, 2)}},
			{"other content", UnexpectedVersion, operations{dropResponse(newPut(3, 4, 2)), newRead(5, 6, 3)}},
		})
	})
	t.Run("uploads", func(t *testing.T) {
		creation := newOperation(1, 2, history.Request{Kind: history.CreateUpload}, history.Response{UploadID: "u1"})
		abort := dropResponse(newOperation(5, 6, history.Request{Kind: history.AbortUpload}, history.Response{}))
		complete := history.Request{Kind: history.CompleteUpload}
		runCases(t, func(all operations) Violations { return CheckUploads(all, 0) }, operations{creation, abort}, []testCase{
			{"applied abort", "", operations{newFailure(7, 8, complete, "NoSuchUpload")}},
			{"unapplied abort", "", operations{newWrite(7, 8, complete, 1)}},
			{"missing before abort", LostUpload, operations{newFailure(3, 4, complete, "NoSuchUpload")}},
		})
	})
	t.Run("manifest", func(t *testing.T) {
		creation := newWrite(1, 2, history.Request{Kind: history.PutObject, IfNoneMatch: true}, 1)
		runCases(t, CheckManifest, operations{creation, dropResponse(newUpdate(5, 6, 1, 2))}, []testCase{
			{"unapplied update", "", operations{newRead(7, 8, 1), newUpdate(9, 10, 1, 3)}},
			{"applied update", "", operations{newRead(7, 8, 2), newUpdate(9, 10, 2, 3)}},
			{"rejection", "", operations{newRejection(7, 8, 1)}},
			{"rejection before update", NotLinearizable, operations{newRejection(3, 4, 1)}},
			{"two winners", MultipleWinners, operations{newRead(7, 8, 2), newUpdate(9, 10, 1, 3)}},
			{"reads go back", StaleRead, operations{newRead(7, 8, 2), newRead(9, 10, 1)}},
		})
	})
	t.Run("registers", func(t *testing.T) {
		runCases(t, CheckRegisters, operations{newPut(1, 2, 1), dropResponse(newPut(5, 6, 2))}, []testCase{
			{"unapplied put", "", operations{newRead(7, 8, 1)}},
			{"late put", "", operations{newRead(7, 8, 1), newRejection(9, 10, 1), newRead(11, 12, 2), newUpdate(13, 14, 2, 3)}},
			{"read before put", NotLinearizable, operations{newRead(3, 4, 2)}},
			{"other content", NotLinearizable, operations{newRead(7, 8, 3)}},
			{"reads go back", NotLinearizable, operations{newRead(7, 8, 2), newRead(9, 10, 1)}},
		})
	})
	t.Run("listings", func(t *testing.T) {
		newPage := func(entries ...history.Entry) *history.Operation {
			return newOperation(10, 12, history.Request{Kind: history.ListVersions, Listing: &history.Listing{PageSize: 9}},
				history.Response{Page: &history.Page{Entries: entries}})
		}
		first, second := newVersionEntry("k", 1), newVersionEntry("k", 2)
		runCases(t, CheckListings, operations{newPut(1, 2, 1)}, []testCase{
			{"applied and unapplied put", "", operations{dropResponse(newPut(3, 4, 2)), newPage(second, first), newPage(first)}},
			{"applied deletion", "", operations{dropResponse(newDeletion(3, 4)), newPage()}},
			{"listed before put", StaleEntry, operations{dropResponse(newPut(13, 14, 2)), newPage(second, first)}},
			{"skipped version", SkippedEntry, operations{dropResponse(newPut(3, 4, 2)), newPage(second)}},
			{"doubled put", StaleEntry, operations{dropResponse(newPut(3, 4, 2)), newPage(newVersionEntry("k", 3), second, first)}},
		})
	})
}
