package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rangestore/rangestore/test/fault/history"
)

// makeRecovery returns a failure from 100 to 110 that is reported to lose the writes from 50 on. Deletions resume from 200 to 210.
func makeRecovery() Recovery {
	return Recovery{FailureStart: 100, FailureEnd: 110, RecoveryEnd: 115, ResumeStart: 200, ResumeEnd: 210,
		RebuiltSpans: []RebuiltSpan{{Span{"k", "l"}, 50}}}
}

func bindRecovery(recovery Recovery) func(operations) Violations {
	return func(recorded operations) Violations {
		_, violations := CheckRecovery(recorded, recovery)
		return violations.OmitIncomplete()
	}
}

func newMissingRead(call time.Duration, version int) *history.Operation {
	return newFailure(call, call+1, history.Request{Kind: history.GetObject, VersionID: getVersionID(version)}, "NoSuchVersion")
}

func newRefusedDeletion(call time.Duration) *history.Operation {
	return newFailure(call, call+1, newDeletion(0, 0).Request, "AccessDenied")
}

// newRepeatedPut writes content 2 as version 2. Its retry returns retryVersion.
func newRepeatedPut(call, retryCall time.Duration, retryVersion int) *history.Operation {
	return modifyOperation(newPut(call, call+1, 2), func(o *history.Operation) {
		o.OtherAttempts = []history.Attempt{newPut(retryCall, retryCall+1, retryVersion).Attempt}
	})
}

func TestCheckRecoveryOfVersions(t *testing.T) {
	newListing := func(versions ...int) *history.Operation {
		return newOperation(120, 121, history.Request{Kind: history.ListVersions}, newInventory(versions...).Response)
	}
	runCases(t, bindRecovery(makeRecovery()), operations{newPut(1, 2, 1)}, []testCase{
		{"no loss", "", operations{newPut(60, 61, 2), newListing(2, 1)}},
		{"lost suffix", "", operations{newPut(60, 61, 2), newRead(62, 63, 2), newPut(64, 65, 3), newListing(1), newUpdate(122, 123, 1, 4)}},
		{"loss of a write that overlaps the failure", "", operations{newPut(105, 115, 2), newListing(1)}},
		{"lost write before one that overlaps the failure", "", operations{newPut(60, 61, 2), newPut(105, 115, 3), newListing(3, 1)}},
		{"gap", StaleEntry, operations{newPut(60, 61, 2), newPut(64, 65, 3), newListing(3, 1)}},
		{"loss before the reported time", ExcessLoss, operations{newPut(48, 49, 2), newMissingRead(120, 2)}},
		{"loss before the failure", LostVersion, operations{newPut(60, 61, 2), newMissingRead(70, 2)}},
		{"loss of a later write", LostVersion, operations{newPut(111, 112, 2), newMissingRead(120, 2)}},
		{"loss of a recovered write", LostVersion, operations{newPut(60, 61, 2), newListing(2, 1), newMissingRead(300, 2)}},
		{"lost write returns", UnexpectedVersion, operations{newPut(60, 61, 2), newListing(1), newVersionRead(300, 301, 2)}},
		{"unreadable bytes", LostVersion, operations{{Request: newMissingRead(0, 1).Request, IsTimedOut: true}}},
		{"other bytes", WrongContent, operations{modifyOperation(newVersionRead(120, 121, 1), func(o *history.Operation) {
			o.Response.Content = getContent(2)
		})}},
		{"stale read", StaleRead, operations{newPut(120, 121, 2), newRead(122, 123, 1)}},
		{"winner against a lost ETag", NotLinearizable, operations{newPut(60, 61, 2), newListing(1), newUpdate(122, 123, 2, 3)}},
		{"lost deletion", "", operations{newDeletion(60, 61), newVersionRead(120, 121, 1)}},
		{"old deletion is undone", ExcessLoss, operations{newDeletion(10, 11), newVersionRead(120, 121, 1)}},
		{"reused version ID", ReusedID, operations{newPut(60, 61, 2), newListing(1), newPut(122, 123, 2)}},
		{"retry of a lost write", "", operations{newRepeatedPut(60, 115, 3), newListing(3, 1)}},
		{"retry doubles a recovered write", StaleEntry, operations{newRepeatedPut(60, 115, 3), newListing(3, 2, 1)}},
		{"retry after the recovery", ChangedOutcome, operations{newRepeatedPut(120, 130, 3)}},
	})
}

func TestCheckRecoveryBoundsTheLoss(t *testing.T) {
	lost := operations{newPut(60, 61, 1), newMissingRead(time.Minute, 1)}
	loss, violations := CheckRecovery(lost, makeRecovery())
	assert.Empty(t, violations)
	assert.Equal(t, Loss{MutationCount: 1, MaxAge: 39}, loss)
	_, violations = CheckRecovery(lost[:1], makeRecovery())
	assert.Contains(t, violations.String(), UnverifiedVersion)

	for name, modifyRecovery := range map[string]func(*Recovery){
		"unreported span": func(r *Recovery) { r.RebuiltSpans[0].Span = Span{"", "k"} },
		"quorum":          func(r *Recovery) { r.QuorumSpans = []Span{{"k", ""}} },
		"reported, but older than the lag": func(r *Recovery) {
			r.FailureStart, r.FailureEnd = MaxArchiveLag+62, MaxArchiveLag+63
		},
	} {
		recovery := makeRecovery()
		modifyRecovery(&recovery)
		assert.Contains(t, bindRecovery(recovery)(lost).String(), ExcessLoss, name)
	}
}

func TestCheckRecoveryOfLocks(t *testing.T) {
	newLock := func(protectedUntil time.Duration) *history.Lock {
		return &history.Lock{Mode: history.Compliance, RetainUntil: time.Unix(int64(protectedUntil), 0), ProtectedUntil: protectedUntil}
	}
	newExtension := func(call time.Duration) *history.Operation {
		return newOperation(call, call+1, history.Request{Kind: history.PutRetention, VersionID: "v1", Lock: newLock(1000)}, history.Response{})
	}
	readOfFirstLock := newOperation(120, 121, history.Request{Kind: history.GetRetention, VersionID: "v1"}, history.Response{Lock: newLock(90)})
	lockedPut := newWrite(1, 2, history.Request{Kind: history.PutObject, Lock: newLock(90)}, 1)
	runCases(t, bindRecovery(makeRecovery()), operations{lockedPut}, []testCase{
		{"lost extension", "", operations{newExtension(60), readOfFirstLock, newRefusedDeletion(130), newDeletion(300, 301)}},
		{"deletion during the hold", HeldDeletion, operations{newExtension(60), readOfFirstLock, newDeletion(130, 131)}},
		{"old extension is lost", ExcessLoss, operations{newExtension(10), readOfFirstLock}},
		{"old extension is ignored", ExcessLoss, operations{newExtension(10), newDeletion(300, 301)}},
		{"later extension is lost", WeakenedLock, operations{newExtension(115), readOfFirstLock}},
		{"later extension is ignored", LockedDeletion, operations{newExtension(115), newDeletion(300, 301)}},
	})
	runCases(t, bindRecovery(makeRecovery()), operations{newPut(1, 2, 1)}, []testCase{
		{"hold", "", operations{newRefusedDeletion(120), newRefusedDeletion(205), newDeletion(207, 208)}},
		{"hold does not end", UnexpectedResponse, operations{newRefusedDeletion(211)}},
	})
}

func TestCheckRecoveryOfUploads(t *testing.T) {
	newCreation := func(call time.Duration, uploadID string) *history.Operation {
		return newOperation(call, call+1, history.Request{Kind: history.CreateUpload}, history.Response{UploadID: uploadID})
	}
	newPart := func(call time.Duration) *history.Operation {
		return newOperation(call, call+1, history.Request{Kind: history.UploadPart, UploadID: "u1", PartNumber: 1}, history.Response{ETag: "p"})
	}
	newAbort := func(call time.Duration, uploadID string) *history.Operation {
		return newOperation(call, call+1, history.Request{Kind: history.AbortUpload, UploadID: uploadID}, history.Response{})
	}
	newRefusedAbort := func(call time.Duration, uploadID string) *history.Operation {
		return newFailure(call, call+1, history.Request{Kind: history.AbortUpload, UploadID: uploadID}, "AccessDenied")
	}
	completion := history.Request{Kind: history.CompleteUpload, UploadID: "u1", PartETags: []string{"p"}}
	listing := newOperation(120, 121, history.Request{Kind: history.ListUploads},
		history.Response{Page: &history.Page{Entries: []history.Entry{{Key: "k", VersionID: "u1"}}}})
	runCases(t, bindRecovery(makeRecovery()), operations{newCreation(1, "u1")}, []testCase{
		{"lost completion", "", operations{newPart(10), newWrite(60, 61, completion, 1), listing, newWrite(130, 131, completion, 2)}},
		{"completed and open", UnexpectedVersion, operations{newPart(10), newWrite(60, 61, completion, 1), listing, newVersionRead(130, 131, 1)}},
		{"lost part", "", operations{newPart(60), newFailure(120, 121, completion, "InvalidPart")}},
		{"old part is lost", ExcessLoss, operations{newPart(10), newFailure(120, 121, completion, "InvalidPart")}},
		{"old upload is lost", ExcessLoss, operations{newPart(60), newFailure(120, 121, completion, "NoSuchUpload")}},
		{"held abort", "", operations{newRefusedAbort(116, "u1"), listing}},
		{"abort during the hold", HeldDeletion, operations{newAbort(116, "u1")}},
		{"abort of an upload from during the recovery", "", operations{newCreation(111, "u2"), newAbort(116, "u2")}},
		{"abort after the hold", "", operations{newAbort(211, "u1")}},
		{"held abort of a later upload", UnexpectedResponse, operations{newCreation(120, "u2"), newRefusedAbort(130, "u2")}},
		{"held abort after the hold", UnexpectedResponse, operations{newRefusedAbort(211, "u1")}},
		{"reused upload ID", ReusedID, operations{newCreation(60, "u2"), listing, newCreation(130, "u2")}},
	})
}

func TestCheckRecoveryOfConsumedETag(t *testing.T) {
	deletion := newOperation(5, 6, history.Request{Kind: history.DeleteObject, VersionID: "v2"}, history.Response{})
	runCases(t, bindRecovery(makeRecovery()), operations{newPut(1, 2, 1), newUpdate(3, 4, 1, 2), deletion}, []testCase{
		{"other ETag", "", operations{newRejection(7, 8, 1), modifyOperation(newRead(9, 10, 1), func(o *history.Operation) {
			o.Response.ETag = "other"
		})}},
		{"same ETag", StaleRead, operations{newRead(9, 10, 1)}},
		{"second winner", NotLinearizable, operations{newUpdate(7, 8, 1, 3)}},
		{"same ETag by ID", WrongContent, operations{newVersionRead(9, 10, 1)}},
	})
	lockedPut := modifyOperation(newPut(1, 2, 1), func(o *history.Operation) { o.Request.Lock = &history.Lock{ProtectedUntil: 1000} })
	runCases(t, bindRecovery(makeRecovery()), operations{lockedPut, newUpdate(3, 4, 1, 2), deletion}, []testCase{
		{"locked version keeps its ETag by ID", "", operations{newVersionRead(9, 10, 1)}},
		{"locked version has another ETag by ID", WrongContent, operations{modifyOperation(newVersionRead(9, 10, 1), func(o *history.Operation) {
			o.Response.ETag = "other"
		})}},
		{"locked version has the same ETag by key", StaleRead, operations{newRead(9, 10, 1)}},
	})
}

func TestCheckResponsesDuringDeletionHold(t *testing.T) {
	runCases(t, CheckResponses, nil, []testCase{
		{"hold", "", operations{modifyOperation(newRefusedDeletion(1), func(o *history.Operation) { o.MayBeHeld = true })}},
		{"no hold", UnexpectedResponse, operations{newRefusedDeletion(1)}},
	})
}
