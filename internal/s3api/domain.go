package s3api

import (
	"fmt"
	"regexp"
	"strings"
)

// domainPattern captures a host name, as a DNS zone, a certificate or an endpoint URL writes it.
var domainPattern = regexp.MustCompile(`^(?:https?://)?(?:\*?\.)?([a-z0-9_-]+(?:\.[a-z0-9_-]+)*)\.?(?::[0-9]+)?/?$`)

// ParseDomain returns the host name in text, for Options.Domains. It refuses a value that no Host header can match,
// because a virtual-hosted request would then be routed by its path, to another bucket.
func ParseDomain(text string) (string, error) {
	match := domainPattern.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
	if match == nil {
		return "", fmt.Errorf("%q is not a domain name in ASCII, such as s3.example.com", text)
	}
	return match[1], nil
}
