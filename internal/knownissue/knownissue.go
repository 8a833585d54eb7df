// Package knownissue marks a test as an expected failure. docs/known-issues.md lists each such test.
package knownissue

import "testing"

// RequireSymptom passes while a known bug shows its symptom. It fails once the bug is fixed, so that the test
// becomes an ordinary one and the entry leaves that page.
func RequireSymptom(t testing.TB, isPresent bool, description string) {
	t.Helper()
	if !isPresent {
		t.Fatalf("the known issue %q no longer shows: assert the correct behavior, and remove the issue from docs/known-issues.md", description)
	}
	t.Logf("expected failure: %s", description)
}
