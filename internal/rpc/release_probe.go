package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
)

// IsFirstRelease reports whether the node at address runs the first release. It only performs a handshake.
func (c *Client) IsFirstRelease(ctx context.Context, address string) (bool, error) {
	dialed, err := c.options.Dial(ctx, cmp.Or(c.options.AddressMap[address], address))
	if err != nil {
		return false, err
	}
	secured := tls.Client(dialed, c.options.Credentials.getIdentities().newTLSConfig([]string{protocolName, firstProtocolName}))
	defer secured.Close()
	if err := secured.HandshakeContext(ctx); err != nil {
		return false, err
	}
	return secured.ConnectionState().NegotiatedProtocol == firstProtocolName, nil
}
