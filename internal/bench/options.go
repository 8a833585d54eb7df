package bench

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rangestore/rangestore/internal/object"
)

// Options configures a run. The tags define its command-line flags and their defaults; a caller
// that builds Options itself must set every count, size and duration.
type Options struct {
	Endpoints      []string      `required:"" placeholder:"URL" help:"S3 endpoints, separated by commas."`
	AccessKey      string        `required:"" env:"AWS_ACCESS_KEY_ID" help:"Access key ID."`
	SecretKey      string        `required:"" env:"AWS_SECRET_ACCESS_KEY" help:"Secret access key."`
	Region         string        `default:"us-east-1" help:"Region to sign for."`
	CAFile         string        `name:"ca-file" type:"path" placeholder:"FILE" help:"PEM file of the CA that signed the endpoints' certificates."`
	Load           Load          `default:"backup" enum:"backup,objects,manifest,dead-entries,complete,retention" help:"What to measure: ${enum}."`
	Agents         int           `default:"32" help:"Agents that upload concurrently."`
	Customers      int           `default:"4" help:"Customers, each with one bucket and one manifest."`
	PartSize       ByteSize      `default:"5MiB" help:"Size of a part, at least the server's minimum; or of an object, with --load objects."`
	PartsPerImage  int           `default:"16" help:"Mean number of parts in an image; the exact number with --load complete."`
	UploadRate     ByteRate      `placeholder:"RATE" help:"Link rate of each uploading agent, such as 200KB/s. Unlimited by default."`
	DownloadAgents int           `placeholder:"COUNT" help:"Further agents that restore whole objects concurrently."`
	DownloadSize   ByteSize      `default:"32MiB" help:"Size of the objects that --download-agents restore."`
	DownloadRate   ByteRate      `placeholder:"RATE" help:"Link rate of each downloading agent. Unlimited by default."`
	SecondTenant   bool          `help:"Measure listings, ranged GETs, small PUTs and If-Match updates in another new bucket, and report them separately."`
	Duration       time.Duration `default:"30s" help:"Length of the backup window, or of each measurement of another load."`
	Retention      time.Duration `default:"1h" help:"COMPLIANCE retention of each image. Nothing can delete the images before it ends."`
	Bucket         string        `help:"Existing bucket with object lock that all customers share, each under a new key prefix."`
	KeyPrefixes    []string      `placeholder:"PREFIX" help:"Starts of the customers' key prefixes in --bucket, used in rotation. Only letters, digits and /._- are allowed."`
	Seed           uint64        `default:"1" help:"Seed for image sizes, aborts and restores."`
}

// reservedCharacter matches what the client would have to escape in a request path.
var reservedCharacter = regexp.MustCompile(`[^A-Za-z0-9/._-]`)

// maxByteSize lets callers add a few sizes in an int64.
const maxByteSize = 1 << 60

// ByteSize is a number of bytes that parses from text such as "4KiB" or "5 MB".
type ByteSize uint64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	// The library drops commas, so 1,5GiB would become 15 GiB.
	size, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	if err != nil || size > maxByteSize || bytes.ContainsRune(text, ',') {
		return fmt.Errorf("%q is not a size such as 512MiB or 1.5 GB, without a comma and at most 1 EiB", text)
	}
	*s = ByteSize(size)
	return nil
}

// bitRatePattern matches the usual spelling of bits per second, such as 10Mb/s.
var bitRatePattern = regexp.MustCompile(`[KMG]i?b/s`)

// ByteRate is a number of bytes per second that parses from text such as "200KB/s" or "1MiB". 0 means unlimited.
type ByteRate uint64

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *ByteRate) UnmarshalText(text []byte) error {
	if bitRatePattern.Match(text) || (*ByteSize)(r).UnmarshalText(bytes.TrimSuffix(bytes.ToLower(bytes.TrimSpace(text)), []byte("/s"))) != nil {
		return fmt.Errorf("%q is not a rate in bytes per second, such as 200KB/s or 1.5 MiB/s", text)
	}
	return nil
}

func (o *Options) validateValues() error {
	switch {
	case len(o.Endpoints) == 0:
		return errors.New("no endpoint is given")
	case o.Agents < 0 || o.Agents > maxAgentCount || o.Customers < 1:
		return fmt.Errorf("agents (%d) must be between 0 and %d, and customers (%d) at least 1", o.Agents, maxAgentCount, o.Customers)
	case o.DownloadAgents < 0 || o.DownloadAgents > maxAgentCount:
		return fmt.Errorf("download agents (%d) must be between 0 and %d", o.DownloadAgents, maxAgentCount)
	case o.Load != LoadBackup && operationLoads[o.Load] == nil:
		return fmt.Errorf("load %q is unknown", o.Load)
	case o.Load != LoadBackup && (o.Agents == 0 || o.DownloadAgents > 0 || o.SecondTenant || o.UploadRate > 0 || o.Bucket != ""):
		return fmt.Errorf("load %q needs at least 1 agent, and takes no download agents, second tenant, upload rate or bucket", o.Load)
	case o.Agents == 0 && o.DownloadAgents == 0 && !o.SecondTenant:
		return errors.New("agents is 0, and neither download agents nor a second tenant is given")
	case o.DownloadAgents > 0 && (o.DownloadSize < 1 || o.DownloadSize > object.MaxPartSize):
		return fmt.Errorf("download size %d is not between 1 byte and 5 GiB", o.DownloadSize)
	case o.DownloadRate > 0 && o.DownloadAgents == 0:
		return fmt.Errorf("download rate %d is given without download agents", o.DownloadRate)
	case o.PartSize < 1 || o.PartSize > object.MaxPartSize:
		return fmt.Errorf("part size %d is not between 1 byte and 5 GiB", o.PartSize)
	case o.PartsPerImage < 1 || o.PartsPerImage > object.MaxPartCount:
		return fmt.Errorf("parts per image (%d) is not between 1 and %d", o.PartsPerImage, object.MaxPartCount)
	case len(o.KeyPrefixes) > 0 && o.Bucket == "":
		return errors.New("key prefixes are given without a bucket")
	case reservedCharacter.MatchString(o.Bucket + strings.Join(o.KeyPrefixes, "")):
		return fmt.Errorf("bucket %q or key prefixes %q have a character other than letters, digits and /._-", o.Bucket, o.KeyPrefixes)
	case o.Duration <= 0 || o.Retention <= 0:
		return fmt.Errorf("duration (%v) and retention (%v) must be positive", o.Duration, o.Retention)
	}
	return nil
}

func parseEndpoints(texts []string) ([]*url.URL, error) {
	endpoints := make([]*url.URL, len(texts))
	for index, text := range texts {
		endpoint, err := url.Parse(text)
		if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" || len(endpoint.Path) > 1 {
			return nil, fmt.Errorf("endpoint %q does not have the form http://HOST:PORT or https://HOST:PORT", text)
		}
		endpoints[index] = endpoint
	}
	return endpoints, nil
}
