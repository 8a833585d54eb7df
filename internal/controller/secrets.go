package controller

import (
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// sealAccessKey returns a copy of a new key that may enter the log.
func (t *term) sealAccessKey(key *pb.AccessKey) (*pb.AccessKey, error) {
	sealed := key.CloneVT()
	sealed.Secret, sealed.SealedSecret = "", t.clusterKey.SealAccessSecret(key.Id, key.Secret)
	return sealed, systemstate.ValidateSecret(key)
}

// openAccessKeys replaces the sealed secret of each stored key by its text.
func (t *term) openAccessKeys(accessKeys ...*pb.AccessKey) (err error) {
	for _, key := range accessKeys {
		if key.Secret, err = t.clusterKey.OpenAccessSecret(key.Id, key.SealedSecret); err != nil {
			return err
		}
		key.SealedSecret = nil
	}
	return nil
}
