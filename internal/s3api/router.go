package s3api

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
)

const (
	metadataPrefix     = "x-amz-meta-"
	sourceOwnerHeader  = "x-amz-source-expected-bucket-owner"
	maxClientTokenSize = 64
	emptyContentMD5    = "1B2M2Y8AsgTpgAmY7PhCfg=="
)

type route struct{ method, path string }

type router struct {
	operations map[route][]*operation
	names      []string
	// unknown stands for a request until its operation is selected.
	unknown *operation
	// These stand for the requests that are not S3 operations. peer is for those of another site.
	preflight, management, peer *operation
}

func newRouter(metrics *metrics) *router {
	newPlaceholder := func(name string) *operation { return &operation{name: name, metrics: metrics.bindOperation(name)} }
	r := &router{operations: map[route][]*operation{}, unknown: newPlaceholder("Unknown"), preflight: newPlaceholder("Preflight"),
		management: newPlaceholder("Management"), peer: newPlaceholder(peerOperationName)}
	for _, candidate := range listOperations() {
		var key route
		var target string
		key.method, target, _ = strings.Cut(candidate.route, " ")
		key.path, candidate.selector, _ = strings.Cut(target, "?")
		candidate.method, r.names = key.method, append(r.names, candidate.name)
		candidate.resolvePermissions()
		candidate.metrics = metrics.bindOperation(candidate.name)
		r.operations[key] = append(r.operations[key], candidate)
	}
	return r
}

// findOperation uses only the form of the request, so its error may go to a client that is not authenticated.
func (r *router) findOperation(c *call) (*operation, error) {
	key := route{c.Method, "/bucket/key"}
	if c.bucket == "" {
		key.path = "/"
	} else if c.key == "" {
		key.path = "/bucket"
	}
	candidates, isCopy := r.operations[key], c.Header.HasField("x-amz-copy-source")
	index := slices.IndexFunc(candidates, func(candidate *operation) bool {
		return (isCopy || !candidate.isCopy) && (candidate.selector == "" || c.Query.HasField(candidate.selector))
	})
	if index < 0 {
		return nil, newUnmatchedRequestError(c)
	}
	return candidates[index], checkParameters(c, candidates[index])
}

func newUnmatchedRequestError(c *call) error {
	code := object.MethodNotAllowed
	switch {
	case c.Method == http.MethodPost && strings.HasPrefix(strings.ToLower(c.Header.Get("content-type")), "multipart/form-data"):
		return object.NewError(object.NotImplemented, "An upload from a POST form is not implemented; use a presigned PUT.")
	case c.Method == http.MethodPost:
		code = object.NotImplemented
	}
	return object.NewError(code, "No supported operation matches the method %s and the query of this request.", c.Method)
}

// explainAuthenticationError prefers NotImplemented to cause, because such an operation may be signed in another way.
func (r *router) explainAuthenticationError(c *call, cause error) error {
	if _, err := r.findOperation(c); errors.Is(err, object.NotImplemented) {
		return err
	}
	return cause
}

// selectOperation sets c.operation, and refuses whatever the operation does not implement.
func (r *router) selectOperation(c *call) error {
	selected, err := r.findOperation(c)
	if err != nil {
		return err
	}
	if err := r.checkOperationID(c, selected); err != nil {
		return err
	}
	c.operation = selected
	for _, field := range c.Header {
		check := checkStandardHeader
		if strings.HasPrefix(field.Name, "x-amz-") {
			check = checkHeader
			c.namesGrant = c.namesGrant || field.Name == fullControlHeader
			c.namesEncryption = c.namesEncryption || strings.HasPrefix(field.Name, encryptionHeader) && slices.Contains(c.operation.headers, field.Name)
		}
		if err := check(field.Name, field.Value, c.operation); err != nil {
			return err
		}
	}
	return nil
}

// checkOperationID refuses a request that an SDK has built for another operation. An SDK omits an undefined parameter,
// which turns AbortMultipartUpload into DeleteObject, and CopyObject into PutObject.
func (r *router) checkOperationID(c *call, selected *operation) error {
	name := c.Query.Get("x-id")
	if name == "" || name == selected.name || c.Method == http.MethodHead || !slices.Contains(r.names, name) {
		return nil
	}
	return object.NewError(object.InvalidRequest, "x-id is %s, but the request has the form of %s: a required parameter is missing.", name, selected.name)
}

func checkParameters(c *call, selected *operation) error {
	for index, parameter := range c.Query {
		switch name := parameter.Name; {
		case strings.HasPrefix(name, "x-"):
			// S3 reserves these for the client's own use, as in the SDKs' x-id.
		case name != selected.selector && !slices.Contains(selected.parameters, name):
			// A name without a value has the form of a subresource, which may be newer than this build.
			if isDefinedParameter(name) || parameter.Value == "" && selected.selector == "" {
				return object.NewError(object.NotImplemented, "The query parameter %q is not implemented for this request.", name)
			}
		case c.Query[:index].HasField(name):
			return object.NewError(object.InvalidArgument, "The query parameter %q is repeated.", name)
		case name == "versionId" && parameter.Value == "":
			return object.NewError(object.InvalidArgument, "The query parameter versionId is empty.")
		}
	}
	return nil
}

// checkStandardHeader refuses a header of HTTP that would change the meaning of the request, and that selected does not evaluate.
func checkStandardHeader(name, value string, selected *operation) error {
	switch name {
	case "if-match", "if-unmodified-since", "if-none-match":
		// A cache adds If-None-Match to any read, and the whole response is a correct answer.
		if !selected.isConditional && (name != "if-none-match" || !isRead(selected.method)) {
			return newHeaderNotImplementedError(name, selected)
		}
	case "content-range":
		if selected.isUpload() {
			return object.NewError(object.InvalidRequest, "%s cannot write a range, so the header content-range is refused.", selected.name)
		}
	case "content-md5":
		// The AWS SDK for Java 1 sends the MD5 of the whole object with CreateMultipartUpload, and S3 ignores it.
		if selected.isCopy && value != emptyContentMD5 {
			return object.NewError(object.BadDigest, "Content-MD5 must be that of the request body, which is empty in %s.", selected.name)
		}
	}
	return nil
}

func checkHeader(name, value string, selected *operation) error {
	switch name {
	case "x-amz-trailer":
		// A checksum of CompleteMultipartUpload describes the object, so it cannot follow the body.
		if value == "" || selected.readsBody() && selected.name != "CompleteMultipartUpload" {
			return nil
		}
	case "x-amz-date", "x-amz-content-sha256", "x-amz-decoded-content-length",
		"x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm", "x-amz-checksum-type", "x-amz-checksum-mode":
		return nil
	case "x-amz-user-agent", "x-amz-api-version", "x-amz-te", "x-amz-request-payer", "x-amz-optional-object-attributes":
		// These describe the client and require nothing of the server.
		return nil
	case "x-amz-client-token":
		if value == "" || len(value) > maxClientTokenSize || strings.ContainsFunc(value, func(r rune) bool { return r < ' ' || r > '~' }) {
			return object.NewError(object.InvalidArgument, "x-amz-client-token must have 1 to %d printable ASCII characters.", maxClientTokenSize)
		}
		return nil
	case "x-amz-acl":
		return cannedACLs.checkValue(name, value)
	case "x-amz-bucket-namespace":
		return bucketNamespaces.checkValue(name, value)
	case storageClassHeader:
		return storageClasses.checkValue(name, value)
	case encryptionHeader:
		if !slices.Contains(selected.headers, name) {
			return object.NewError(object.InvalidArgument, "The header %s does not apply to %s.", name, selected.name)
		}
	case "x-amz-security-token", "x-amz-expected-bucket-owner", fullControlHeader:
		return nil
	case sourceOwnerHeader:
		if !selected.isCopy && value != "" {
			return object.NewError(object.AccessDenied, "%s is set, but %s has no source.", name, selected.name)
		}
		return nil
	}
	switch {
	case slices.Contains(selected.headers, name):
	case strings.HasPrefix(name, metadataPrefix) && (selected.storesMetadata || !selected.isUpload()):
	case findChecksumByHeader(name) != nil && selected.readsBody():
	case selected.storesMetadata && slices.Contains(responseOnlyHeaders, name):
	case slices.Contains(listCustomerKeyHeaders(customerKeyPrefix), name):
		// Every operation on content lists these. ClickHouse also sends them with the others.
	default:
		return newHeaderNotImplementedError(name, selected)
	}
	return nil
}

func newHeaderNotImplementedError(name string, selected *operation) error {
	return object.NewError(object.NotImplemented, "The header %s is not implemented for %s.", name, selected.name)
}
