package credentials

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// SealAccessKey returns a copy of a new key that may enter the log.
func (m *KeyManager) SealAccessKey(key *pb.AccessKey) (*pb.AccessKey, error) {
	sealed := key.CloneVT()
	sealed.Secret, sealed.SealedSecret = "", m.keyring.GetKey().SealAccessSecret(key.Id, key.Secret)
	return sealed, systemstate.ValidateSecret(key)
}

// OpenAccessKeys replaces the sealed secret of each stored key by its text.
func (m *KeyManager) OpenAccessKeys(accessKeys ...*pb.AccessKey) (err error) {
	for _, key := range accessKeys {
		if key.Secret, err = m.keyring.GetKey().OpenAccessSecret(key.Id, key.SealedSecret); err != nil {
			return err
		}
		key.SealedSecret = nil
	}
	return nil
}

const sealedSecretsPerCommand = 1000

// SealStoredSecrets encrypts the secrets that format 1 has stored as text.
func (m *KeyManager) SealStoredSecrets() error {
	var unsealed []*pb.AccessKey
	err := m.term.ReadView(func(view statemachine.View) error {
		stored, err := systemstate.ReadAccessKeys(view)
		for _, key := range stored {
			if key.Secret != "" {
				sealed := m.keyring.GetKey().SealAccessSecret(key.Id, key.Secret)
				unsealed = append(unsealed, &pb.AccessKey{Id: key.Id, SealedSecret: sealed})
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(unsealed, sealedSecretsPerCommand) {
		sealing := &pb.SystemCommand_SealAccessSecrets{SealAccessSecrets: &pb.SealAccessSecrets{Keys: batch}}
		if _, err := m.term.ProposeCommand(&pb.SystemCommand{Operation: sealing}); err != nil {
			return err
		}
	}
	return nil
}
