package archivestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
)

func TestKnownIssueUnwritableSpillDirectoryFailsAListing(t *testing.T) {
	t.Parallel()
	_, blobs := makeRandomRun(t, 1, 3000, "")
	// Permissions do not bind root, so the directory is a regular file.
	spillDirectory := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(spillDirectory, nil, 0o600))
	_, err := newSortedRun(1, blobs[:100], spillDirectory)
	require.NoError(t, err)
	_, err = newSortedRun(1, blobs, spillDirectory)
	knownissue.RequireSymptom(t, err != nil, "the listing of a large archive volume fails if its spill file cannot be created")
}
