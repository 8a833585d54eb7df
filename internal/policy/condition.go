package policy

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// Conditions holds the values of the condition keys for one request.
type Conditions struct {
	// SourceAddress is the zero value if it is unknown.
	SourceAddress netip.Addr
	IsSecure      bool
	// Prefix and Delimiter are those of a listing.
	Prefix, Delimiter OptionalText
	// LockMode is empty unless the request sets a retention, which then ends in RemainingDays, rounded up.
	LockMode      string
	RemainingDays int64
	// IsLockCheckedElsewhere makes the lock conditions hold in an Allow and fail in a Deny.
	IsLockCheckedElsewhere bool
}

// OptionalText distinguishes an empty parameter from an absent one.
type OptionalText struct {
	Text      string
	IsPresent bool
}

type conditionKey uint8

const (
	sourceAddressKey conditionKey = iota
	secureTransportKey
	prefixKey
	delimiterKey
	lockModeKey
	remainingDaysKey
)

var conditionKeyNames = [...]string{
	sourceAddressKey: "aws:SourceIp", secureTransportKey: "aws:SecureTransport", prefixKey: "s3:prefix", delimiterKey: "s3:delimiter",
	lockModeKey: "s3:object-lock-mode", remainingDaysKey: "s3:object-lock-remaining-retention-days",
}

type comparison uint8

const (
	isAbsent comparison = iota
	isInNetwork
	equalsBoolean
	equalsText
	matchesPattern
	equalsNumber
	isLessThan
	isAtMost
	isGreaterThan
	isAtLeast
)

type operator struct {
	comparison comparison
	isNegated  bool
}

var operators = map[string]operator{
	"Null": {isAbsent, false}, "IpAddress": {isInNetwork, false}, "NotIpAddress": {isInNetwork, true}, "Bool": {equalsBoolean, false},
	"StringEquals": {equalsText, false}, "StringNotEquals": {equalsText, true},
	"StringLike": {matchesPattern, false}, "StringNotLike": {matchesPattern, true},
	"NumericEquals": {equalsNumber, false}, "NumericNotEquals": {equalsNumber, true},
	"NumericLessThan": {isLessThan, false}, "NumericLessThanEquals": {isAtMost, false},
	"NumericGreaterThan": {isGreaterThan, false}, "NumericGreaterThanEquals": {isAtLeast, false},
}

func (c comparison) appliesTo(key conditionKey) bool {
	switch c {
	case isAbsent:
		return true
	case isInNetwork:
		return key == sourceAddressKey
	case equalsBoolean:
		return key == secureTransportKey
	case equalsText, matchesPattern:
		return key == prefixKey || key == delimiterKey || key == lockModeKey
	default:
		return key == remainingDaysKey
	}
}

// condition is one operator with one key. It holds if any value compares, or with a negated operator if none does.
type condition struct {
	operator
	key           conditionKey
	holdsIfAbsent bool
	// Only the values of the operator's type are set.
	booleans []bool
	networks []netip.Prefix
	patterns []pattern
	numbers  []float64
}

func compileCondition(operatorName, keyName string, values []string) (compiled condition, _ error) {
	baseName, hasSuffix := strings.CutSuffix(operatorName, "IfExists")
	var isKnown bool
	if compiled.operator, isKnown = operators[baseName]; !isKnown || hasSuffix && compiled.comparison == isAbsent {
		return compiled, fmt.Errorf("the condition operator %.64q is not implemented", operatorName)
	}
	keyIndex := slices.IndexFunc(conditionKeyNames[:], func(name string) bool { return strings.EqualFold(name, keyName) })
	if keyIndex < 0 {
		return compiled, fmt.Errorf("the condition key %.64q is not implemented; supported: %s", keyName, strings.Join(conditionKeyNames[:], ", "))
	}
	if compiled.key, compiled.holdsIfAbsent = conditionKey(keyIndex), hasSuffix || compiled.isNegated; !compiled.comparison.appliesTo(compiled.key) {
		return compiled, fmt.Errorf("the operator %s does not apply to the condition key %s", operatorName, keyName)
	}
	for _, value := range values {
		if !compiled.addValue(value) {
			return compiled, fmt.Errorf("%.64q is not a valid value of %s for %s", value, keyName, operatorName)
		}
	}
	return compiled, nil
}

func (c *condition) addValue(text string) (isValid bool) {
	switch c.comparison {
	case isAbsent, equalsBoolean:
		c.booleans = append(c.booleans, strings.EqualFold(text, "true"))
		return strings.EqualFold(text, "true") || strings.EqualFold(text, "false")
	case isInNetwork:
		network, err := ParseNetwork(text)
		c.networks = append(c.networks, network)
		return err == nil
	case equalsText, matchesPattern:
		compiled := pattern{{text: []byte(text)}}
		if c.comparison == matchesPattern {
			compiled = compilePattern(text)
		}
		c.patterns = append(c.patterns, compiled)
		// A mode in another spelling would never match, which would disable a Deny.
		return c.key != lockModeKey || compiled.matchesText([]byte("COMPLIANCE")) || compiled.matchesText([]byte("GOVERNANCE"))
	default:
		number, err := strconv.ParseFloat(text, 64)
		c.numbers = append(c.numbers, number)
		return err == nil && !math.IsNaN(number) && !math.IsInf(number, 0)
	}
}

// ParseNetwork accepts CIDR notation or a single address.
func ParseNetwork(text string) (netip.Prefix, error) {
	text = strings.TrimSpace(text)
	if address, err := netip.ParseAddr(text); err == nil && address.Zone() == "" {
		text += "/" + strconv.Itoa(address.BitLen())
	}
	network, err := netip.ParsePrefix(text)
	if err == nil && network.Addr().Is4In6() {
		err = fmt.Errorf("%q is an IPv4 network in IPv6 form", text)
	}
	return network.Masked(), err
}

func (c *condition) isSatisfied(values *Conditions, effect Effect) bool {
	if c.key >= lockModeKey && values.IsLockCheckedElsewhere {
		return effect == Allow
	}
	var text OptionalText
	switch c.key {
	case sourceAddressKey:
		text.IsPresent = values.SourceAddress.IsValid()
	case secureTransportKey:
		text.IsPresent = true
	case prefixKey:
		text = values.Prefix
	case delimiterKey:
		text = values.Delimiter
	default:
		text = OptionalText{values.LockMode, values.LockMode != ""}
	}
	if c.comparison == isAbsent {
		return slices.Contains(c.booleans, !text.IsPresent)
	}
	if !text.IsPresent {
		return c.holdsIfAbsent
	}
	return c.comparesAnyValue(values, text.Text) != c.isNegated
}

func (c *condition) comparesAnyValue(values *Conditions, text string) bool {
	days := float64(values.RemainingDays)
	switch c.comparison {
	case isInNetwork:
		return slices.ContainsFunc(c.networks, func(network netip.Prefix) bool { return network.Contains(values.SourceAddress) })
	case equalsBoolean:
		return slices.Contains(c.booleans, values.IsSecure)
	case equalsText, matchesPattern:
		return matchesAny(c.patterns, []byte(text))
	case equalsNumber:
		return slices.Contains(c.numbers, days)
	case isLessThan:
		return days < slices.Max(c.numbers)
	case isAtMost:
		return days <= slices.Max(c.numbers)
	case isGreaterThan:
		return days > slices.Min(c.numbers)
	default:
		return days >= slices.Min(c.numbers)
	}
}
