package credentials

import (
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxPrincipalsSize ends a response early.
const maxPrincipalsSize = 1 << 20

// LoadPrincipals reads the leading names linearizably.
func (m *KeyManager) LoadPrincipals(request *pb.PrincipalNames) (*pb.Principals, error) {
	result, names := &pb.Principals{}, request.GetNames()
	if err := m.term.ReadView(func(view statemachine.View) error {
		state, err := systemstate.ReadState(view)
		if err != nil {
			return err
		}
		result.ConfigVersion = state.ConfigVersion
		for size := 0; len(result.Principals) < len(names) && size < maxPrincipalsSize; {
			principal, err := systemstate.ReadPrincipal(view, names[len(result.Principals)], int(request.MaxUserSize))
			if err != nil {
				return err
			}
			if key := principal.Key; key != nil {
				key.ConfigVersion, key.IsRoot = state.ConfigVersion, key.Id == state.RootKeyId
			}
			result.Principals, size = append(result.Principals, principal), size+principal.SizeVT()
		}
		return nil
	}); err != nil {
		return nil, err
	}
	for _, principal := range result.Principals {
		if principal.Key != nil {
			if err := m.OpenAccessKeys(principal.Key); err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}
