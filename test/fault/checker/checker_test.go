package checker

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rangestore/rangestore/test/fault/history"
)

type operations = []*history.Operation

// In these histories, version n has content ID n, ETag "en" and version ID "vn".
func getContent(version int) history.Content { return history.Content{ID: uint64(version), Size: 16} }
func getETag(version int) string             { return fmt.Sprintf("e%d", version) }
func getVersionID(version int) string        { return fmt.Sprintf("v%d", version) }

func newOperation(call, end time.Duration, request history.Request, response history.Response) *history.Operation {
	if request.Key == "" && request.Listing == nil {
		request.Key = "k"
	}
	if response.Status == 0 {
		response.Status = http.StatusOK
	}
	return &history.Operation{Request: request, Attempt: history.Attempt{Call: call, Return: end, Response: response}}
}

func newWrite(call, end time.Duration, request history.Request, version int) *history.Operation {
	request.Content = getContent(version)
	return newOperation(call, end, request, history.Response{ETag: getETag(version), VersionID: getVersionID(version)})
}

func newPut(call, end time.Duration, version int) *history.Operation {
	return newWrite(call, end, history.Request{Kind: history.PutObject}, version)
}

func newUpdate(call, end time.Duration, previous, version int) *history.Operation {
	return newWrite(call, end, history.Request{Kind: history.PutObject, IfMatch: getETag(previous)}, version)
}

func newFailure(call, end time.Duration, request history.Request, code string) *history.Operation {
	return newOperation(call, end, request, history.Response{Status: http.StatusBadRequest, Code: code})
}

func newRejection(call, end time.Duration, previous int) *history.Operation {
	return newFailure(call, end, history.Request{Kind: history.PutObject, IfMatch: getETag(previous)}, "PreconditionFailed")
}

func newRead(call, end time.Duration, version int) *history.Operation {
	return newOperation(call, end, history.Request{Kind: history.GetObject},
		history.Response{ETag: getETag(version), VersionID: getVersionID(version), Content: getContent(version)})
}

func newVersionRead(call, end time.Duration, version int) *history.Operation {
	read := newRead(call, end, version)
	read.Request.VersionID = getVersionID(version)
	return read
}

// newDeletion deletes version 1.
func newDeletion(call, end time.Duration) *history.Operation {
	return newOperation(call, end, history.Request{Kind: history.DeleteObject, VersionID: "v1"}, history.Response{})
}

func newVersionEntry(key string, version int) history.Entry {
	return history.Entry{Key: key, VersionID: getVersionID(version), ETag: getETag(version)}
}

func newInventory(versions ...int) *history.Operation {
	page := &history.Page{}
	for _, version := range versions {
		page.Entries = append(page.Entries, newVersionEntry("k", version))
	}
	return newOperation(0, 0, history.Request{Kind: history.Inventory}, history.Response{Page: page})
}

func modifyOperation(operation *history.Operation, change func(*history.Operation)) *history.Operation {
	change(operation)
	return operation
}

// testCase appends its operations to a valid history. An empty expected rule means that the result is valid too.
type testCase struct {
	name       string
	expected   Rule
	operations operations
}

func runCases(t *testing.T, check func(operations) Violations, initial operations, cases []testCase) {
	for _, current := range cases {
		t.Run(current.name, func(t *testing.T) {
			violations := check(append(append(operations{}, initial...), current.operations...))
			if current.expected == "" {
				assert.Empty(t, violations)
			} else {
				assert.Contains(t, violations.String(), current.expected)
			}
		})
	}
}

func TestCheckResponses(t *testing.T) {
	newRetriedPut := func(retry history.Response) operations {
		return operations{modifyOperation(newPut(1, 2, 1), func(o *history.Operation) { o.OtherAttempts = []history.Attempt{{Response: retry}} })}
	}
	runCases(t, CheckResponses, nil, []testCase{
		{"same outcome", "", newRetriedPut(newPut(1, 2, 1).Response)},
		{"failed attempt", "", newRetriedPut(history.Response{Status: http.StatusServiceUnavailable})},
		{"second version", ChangedOutcome, newRetriedPut(newPut(1, 2, 2).Response)},
		{"rejected retry", ChangedOutcome, newRetriedPut(newRejection(1, 2, 1).Response)},
		{"no response", NoResponse, operations{{}}},
		{"missing bucket", UnexpectedResponse, operations{newFailure(1, 2, history.Request{Kind: history.GetObject}, "NoSuchBucket")}},
		{"corrupt body", WrongContent, operations{modifyOperation(newRead(1, 2, 1), func(o *history.Operation) { o.Response.IsCorrupt = true })}},
	})
}

func TestCheckVersions(t *testing.T) {
	missingRead := newFailure(10, 12, history.Request{Kind: history.GetObject, VersionID: "v1"}, "NoSuchVersion")
	runCases(t, CheckVersions, operations{newPut(1, 2, 1), newVersionRead(3, 4, 1)}, []testCase{
		{"intact", "", operations{newInventory(1)}},
		{"read concurrent with deletion", "", operations{newDeletion(11, 13), missingRead, newVersionRead(12, 14, 1), newInventory()}},
		{"missing before deletion", LostVersion, operations{missingRead, newDeletion(13, 14)}},
		{"unreadable", LostVersion, operations{{Request: missingRead.Request, IsTimedOut: true}}},
		{"missing from inventory", LostVersion, operations{newInventory()}},
		{"doubled write", UnexpectedVersion, operations{newInventory(2, 1)}},
		{"aborted upload is readable", UnexpectedVersion, operations{newRead(5, 6, 2)}},
		{"deleted version is listed", UnexpectedVersion, operations{newDeletion(5, 6), newInventory(1)}},
		{"deleted version is readable", StaleRead, operations{newDeletion(5, 6), newVersionRead(7, 8, 1)}},
		{"other content", WrongContent, operations{modifyOperation(newRead(5, 6, 1), func(o *history.Operation) { o.Response.Content.ID++ })}},
		{"reused version ID", UnexpectedResponse, operations{newPut(5, 6, 1)}},
		{"not read back", UnverifiedVersion, operations{newPut(5, 6, 2)}},
	})
}

func TestCheckManifest(t *testing.T) {
	creation := history.Request{Kind: history.PutObject, IfNoneMatch: true}
	var longChain operations
	for version := 3; version < 3*windowSize; version++ {
		now := time.Duration(10 * version)
		longChain = append(longChain, newUpdate(now, now+5, version-1, version), newRejection(now, now+6, version-1), newRead(now+1, now+2, version-1))
	}
	runCases(t, CheckManifest, operations{newWrite(1, 2, creation, 1), newUpdate(10, 20, 1, 2)}, []testCase{
		{"concurrent observations", "", operations{newRead(11, 14, 1), newRead(13, 15, 2), newRejection(3, 16, 1), newInventory(2, 1)}},
		{"several windows", "", longChain},
		{"stale read across windows", StaleRead, append(operations{newRead(time.Hour, time.Hour+1, 1)}, longChain...)},
		{"two winners", MultipleWinners, operations{newUpdate(10, 20, 1, 3)}},
		{"two creators", MultipleWinners, operations{newWrite(1, 2, creation, 3)}},
		{"stale read", StaleRead, operations{newRead(21, 22, 1)}},
		{"reads go back", StaleRead, operations{newRead(11, 12, 2), newRead(13, 14, 1)}},
		{"read after rejection", StaleRead, operations{newRejection(11, 12, 1), newRead(13, 14, 1)}},
		{"read before write", NotLinearizable, operations{newRead(3, 4, 2)}},
		{"rejection before winner", NotLinearizable, operations{newRejection(3, 4, 1)}},
		{"rejection without winner", NotLinearizable, operations{newRejection(21, 22, 2)}},
		{"rejected write is visible", NotLinearizable, operations{newUpdate(30, 31, 3, 4)}},
		{"inventory order", PageOrder, operations{newInventory(1, 2)}},
	})
}

func TestCheckRegisters(t *testing.T) {
	deletion := newOperation(3, 4, history.Request{Kind: history.DeleteObject}, history.Response{})
	emptyPage := newOperation(5, 6, history.Request{Kind: history.ListObjectsV2, Key: "k"}, history.Response{Page: &history.Page{}})
	runCases(t, CheckRegisters, operations{newPut(1, 2, 1)}, []testCase{
		{"concurrent writes", "", operations{newPut(3, 9, 2), newUpdate(3, 9, 1, 3), newRead(4, 5, 3), newRead(10, 11, 2)}},
		{"deleted key", "", operations{deletion, emptyPage, newFailure(5, 6, history.Request{Kind: history.GetObject}, "NoSuchKey")}},
		{"stale read", NotLinearizable, operations{newPut(3, 4, 2), newRead(5, 6, 1)}},
		{"stale listing", NotLinearizable, operations{emptyPage}},
		{"update of a deleted key", NotLinearizable, operations{deletion, newUpdate(5, 6, 1, 2)}},
		{"creation of an existing key", NotLinearizable, operations{newWrite(3, 4, history.Request{Kind: history.PutObject, IfNoneMatch: true}, 2)}},
		{"wrong rejection", NotLinearizable, operations{newRejection(3, 4, 1)}},
		{"ETag recurs", MultipleWinners, operations{newUpdate(3, 4, 1, 2), newPut(5, 6, 1), newUpdate(7, 8, 1, 3)}},
	})
}

func TestCheckUploads(t *testing.T) {
	const lifecycleDay = 100
	complete, abort := history.Request{Kind: history.CompleteUpload}, history.Request{Kind: history.AbortUpload}
	creation := newOperation(1, 2, history.Request{Kind: history.CreateUpload, MayExpire: true}, history.Response{UploadID: "u1"})
	newPage := func(uploadID string) *history.Operation {
		return newOperation(10, 11, history.Request{Kind: history.ListUploads},
			history.Response{Page: &history.Page{Entries: []history.Entry{{Key: "k", VersionID: uploadID}}}})
	}
	runCases(t, func(all operations) Violations { return CheckUploads(all, lifecycleDay) }, operations{creation}, []testCase{
		{"completion wins", "", operations{newWrite(3, 5, complete, 1), newFailure(3, 4, abort, "NoSuchUpload")}},
		{"lifecycle wins", "", operations{newPage("u1"), newFailure(200, 201, complete, "NoSuchUpload")}},
		{"both win", AbortedUpload, operations{newWrite(3, 5, complete, 1), newOperation(3, 5, abort, history.Response{})}},
		{"neither wins", LostUpload, operations{newFailure(3, 4, complete, "NoSuchUpload"), newFailure(3, 4, abort, "NoSuchUpload")}},
		{"lost part", LostUpload, operations{newFailure(3, 4, complete, "InvalidPart")}},
		{"invisible completion", StaleRead, operations{newWrite(3, 4, complete, 1), newFailure(5, 6, history.Request{Kind: history.GetObject}, "NoSuchKey")}},
		{"part after completion", NotLinearizable, operations{newWrite(3, 4, complete, 1), newWrite(5, 6, history.Request{Kind: history.UploadPart}, 2)}},
		{"doubled creation", LeakedUpload, operations{newPage("u2")}},
		{"aborted upload is listed", LeakedUpload, operations{newOperation(3, 4, abort, history.Response{}), newPage("u1")}},
	})
}

func TestCheckListings(t *testing.T) {
	newKeyPut := func(call, end time.Duration, key string, version int) *history.Operation {
		return newWrite(call, end, history.Request{Kind: history.PutObject, Key: key}, version)
	}
	newPage := func(kind history.Kind, listing history.Listing, isTruncated bool, entries ...history.Entry) operations {
		return operations{newOperation(10, 12, history.Request{Kind: kind, Listing: &listing},
			history.Response{Page: &history.Page{Entries: entries, IsTruncated: isTruncated}})}
	}
	initial := operations{newKeyPut(1, 2, "a", 1), newKeyPut(3, 4, "a", 2), newKeyPut(1, 2, "b/1", 3), newKeyPut(1, 2, "b/2", 4),
		newKeyPut(9, 11, "c", 5), newKeyPut(13, 14, "e", 6), newKeyPut(1, 2, "d/1", 7),
		newOperation(3, 4, history.Request{Kind: history.DeleteObject, Key: "d/1"}, history.Response{VersionID: "v8"})}
	a, b1, b2, c := history.Entry{Key: "a", ETag: "e2"}, history.Entry{Key: "b/1", ETag: "e3"}, history.Entry{Key: "b/2", ETag: "e4"},
		history.Entry{Key: "c", ETag: "e5"}
	prefixB, prefixD := history.Entry{Key: "b/", IsPrefix: true}, history.Entry{Key: "d/", IsPrefix: true}
	all, two, grouped := history.Listing{PageSize: 9}, history.Listing{PageSize: 2}, history.Listing{PageSize: 9, Delimiter: "/"}
	const objects, versions = history.ListObjectsV2, history.ListVersions
	runCases(t, CheckListings, initial, []testCase{
		{"with concurrent write", "", newPage(objects, all, false, a, b1, b2, c)},
		{"without concurrent write", "", newPage(objects, all, false, a, b1, b2)},
		{"truncated", "", newPage(objects, two, true, a, b1)},
		{"grouped", "", newPage(objects, grouped, false, a, prefixB)},
		{"after a prefix", "", newPage(objects, history.Listing{PageSize: 9, Delimiter: "/", After: prefixB}, false)},
		{"versions", "", newPage(versions, history.Listing{PageSize: 2, After: newVersionEntry("a", 2)}, true, newVersionEntry("a", 1), newVersionEntry("b/1", 3))},
		{"skip", SkippedEntry, newPage(objects, two, true, a, b2)},
		{"skip between pages", SkippedEntry, newPage(objects, history.Listing{PageSize: 9, After: a}, false, b2)},
		{"early end", SkippedEntry, newPage(objects, all, false, a, b1)},
		{"skipped prefix", SkippedEntry, newPage(objects, grouped, false, a)},
		{"skipped version", SkippedEntry, newPage(versions, two, true, newVersionEntry("a", 2), newVersionEntry("b/1", 3))},
		{"skipped delete marker", SkippedEntry, newPage(versions, history.Listing{PageSize: 9, Prefix: "d"}, false, newVersionEntry("d/1", 7))},
		{"repeat between pages", PageOrder, newPage(objects, history.Listing{PageSize: 9, After: b1}, false, b1, b2)},
		{"repeated prefix", PageOrder, newPage(objects, grouped, false, a, prefixB, prefixB)},
		{"unsorted", PageOrder, newPage(objects, all, false, a, b2, b1)},
		{"oldest version first", PageOrder, newPage(versions, two, true, newVersionEntry("a", 1), newVersionEntry("a", 2))},
		{"short page", PageSize, newPage(objects, two, true, a)},
		{"stale ETag", StaleEntry, newPage(objects, two, true, history.Entry{Key: "a", ETag: "e1"}, b1)},
		{"prefix of deleted keys", StaleEntry, newPage(objects, grouped, false, a, prefixB, prefixD)},
		{"future write", StaleEntry, newPage(objects, all, false, a, b1, b2, history.Entry{Key: "e", ETag: "e6"})},
	})
}

func TestCheckLocks(t *testing.T) {
	newLock := func(mode string, seconds int64) *history.Lock {
		return &history.Lock{Mode: mode, RetainUntil: time.Unix(seconds, 0), ProtectedUntil: 100}
	}
	newRetentionChange := func(call time.Duration, lock *history.Lock) *history.Operation {
		return newOperation(call, call+1, history.Request{Kind: history.PutRetention, VersionID: "v1", Lock: lock}, history.Response{})
	}
	retentionRead := newOperation(5, 6, history.Request{Kind: history.GetRetention, VersionID: "v1"}, history.Response{Lock: newLock(history.Compliance, 50)})
	initial := newWrite(1, 2, history.Request{Kind: history.PutObject, Lock: newLock(history.Compliance, 50)}, 1)
	runCases(t, CheckLocks, operations{initial}, []testCase{
		{"extension and expiry", "", operations{retentionRead, newRetentionChange(7, newLock(history.Compliance, 60)), newDeletion(99, 101)}},
		{"deletion", LockedDeletion, operations{newDeletion(3, 4)}},
		{"disappearance", LockedDeletion, operations{newFailure(3, 4, history.Request{Kind: history.GetObject, VersionID: "v1"}, "NoSuchVersion")}},
		{"shortening", WeakenedLock, operations{newRetentionChange(3, newLock(history.Compliance, 49))}},
		{"downgrade", WeakenedLock, operations{newRetentionChange(3, newLock(history.Governance, 60))}},
		{"lost extension", WeakenedLock, operations{newRetentionChange(3, newLock(history.Compliance, 60)), retentionRead}},
		{"bucket deletion", WeakenedLock, operations{newOperation(3, 4, history.Request{Kind: history.DeleteBucket}, history.Response{})}},
	})
}

func TestFindLongestWriteGap(t *testing.T) {
	writes := operations{newPut(0, 10, 1), newPut(5, 40, 2), newRejection(20, 25, 1), newPut(41, 45, 3)}
	gap, start := FindLongestWriteGap(writes, 50)
	assert.Equal(t, []time.Duration{30, 10}, []time.Duration{gap, start})
	gap, start = FindLongestWriteGap(writes, 100)
	assert.Equal(t, []time.Duration{55, 45}, []time.Duration{gap, start})
}
