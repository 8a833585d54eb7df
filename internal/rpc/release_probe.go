package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
)

// IsFirstRelease reports whether the node at address runs the first release. It only performs a handshake.
func (c *Client) IsFirstRelease(ctx context.Context, address string) (bool, error) {
	dialer := tls.Dialer{Config: c.options.Credentials.getIdentities().newTLSConfig([]string{protocolName, firstProtocolName})}
	dialed, err := dialer.DialContext(ctx, "tcp", cmp.Or(c.options.AddressMap[address], address))
	if err != nil {
		return false, err
	}
	defer dialed.Close()
	return dialed.(*tls.Conn).ConnectionState().NegotiatedProtocol == firstProtocolName, nil
}
