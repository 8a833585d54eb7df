package s3api

import (
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

// trustedProxies holds the parsed networks of the latest settings.
type trustedProxies struct {
	latest atomic.Pointer[parsedProxies]
}

type parsedProxies struct {
	settings *pb.Settings
	networks []netip.Prefix
}

func (p *trustedProxies) getNetworks(settings *pb.Settings) []netip.Prefix {
	if len(settings.GetTrustedProxies()) == 0 {
		return nil
	}
	parsed := p.latest.Load()
	if parsed == nil || parsed.settings != settings {
		parsed = &parsedProxies{settings: settings}
		for _, text := range settings.TrustedProxies {
			network, _ := policy.ParseNetwork(text) // An invalid network contains no address.
			parsed.networks = append(parsed.networks, network)
		}
		p.latest.Store(parsed)
	}
	return parsed.networks
}

// parseAddress accepts an address with or without a port, and returns the zero value for any other text.
func parseAddress(text string) netip.Addr {
	withPort, err := netip.ParseAddrPort(text)
	address := withPort.Addr()
	if err != nil {
		address, _ = netip.ParseAddr(strings.Trim(text, "[]"))
	}
	return address.Unmap().WithZone("")
}

// findSource returns the client's address, and whether it has used TLS.
func findSource(remoteAddress string, usesTLS bool, header httpserver.Fields, proxies []netip.Prefix) (address netip.Addr, isSecure bool) {
	isTrusted := func() bool {
		return slices.ContainsFunc(proxies, func(network netip.Prefix) bool { return network.Contains(address) })
	}
	if address = parseAddress(remoteAddress); !isTrusted() {
		return address, usesTLS
	}
	if schemes := header.Join("x-forwarded-proto"); schemes != "" {
		// A client can prepend values, so every one must be https.
		usesTLS = !slices.ContainsFunc(strings.Split(schemes, ","), func(scheme string) bool { return !strings.EqualFold(strings.TrimSpace(scheme), "https") })
	}
	for forwarded := header.Join("x-forwarded-for"); forwarded != "" && isTrusted(); {
		index := strings.LastIndexByte(forwarded, ',')
		address, forwarded = parseAddress(strings.TrimSpace(forwarded[index+1:])), forwarded[:max(index, 0)]
	}
	return address, usesTLS
}

func (c *call) findSource() (address netip.Addr, isSecure bool) {
	return findSource(c.RemoteAddress, c.server.scheme == "https", c.Header, c.server.proxies.getNetworks(c.server.cluster.GetSettings()))
}

// setListingConditions precedes every evaluation, because grants need the prefix too.
func (c *call) setListingConditions() {
	if c.operation.action == authorization.List {
		c.conditions.Prefix.Text, c.conditions.Prefix.IsPresent = c.Query.Lookup("prefix")
		c.conditions.Delimiter.Text, c.conditions.Delimiter.IsPresent = c.Query.Lookup("delimiter")
	}
}

// setConditions computes the other conditions, once and only for a request that a policy judges.
func (c *call) setConditions() {
	if c.hasConditions {
		return
	}
	c.hasConditions = true
	c.conditions.SourceAddress, c.conditions.IsSecure = c.findSource()
	switch selector := c.operation.selector; {
	case selector == "uploadId" || selector == "retention":
		// The creation of the upload was checked, and putRetention checks again once it has the body.
		c.conditions.IsLockCheckedElsewhere = c.operation.isUpload()
	case c.operation.setsRetention:
		retention, _, _ := parseLockHeaders(c.Header) // The handler refuses invalid headers.
		c.setLockConditions(retention)
	}
}

// setLockConditions takes nil for a request without a retention.
func (c *call) setLockConditions(retention *pb.Retention) {
	const day = int64(24 * time.Hour / time.Microsecond)
	c.conditions.IsLockCheckedElsewhere, c.conditions.LockMode = false, retentionModeNames[retention.GetMode()]
	c.conditions.RemainingDays = (max(0, retention.GetRetainUntilUs()-c.getCurrentTime().UnixMicro()) + day - 1) / day
}
