package accounts

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

func TestOversizedExportOmitsOnlyItsLargestAccounts(t *testing.T) {
	t.Parallel()
	export := &pb.KeyExport{Buckets: []*pb.ExportedBucket{{Name: "without-account"}}}
	for id, size := range map[string]int{"small": 100, "large": 3000, "medium": 2000, "largest": 4000} {
		export.Accounts = append(export.Accounts, &pb.AccountRecords{Account: &pb.Account{Id: id, Name: strings.Repeat("a", size)}})
		export.Buckets = append(export.Buckets, &pb.ExportedBucket{AccountId: id})
	}
	omitLargestAccounts(export, 10_000)
	require.Empty(t, systemstate.ListOmittedAccounts(export))
	omitLargestAccounts(export, 5000)
	require.LessOrEqual(t, export.SizeVT(), 5000)
	require.Equal(t, []string{"large", "largest"}, systemstate.ListOmittedAccounts(export))
}
