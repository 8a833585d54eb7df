// Package checker checks recorded histories against the guarantees in
// docs/use/guarantees.md. Its functions are pure: they use no cluster and no clock.
//
// CheckResponses reports every operation without a definitive response. The
// other checkers allow such a mutation to take effect at any time after its call.
package checker

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/test/fault/history"
)

// Rule names a property that a history must have.
type Rule string

// The rules, each with the promise that it belongs to.
const (
	NoResponse         Rule = "progress: no definitive response"
	UnexpectedResponse Rule = "unexpected response"
	LostVersion        Rule = "P1: acknowledged version is missing"
	UnverifiedVersion  Rule = "P1: acknowledged version was never read back"
	LostUpload         Rule = "P1: acknowledged upload or part is missing"
	WrongContent       Rule = "P2: wrong content"
	UnexpectedVersion  Rule = "P2: visible version was not acknowledged, or was deleted"
	AbortedUpload      Rule = "P2: upload was both completed and aborted"
	ChangedOutcome     Rule = "P3: retry returned another outcome"
	LeakedUpload       Rule = "P3: open upload was not acknowledged, or was closed"
	MultipleWinners    Rule = "P3: several writers won against one ETag"
	NotLinearizable    Rule = "P3: history is not linearizable"
	StaleRead          Rule = "P4: stale read"
	PageOrder          Rule = "P4: page is out of order or repeats an entry"
	PageSize           Rule = "P4: page has the wrong size"
	SkippedEntry       Rule = "P4: page skips an entry"
	StaleEntry         Rule = "P4: page has a stale or unknown entry"
	LockedDeletion     Rule = "P5: locked version was deleted"
	WeakenedLock       Rule = "P5: lock was weakened"
	ExcessLoss         Rule = "recovery: lost mutation is unreported or older than the archive's lag"
	ReusedID           Rule = "recovery: version or upload ID was issued twice"
	HeldDeletion       Rule = "recovery: version was deleted before deletions were resumed"
)

// Violation is evidence that a history breaks a rule.
type Violation struct {
	Rule   Rule
	Detail string
}

// Violations is the result of a check; it is empty if the history is valid.
type Violations []Violation

func (v *Violations) addViolation(rule Rule, format string, arguments ...any) {
	*v = append(*v, Violation{rule, fmt.Sprintf(format, arguments...)})
}

// String returns the count and the first examples for each rule.
func (v Violations) String() string {
	const exampleCount = 3
	var text strings.Builder
	counts := map[Rule]int{}
	for _, violation := range v {
		counts[violation.Rule]++
	}
	printedCounts := map[Rule]int{}
	for _, violation := range v {
		if printedCounts[violation.Rule]++; printedCounts[violation.Rule] <= exampleCount {
			fmt.Fprintf(&text, "%s (%d of %d): %s\n", violation.Rule, printedCounts[violation.Rule], counts[violation.Rule], violation.Detail)
		}
	}
	return text.String()
}

type objectID struct{ bucket, key string }

type versionID struct {
	objectID
	version string
}

func getObjectID(operation *history.Operation) objectID {
	return objectID{operation.Request.Bucket, operation.Request.Key}
}

// CheckResponses checks that every operation has a definitive response of a
// kind that its request permits, and that every retry got the original outcome.
func CheckResponses(operations []*history.Operation) (violations Violations) {
	for _, operation := range operations {
		response := &operation.Response
		switch {
		case !response.IsDefinitive():
			violations.addViolation(NoResponse, "%v", operation)
		case response.IsCorrupt:
			violations.addViolation(WrongContent, "%v", operation)
		case operation.MayBeHeld && response.Code == "AccessDenied":
		case !response.IsSuccess() && !slices.Contains(listPermittedCodes(&operation.Request), response.Code):
			violations.addViolation(UnexpectedResponse, "%v", operation)
		}
		for _, retry := range operation.OtherAttempts {
			if operation.Request.Kind.HasToken() && retry.Response.IsDefinitive() && retry.Response != *response {
				violations.addViolation(ChangedOutcome, "retry returned %+v: %v", retry.Response, operation)
			}
		}
	}
	return violations
}

// listPermittedCodes returns the error codes that a request can get in some state of its key.
func listPermittedCodes(request *history.Request) (codes []string) {
	if request.IfMatch != "" || request.IfNoneMatch {
		codes = append(codes, "PreconditionFailed", "NoSuchKey")
	}
	if request.Lock != nil {
		// The date is rejected if the cluster's wall clock has passed it.
		codes = append(codes, "InvalidArgument", "InvalidRequest")
	}
	switch request.Kind {
	case history.CreateBucket:
		return []string{"BucketAlreadyOwnedByYou"}
	case history.DeleteBucket:
		return []string{"BucketNotEmpty"}
	case history.SuspendVersioning:
		return []string{"InvalidBucketState"}
	case history.GetObject:
		return []string{"NoSuchKey", "NoSuchVersion"}
	case history.UploadPart, history.AbortUpload:
		return []string{"NoSuchUpload"}
	case history.CompleteUpload:
		return append(codes, "NoSuchUpload", "InvalidPart")
	case history.PutRetention:
		return append(codes, "AccessDenied", "MalformedXML")
	case history.DeleteObject, history.DeleteObjects:
		if request.Lock != nil {
			return []string{"AccessDenied"}
		}
	}
	return codes
}

// OmitIncomplete removes the violations that only show that a run ended before its verification.
func (v Violations) OmitIncomplete() Violations {
	return slices.DeleteFunc(v, func(violation Violation) bool {
		return violation.Rule == NoResponse || violation.Rule == UnverifiedVersion
	})
}
