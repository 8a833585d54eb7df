package auth

import (
	"crypto/sha256"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
)

type encodedBody struct {
	payloadHash, seedSignature, trailerName string
	size                                    int
	text                                    string
}

func (b encodedBody) openPayload(t testing.TB, wrap func(io.Reader) io.Reader) *Payload {
	request := &httpserver.Request{ContentLength: int64(b.size), Body: wrap(strings.NewReader(b.text)), Header: httpserver.Fields{
		{Name: "x-amz-decoded-content-length", Value: strconv.Itoa(b.size)}, {Name: "x-amz-trailer", Value: b.trailerName},
	}}
	key := deriveSigningKey(testCredentials.SecretAccessKey, "20130524/us-east-1/s3"+scopeSuffix)
	payload := new(Payload)
	require.NoError(t, payload.openBody(request, b.payloadHash, chunkVerifier{key, "20130524T000000Z", b.seedSignature}))
	return payload
}

func (b encodedBody) replaceText(old, replacement string) encodedBody {
	b.text = strings.Replace(b.text, old, replacement, 1)
	return b
}

func (b encodedBody) replaceSize(size int) encodedBody {
	b.size = size
	return b
}

func formatSignedChunks(signatures ...string) string {
	return fmt.Sprintf("10000;chunk-signature=%s\r\n%s\r\n400;chunk-signature=%s\r\n%s\r\n0;chunk-signature=%s\r\n",
		signatures[0], strings.Repeat("a", 65536), signatures[1], strings.Repeat("a", 1024), signatures[2])
}

// The signatures of the first two bodies are the examples in the S3 API reference.
var (
	signedBody = encodedBody{streamingSigned, "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9", "", 66560, formatSignedChunks(
		"ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648", "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
		"b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9") + "\r\n"}
	signedTrailerBody = encodedBody{streamingSignedTrailer, "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e",
		"x-amz-checksum-crc32c", 66560, formatSignedChunks(
			"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2", "1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
			"2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992") +
			"x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n"}
	unsignedTrailerBody = encodedBody{streamingUnsignedTrailer, "", "x-amz-checksum-crc32c", 5,
		"3\r\naaa\r\n2\r\naa\r\n0\r\nX-Amz-Checksum-Crc32c: sOO8/Q==\r\n\r\n"}
	hashedBody = encodedBody{fmt.Sprintf("%x", sha256.Sum256([]byte("aaa"))), "", "", 3, "aaa"}
)

func TestPayloadEncodingsAreDecoded(t *testing.T) {
	for index, body := range []encodedBody{
		signedBody, signedTrailerBody, unsignedTrailerBody, hashedBody,
		// minio-go ends the trailer with a line feed and an extra blank line.
		signedTrailerBody.replaceText("==\r\n", "==\n\r\n"),
		unsignedTrailerBody.replaceText("3\r\naaa\r\n2\r\naa\r\n", "").replaceSize(0),
		{emptySHA256, "", "", 0, ""},
	} {
		for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.DataErrReader, iotest.HalfReader} {
			payload := body.openPayload(t, wrap)
			content, err := io.ReadAll(payload)
			require.NoError(t, err, "body %d", index)
			require.Equal(t, strings.Repeat("a", body.size), string(content))
			if body.trailerName != "" {
				require.Equal(t, "sOO8/Q==", payload.GetTrailer())
			}
		}
	}
}

// A consumer that reads exactly Size bytes, and never reads io.EOF, must still see the error.
func TestInvalidPayloadWithholdsItsLastByte(t *testing.T) {
	for name, test := range map[string]struct {
		body     encodedBody
		expected object.Code
	}{
		"wrong hash":          {hashedBody.replaceText("a", "b"), ContentSHA256Mismatch},
		"short plain body":    {hashedBody.replaceText("a", ""), object.IncompleteBody},
		"changed first chunk": {signedBody.replaceText("aaaa", "aaab"), SignatureDoesNotMatch},
		"changed last chunk":  {signedBody.replaceText("a\r\n0;", "b\r\n0;"), SignatureDoesNotMatch},
		"changed final chunk": {signedBody.replaceText("b6c6", "b6c7"), SignatureDoesNotMatch},
		"changed trailer":     {signedTrailerBody.replaceText("sOO8", "sOO9"), SignatureDoesNotMatch},
		"unsigned trailer":    {signedTrailerBody.replaceText("x-amz-trailer-signature:", "\r\nx:"), MalformedTrailer},
		"missing trailer":     {unsignedTrailerBody.replaceText("X-Amz-Checksum-Crc32c: sOO8/Q==", ""), MalformedTrailer},
		"endless trailer":     {unsignedTrailerBody.replaceText("==", "=="+strings.Repeat("\r\n", 20)), MalformedTrailer},
		"declared too long":   {unsignedTrailerBody.replaceSize(6), object.IncompleteBody},
		"declared too short":  {unsignedTrailerBody.replaceSize(4), object.IncompleteBody},
		"overlong chunk":      {unsignedTrailerBody.replaceText("aaa", "aaaa"), object.IncompleteBody},
		"negative chunk size": {unsignedTrailerBody.replaceText("3", "-3"), object.IncompleteBody},
		"endless chunk size":  {unsignedTrailerBody.replaceText("3", strings.Repeat("0", 5000)), object.IncompleteBody},
		"no final chunk":      {encodedBody{streamingUnsignedTrailer, "", "", 3, "3\r\naaa\r\n"}, object.IncompleteBody},
	} {
		_, err := io.ReadFull(test.body.openPayload(t, iotest.HalfReader), make([]byte, test.body.size))
		require.ErrorIs(t, err, test.expected, name)
	}
}

func TestDeclaredFormAndLengthAreEnforced(t *testing.T) {
	for name, test := range map[string]struct {
		declaredHash, decodedLength, body string
		contentLength                     int64
		expectedError                     error
	}{
		"plain":                            {unsignedPayload, "3", "aaa", 3, nil},
		"plain without Content-Length":     {unsignedPayload, "3", "aaa", -1, nil},
		"framing that a URL's user adds":   {streamingUnsignedTrailer, "3", "3\r\naaa\r\n0\r\n\r\n", 13, nil},
		"undeclared framing":               {unsignedPayload, "3", "3\r\naaa\r\n0\r\n\r\n", 13, object.InvalidRequest},
		"too long without Content-Length":  {unsignedPayload, "3", "aaaa", -1, object.IncompleteBody},
		"too short without Content-Length": {unsignedPayload, "3", "aa", -1, object.IncompleteBody},
		"signed chunks without a key":      {streamingSigned, "3", "", 0, object.InvalidRequest},
	} {
		request := &httpserver.Request{ContentLength: test.contentLength, Body: strings.NewReader(test.body), Header: httpserver.Fields{
			{Name: "x-amz-content-sha256", Value: test.declaredHash}, {Name: "x-amz-decoded-content-length", Value: test.decodedLength},
		}}
		var payload Payload
		content, err := make([]byte, 3), payload.openBody(request, unsignedPayload, chunkVerifier{})
		if err == nil {
			_, err = io.ReadFull(&payload, content)
		}
		require.ErrorIs(t, err, test.expectedError, name)
		if err == nil {
			require.Equal(t, "aaa", string(content), name)
		}
	}
}

func TestBodyTimeoutIsRequestTimeout(t *testing.T) {
	_, err := io.ReadAll(signedBody.openPayload(t, func(io.Reader) io.Reader { return iotest.ErrReader(httpserver.ErrBodyTimeout) }))
	require.ErrorIs(t, err, RequestTimeout)
}

// FuzzChunkedPayload checks that decoding ends with an S3 error or the declared length, however the input is split.
func FuzzChunkedPayload(f *testing.F) {
	f.Add(unsignedTrailerBody.text, uint8(5), false)
	f.Add("7fffffffffffffff\r\naaa", uint8(3), false)
	f.Add("1;chunk-signature=00\r\na\r\n0;chunk-signature=00\r\n\r\n", uint8(1), true)
	f.Fuzz(func(t *testing.T, text string, size uint8, isSigned bool) {
		body := unsignedTrailerBody
		if isSigned {
			body = signedTrailerBody
		}
		body.text, body.size = text, int(size)
		content, err := io.ReadAll(body.openPayload(t, iotest.HalfReader))
		splitContent, splitErr := io.ReadAll(body.openPayload(t, iotest.OneByteReader))
		if err != nil {
			require.NotEqual(t, object.InternalError, object.GetCode(err))
			require.Error(t, splitErr)
			return
		}
		require.False(t, isSigned)
		require.NoError(t, splitErr)
		require.Len(t, content, body.size)
		require.Equal(t, content, splitContent)
	})
}
