package accounts

import (
	"cmp"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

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
	m.options.Term.LogAudit("keys exported", "peer", peer, "key_count", len(export.Keys), "account_count", len(export.Accounts))
	return export, err
}
