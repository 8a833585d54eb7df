package auth

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
)

// verifyV2 verifies a presigned URL in Signature Version 2, which is boto3's default for URLs.
//
// AWS signs only a fixed list of query parameters, which lacks newer ones such as "legal-hold". Here
// every parameter counts as signed, so that the holder of a URL cannot turn it into another operation.
func (a *Authenticator) verifyV2(request *Request, now time.Time, identity *Identity) error {
	accessKeyID, expires, signature := request.Query.Get("AWSAccessKeyId"), request.Query.Get("Expires"), request.Query.Get("Signature")
	identity.ClaimedKeyID = accessKeyID
	expirySeconds, err := strconv.ParseInt(expires, 10, 64)
	switch {
	case err != nil || signature == "":
		return object.NewError(object.AccessDenied, "A presigned URL requires AWSAccessKeyId, Expires and Signature.")
	case expirySeconds < now.Unix():
		return object.NewError(object.AccessDenied, "Request has expired")
	case expirySeconds > now.Add(MaxPresignedLifetime+MaxClockSkew).Unix():
		return object.NewError(AuthorizationQueryParametersError, "Expires must be at most %.0f seconds in the future.", MaxPresignedLifetime.Seconds())
	}
	found, err := a.getCredential(request, accessKeyID)
	if err != nil {
		return err
	}
	// Version 2 signs decoded text, in which these characters would let two parameters pass as one.
	for _, parameter := range request.Query {
		if strings.ContainsAny(parameter.Name, "&=:\n") || strings.ContainsAny(parameter.Value, "&\n") {
			return object.NewError(object.InvalidRequest, "The query parameter %.64q has a character that requires Signature Version 4.", parameter.Name)
		}
	}
	moveQueryHeaders(request)
	request.Query = slices.DeleteFunc(request.Query, func(parameter httpserver.Field) bool {
		// boto3 repeats the two signed standard headers in the query.
		return slices.Contains([]string{"AWSAccessKeyId", "Expires", "Signature", "content-type", "content-md5"}, parameter.Name)
	})
	mac := hmac.New(sha1.New, []byte(found.secret))
	mac.Write(buildStringToSignV2(request, expires))
	if !hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(signature)) {
		return newSignatureError()
	}
	if err := found.admitRequest(now, identity); err != nil {
		return err
	}
	identity.SignedAt = now
	return identity.Payload.openBody(request.Request, unsignedPayload, chunkVerifier{})
}

func buildStringToSignV2(request *Request, expires string) []byte {
	header := request.Header
	text := appendLines(nil, request.Method, header.Get("content-md5"), header.Get("content-type"), expires)
	var names []string
	for _, field := range header {
		if strings.HasPrefix(field.Name, amzPrefix) {
			names = append(names, field.Name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		text = appendLines(text, name+":"+header.Join(name))
	}
	if request.HostBucket != "" {
		text = append(text, "/"+request.HostBucket...)
	}
	text = append(text, request.Path...)
	separator := "?"
	for _, parameter := range slices.SortedFunc(slices.Values(request.Query), compareFields) {
		text = append(text, separator+parameter.Name...)
		if parameter.Value != "" {
			text = append(text, "="+parameter.Value...)
		}
		separator = "&"
	}
	return text
}
