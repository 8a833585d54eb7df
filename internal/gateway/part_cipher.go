package gateway

import (
	"crypto/cipher"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (g *Gateway) requireKey() (*clusterkey.Key, error) {
	if key := g.getKey(); key != nil {
		return key, nil
	}
	return nil, object.NewError(object.ServiceUnavailable, "the node has not received the cluster key yet")
}

// newPartCipher returns nil for a part that is not encrypted.
func (g *Gateway) newPartCipher(part *pb.Part, customerKey *CustomerKey) (cipher.AEAD, error) {
	switch {
	case part.Encryption == pb.PartEncryption_PART_ENCRYPTION_NONE:
		return nil, nil
	case part.Encryption == pb.PartEncryption_PART_ENCRYPTION_CUSTOMER_KEY && customerKey != nil:
		return customerKey.key.NewPartCipher(object.GetCipherWriteID(part)), nil
	case part.Encryption != pb.PartEncryption_PART_ENCRYPTION_CLUSTER_KEY:
		return nil, object.NewError(object.InternalError, "the request has no key for part %d with encryption %s", part.Number, part.Encryption)
	}
	key, err := g.requireKey()
	if err != nil {
		return nil, err
	}
	dataKey := key.FindDataKey(part.DataKeyIndex)
	if dataKey == nil {
		return nil, object.NewError(object.ServiceUnavailable, "the node has not received data key %d yet", part.DataKeyIndex)
	}
	return dataKey.NewPartCipher(object.WriteID(part.WriteId)), nil
}
