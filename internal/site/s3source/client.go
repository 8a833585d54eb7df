package s3source

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	connectTimeout = 10 * time.Second
	// stallTimeout ends a connection on which the source sends nothing, be it idle, before a response or within a body.
	stallTimeout = time.Minute
	// maxHeaderSize bounds the headers of a response, and so those of a version.
	maxHeaderSize          = 64 << 10
	maxIdleConnectionCount = 512
)

// stallingConnection applies stallTimeout. A write extends the read with which net/http waits on an idle connection.
type stallingConnection struct{ net.Conn }

func (c stallingConnection) Read(destination []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(stallTimeout)) // It fails only on a closed connection.
	return c.Conn.Read(destination)
}

func (c stallingConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Write(data)
}

// MakeConfig opens the secrets of source with key. Its client uses no proxy, and follows no redirect.
func MakeConfig(source *pb.ImportSource, key *clusterkey.Key) (Config, error) {
	if key == nil {
		return Config{}, object.NewError(object.ServiceUnavailable, "the node does not have the cluster key yet")
	}
	secret, err := key.OpenAccessSecret(object.ImportSecretName, source.GetSealedSecret())
	var sessionToken string
	if err == nil && len(source.SealedSessionToken) > 0 {
		sessionToken, err = key.OpenAccessSecret(object.ImportSecretName, source.SealedSessionToken)
	}
	if err != nil {
		return Config{}, err
	}
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12}
	if len(source.CaCertificates) > 0 {
		if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(source.CaCertificates) {
			return Config{}, errors.New("the CA file of the source has no certificate in PEM format")
		}
	}
	transport := &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return stallingConnection{connection}, nil
		},
		TLSClientConfig: tlsConfig, DisableCompression: true, MaxIdleConnsPerHost: maxIdleConnectionCount, MaxResponseHeaderBytes: maxHeaderSize,
	}
	return Config{
		Endpoint: source.Endpoint, Region: source.Region, Bucket: source.Bucket,
		Credentials: credentials.NewStaticCredentialsProvider(source.AccessKey, secret, sessionToken),
		HTTPClient:  &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
	}, nil
}
