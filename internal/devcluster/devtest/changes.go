package devtest

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// Change is an element of a response to GET ?x-changes.
type Change struct {
	Type      string    `json:"type"`
	Key       string    `json:"key"`
	VersionID string    `json:"version_id"`
	ETag      string    `json:"etag"`
	Size      int64     `json:"size"`
	IsLatest  bool      `json:"is_latest"`
	Time      time.Time `json:"time"`
	AccessKey string    `json:"access_key"`
}

// ChangePage is a response to GET ?x-changes.
type ChangePage struct {
	Changes      []Change  `json:"changes"`
	Cursor       string    `json:"cursor"`
	IsTruncated  bool      `json:"is_truncated"`
	IsReset      bool      `json:"reset"`
	ResolvedTime time.Time `json:"resolved_time"`
}

// ListChanges sends GET ?x-changes with the endpoint and the credentials of client. An error response gives an error
// such as "409 FeedNotEnabled".
func ListChanges(ctx context.Context, client *s3.Client, bucket string, query url.Values) (page ChangePage, _ error) {
	options := client.Options()
	target := *options.BaseEndpoint + "/" + bucket + "?x-changes&" + strings.ReplaceAll(query.Encode(), "+", "%20")
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return page, err
	}
	credentials, err := options.Credentials.Retrieve(ctx)
	if err != nil {
		return page, err
	}
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	if err := v4.NewSigner().SignHTTP(ctx, credentials, request, "UNSIGNED-PAYLOAD", "s3", options.Region, time.Now()); err != nil {
		return page, err
	}
	response, err := options.HTTPClient.Do(request)
	if err != nil {
		return page, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return page, json.NewDecoder(response.Body).Decode(&page)
	}
	var failure struct{ Code string }
	if err := xml.NewDecoder(response.Body).Decode(&failure); err != nil {
		return page, err
	}
	return page, fmt.Errorf("%d %s", response.StatusCode, failure.Code)
}
