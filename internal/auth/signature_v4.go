package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"hash"
	"net/mail"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	algorithmV4     = "AWS4-HMAC-SHA256"
	amzPrefix       = "x-amz-"
	scopeSuffix     = "/aws4_request"
	timestampLayout = "20060102T150405Z"
	dateSize        = len("20060102")
)

// signatureV4 holds the fields of an Authorization header or a presigned URL.
type signatureV4 struct {
	accessKeyID string
	service     Service
	// scope is date/region/service/aws4_request. Any region is accepted.
	scope         string
	signedHeaders string
	value         string
	timestamp     string
	signedAt      time.Time
	payloadHash   string
	isPresigned   bool
}

func (s *signatureV4) parseHeader(authorization string, header httpserver.Fields, now time.Time) error {
	algorithm, fields, _ := strings.Cut(authorization, " ")
	if algorithm != algorithmV4 {
		return object.NewError(object.InvalidRequest, "The authorization mechanism is not supported. Use %s.", algorithmV4)
	}
	var credential string
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			s.signedHeaders = strings.ToLower(value)
		case "Signature":
			s.value = value
		}
	}
	if credential == "" || s.signedHeaders == "" || s.value == "" {
		return object.NewError(AuthorizationHeaderMalformed, "The Authorization header requires Credential, SignedHeaders and Signature.")
	}
	date, found := header.Lookup("x-amz-date")
	if !found {
		date = header.Get("date")
	}
	if !s.parseTimestamp(date) {
		signedAt, err := mail.ParseDate(date)
		if err != nil {
			return object.NewError(object.AccessDenied, "The request requires a valid X-Amz-Date or Date header.")
		}
		s.signedAt, s.timestamp = signedAt, signedAt.UTC().Format(timestampLayout)
	}
	if err := s.parseCredential(credential, AuthorizationHeaderMalformed); err != nil {
		return err
	}
	if now.Sub(s.signedAt).Abs() > MaxClockSkew {
		return object.NewError(RequestTimeTooSkewed, "The request time %s differs from the cluster time %s by more than %v.",
			s.timestamp, now.UTC().Format(timestampLayout), MaxClockSkew)
	}
	if s.payloadHash, found = header.Lookup("x-amz-content-sha256"); !found && s.service == ServiceS3 {
		return object.NewError(object.InvalidRequest, "The request requires the header x-amz-content-sha256.")
	}
	return nil
}

func (s *signatureV4) parseQuery(request *Request, now time.Time) error {
	query := request.Query
	s.isPresigned, s.signedHeaders, s.value = true, strings.ToLower(query.Get("X-Amz-SignedHeaders")), query.Get("X-Amz-Signature")
	if query.Get("X-Amz-Algorithm") != algorithmV4 || s.signedHeaders == "" || s.value == "" || !s.parseTimestamp(query.Get("X-Amz-Date")) {
		return object.NewError(AuthorizationQueryParametersError,
			"A presigned URL requires X-Amz-Algorithm=%s, X-Amz-Credential, X-Amz-Date, X-Amz-Expires, X-Amz-SignedHeaders and X-Amz-Signature.", algorithmV4)
	}
	if err := s.parseCredential(query.Get("X-Amz-Credential"), AuthorizationQueryParametersError); err != nil {
		return err
	}
	seconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	lifetime := time.Duration(seconds) * time.Second
	switch {
	case s.service != ServiceS3:
		return object.NewError(object.AccessDenied, "A request for the service %s cannot be presigned.", s.service)
	case err != nil || lifetime > MaxPresignedLifetime:
		return object.NewError(AuthorizationQueryParametersError, "X-Amz-Expires must be a number of seconds up to %.0f.", MaxPresignedLifetime.Seconds())
	case lifetime <= 0 || now.After(s.signedAt.Add(lifetime)):
		return object.NewError(object.AccessDenied, "Request has expired")
	case s.signedAt.Sub(now) > MaxClockSkew:
		return object.NewError(object.AccessDenied, "Request is not valid yet")
	}
	s.payloadHash = unsignedPayload
	if value := query.Get("X-Amz-Content-Sha256"); value != "" {
		s.payloadHash = value
	} else if containsName(s.signedHeaders, "x-amz-content-sha256") {
		s.payloadHash = request.Header.Get("x-amz-content-sha256")
	}
	return nil
}

// parseTimestamp accepts exactly timestampLayout. time.Parse would cost more than hashing the request.
func (s *signatureV4) parseTimestamp(text string) bool {
	if len(text) != len(timestampLayout) || text[dateSize] != 'T' || text[len(text)-1] != 'Z' {
		return false
	}
	date, clock := parseDigits(text[:dateSize]), parseDigits(text[dateSize+1:len(text)-1])
	month, day, hour, minute, second := date/100%100, date%100, clock/10000, clock/100%100, clock%100
	if date < 0 || clock < 0 || month < 1 || month > 12 || hour > 23 || minute > 59 || second > 59 {
		return false
	}
	s.timestamp, s.signedAt = text, time.Date(date/10000, time.Month(month), day, hour, minute, second, 0, time.UTC)
	return day >= 1 && day <= 28 || s.signedAt.Day() == day
}

// parseDigits returns -1 if text has another character.
func parseDigits(text string) (value int) {
	for index := range len(text) {
		digit := text[index] - '0'
		if digit > 9 {
			return -1
		}
		value = 10*value + int(digit)
	}
	return value
}

func (s *signatureV4) parseCredential(credential string, code object.Code) error {
	id, scope, _ := strings.Cut(credential, "/")
	prefix, hasSuffix := strings.CutSuffix(scope, scopeSuffix)
	service := Service(prefix[strings.LastIndexByte(prefix, '/')+1:])
	if id == "" || strings.Count(scope, "/") != 3 || !hasSuffix || service != ServiceS3 && !service.IsManagement() {
		return object.NewError(code, "The credential must have the form ACCESS_KEY_ID/DATE/REGION/%s%s.", ServiceS3, scopeSuffix)
	}
	s.accessKeyID, s.scope, s.service = id, scope, service
	if date, _, _ := strings.Cut(s.scope, "/"); date != s.timestamp[:dateSize] {
		return object.NewError(code, "The credential date %q differs from the request date %s.", date, s.timestamp[:dateSize])
	}
	return nil
}

func (a *Authenticator) verifyV4(request *Request, signature *signatureV4, now time.Time, identity *Identity) error {
	if err := checkSignedHeaders(request.Header, signature.signedHeaders); err != nil {
		return err
	}
	found, err := a.getCredential(request, signature.accessKeyID)
	if err == nil && signature.service != ServiceS3 {
		identity.Content, signature.payloadHash, err = readManagementBody(request)
	}
	if err != nil {
		return err
	}
	key := found.signingKey.Load()
	isCached := key != nil && key.scope == signature.scope && key.secret == found.secret
	if !isCached {
		key = deriveSigningKey(found.secret, signature.scope)
	}
	// Most clients sign the normalized encoding of the path; some sign the path as they send it.
	normalizedPath := EncodePath(request.DecodedPath)
	if !key.verifyRequest(request, signature, normalizedPath) &&
		(normalizedPath == request.Path || !key.verifyRequest(request, signature, request.Path)) {
		return newSignatureError()
	}
	if !isCached {
		found.signingKey.Store(key)
	}
	identity.SignedAt = signature.signedAt
	if err := found.admitRequest(now, identity); err != nil || signature.service != ServiceS3 {
		return err
	}
	moveQueryHeaders(request)
	return identity.Payload.openBody(request.Request, signature.payloadHash,
		chunkVerifier{key: key, timestamp: signature.timestamp, previousSignature: signature.value})
}

func checkSignedHeaders(header httpserver.Fields, signedHeaders string) error {
	// The canonical request has a copy of the value for each name, and is built before the signature is known to be valid.
	if strings.Count(signedHeaders, ";") >= httpserver.MaxFieldCount {
		return object.NewError(object.InvalidArgument, "SignedHeaders has more than %d names.", httpserver.MaxFieldCount)
	}
	names := make([]string, 0, 16)
	for name := range strings.SplitSeq(signedHeaders, ";") {
		if slices.Contains(names, name) {
			return object.NewError(object.InvalidArgument, "SignedHeaders repeats the name %.64q.", name)
		}
		names = append(names, name)
	}
	if !slices.Contains(names, "host") {
		return object.NewError(object.AccessDenied, "The header host must be signed.")
	}
	for _, field := range header {
		// The payload hash and the date are signed outside the header list.
		if strings.HasPrefix(field.Name, amzPrefix) && field.Name != "x-amz-content-sha256" && field.Name != "x-amz-date" &&
			!slices.Contains(names, field.Name) && !isDelegatedKeyHeader(field.Name, signedHeaders) {
			return object.NewError(object.AccessDenied, "The header %s is present but not signed.", field.Name)
		}
	}
	return nil
}

// isDelegatedKeyHeader reports whether the signer has left the SSE-C key to the user of a URL, by signing only the algorithm.
func isDelegatedKeyHeader(name, signedHeaders string) bool {
	const prefix = "x-amz-server-side-encryption-customer-"
	return (name == prefix+"key" || name == prefix+"key-md5") && containsName(signedHeaders, prefix+"algorithm")
}

func containsName(signedHeaders, name string) bool {
	for candidate := range strings.SplitSeq(signedHeaders, ";") {
		if candidate == name {
			return true
		}
	}
	return false
}

// signingKey is the key that one secret has in one scope.
type signingKey struct {
	secret, scope string
	// signers holds *signer values, so that a request neither allocates nor hashes the key again.
	signers sync.Pool
}

type signer struct {
	// digest replaces sha256.Sum256, which allocates in a profile-guided build.
	mac, digest hash.Hash
	text        []byte
}

func deriveSigningKey(secret, scope string) *signingKey {
	derived := []byte("AWS4" + secret)
	for component := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, derived)
		mac.Write([]byte(component))
		derived = mac.Sum(nil)
	}
	key := &signingKey{secret: secret, scope: strings.Clone(scope)}
	key.signers.New = func() any {
		return &signer{mac: hmac.New(sha256.New, derived), digest: sha256.New(), text: make([]byte, 0, 1024)}
	}
	return key
}

func (k *signingKey) verifyRequest(request *Request, signature *signatureV4, path string) bool {
	s := k.signers.Get().(*signer)
	defer k.signers.Put(s)
	s.text = appendCanonicalRequest(s.text[:0], request, signature, path)
	s.digest.Reset()
	s.digest.Write(s.text)
	digest := [sha256.Size]byte(s.digest.Sum(s.text[:0]))
	s.text = hex.AppendEncode(appendLines(s.text[:0], algorithmV4, signature.timestamp, k.scope), digest[:])
	return s.verifyText(signature.value)
}

// verifyText reports whether signature is the hexadecimal HMAC of s.text.
func (s *signer) verifyText(signature string) bool {
	s.mac.Reset()
	s.mac.Write(s.text)
	s.text = s.mac.Sum(s.text[:0])
	s.text = append(hex.AppendEncode(s.text, s.text), signature...)
	return subtle.ConstantTimeCompare(s.text[sha256.Size:3*sha256.Size], s.text[3*sha256.Size:]) == 1
}
