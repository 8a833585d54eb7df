package systemstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// The test is not parallel, because it counts allocations.
func TestKnownIssueBucketDeletionDecodesEveryAccessKey(t *testing.T) {
	const keyCount = 1000
	r := newRangeAtVersion(t, clusterversion.Latest)
	// Decoding a key allocates, and the other work of a deletion does not depend on the number of keys.
	countAllocations := func() float64 {
		return testing.AllocsPerRun(5, func() { r.runChanges(withRequester("root", makeCreate("b")), withRequester("root", makeDelete())) })
	}
	initialCount := countAllocations()
	for index := range keyCount {
		_, err := r.changeKey("", &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: &pb.AccessKey{Id: fmt.Sprint("key-", index), Secret: "12345678"}}})
		require.NoError(t, err)
	}
	knownissue.RequireSymptom(t, countAllocations()-initialCount >= keyCount, "the deletion of a bucket decodes every access key, also those without a grant")
}
