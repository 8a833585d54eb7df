package accounts

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxExportSize lets an export fit into the response of this site, and into the request of the other.
const maxExportSize = rpc.MaxMessageSize - 1<<20

// ExportKeys returns the access to the buckets that are linked to peer.
func (m *Manager) ExportKeys(peer string) (export *pb.KeyExport, err error) {
	if err := m.options.Term.ReadView(func(view statemachine.View) error {
		export, err = systemstate.ReadKeyExport(view, peer)
		return err
	}); err != nil {
		return nil, err
	}
	if len(export.Buckets) == 0 {
		return nil, object.NewError(object.NotFound, "no bucket is linked to a site named %q; see `rangestore site status`", peer)
	}
	err = m.options.Keys.OpenAccessKeys(export.Keys...)
	for _, account := range export.Accounts {
		err = cmp.Or(err, m.options.Keys.OpenAccessKeys(account.Keys...))
	}
	omitLargestAccounts(export, maxExportSize)
	m.options.Term.LogAudit("keys exported", "peer", peer, "key_count", len(export.Keys), "account_count", len(export.Accounts))
	return export, err
}

// omitLargestAccounts keeps a few large accounts from blocking the revocations of all others. Their buckets stay, and show the omission.
func omitLargestAccounts(export *pb.KeyExport, maxSize int) {
	excess, sizes := export.SizeVT()-maxSize, map[*pb.AccountRecords]int{}
	if excess <= 0 {
		return
	}
	for _, records := range export.Accounts {
		sizes[records] = records.SizeVT()
	}
	slices.SortStableFunc(export.Accounts, func(left, right *pb.AccountRecords) int { return sizes[right] - sizes[left] })
	for ; excess > 0 && len(export.Accounts) > 0; export.Accounts = export.Accounts[1:] {
		excess -= sizes[export.Accounts[0]]
	}
}
