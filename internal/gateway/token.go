package gateway

import (
	"github.com/rangestore/rangestore/internal/gateway/requesttoken"
	"github.com/rangestore/rangestore/internal/gateway/upload"
	"github.com/rangestore/rangestore/internal/pb"
)

func (c *Caller) getTokenBuilder() requesttoken.Builder {
	scope := c.AccessKeyID
	if c.AssumedAccountID != "" {
		scope += "/" + c.AssumedAccountID // No key ID has a slash.
	}
	return requesttoken.Builder{AccessKeyID: scope, ClientToken: c.ClientToken, InvocationID: c.InvocationID}
}

// hasToken reports whether the client has supplied a request token.
func (c *Caller) hasToken() bool { return c.getTokenBuilder().HasToken() }

// newToken returns the request token of a command; see requesttoken.Parameters.
func (g *Gateway) newToken(
	caller *Caller, itemIndex int, command *pb.Command, description string,
) (*pb.RequestToken, error) {
	now, err := g.getTime(caller.SignedAt)
	if err != nil {
		return nil, err
	}
	parameters := requesttoken.Parameters{
		ItemIndex: itemIndex, Command: command, Description: description,
		Secret: caller.CustomerKey.getFingerprintText(caller),
	}
	return caller.getTokenBuilder().BuildToken(parameters, getLatestUptime(now)), nil
}

// newBodyToken is newToken for a request with a body, which an attempt that gets a recorded rejection does not read.
func (g *Gateway) newBodyToken(caller *Caller, itemIndex int, command *pb.Command, description string, body *Body) (*pb.RequestToken, error) {
	token, err := g.newToken(caller, itemIndex, command, description)
	if err != nil || token.IsGenerated {
		return token, err
	}
	if body.Size == UnknownSize || body.Size > upload.MaxGroupedChunkSize {
		// The window also bounds how long an attempt may take.
		token.WindowUs += g.cluster.GetSettings().GetCommitFloorUs()
	}
	if body.Size == UnknownSize {
		return token, nil
	}
	kind, digest := getDeclaredDigest(body, caller)
	token.DeclaredBody = requesttoken.EncodeDeclaredBody(body.Size, kind, digest)
	return token, nil
}

// getDeclaredDigest returns the digest in the request's headers that a token may record, or requesttoken.DigestNone.
func getDeclaredDigest(b *Body, caller *Caller) (kind requesttoken.DigestKind, digest string) {
	switch {
	case caller.CustomerKey != nil: // The range must not hold a digest of the plaintext.
	case b.ExpectedMD5 != nil:
		return requesttoken.DigestMD5, string(b.ExpectedMD5)
	case b.DeclaredSHA256 != "":
		return requesttoken.DigestSHA256, b.DeclaredSHA256
	case b.ExpectedChecksum != nil:
		return requesttoken.GetChecksumKind(b.ChecksumAlgorithm), string(b.ExpectedChecksum)
	}
	return requesttoken.DigestNone, ""
}
