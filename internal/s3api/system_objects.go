package s3api

import (
	"crypto/md5"
	"net/http"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The generated objects of the Smart Object Storage API, from which Veeam learns a bucket's capacity and the IAM endpoint.
const (
	systemObjectPrefix = ".system-d26a9498-cb7c-4a87-a44a-8ae204f5ba6c/"
	systemInfoKey      = systemObjectPrefix + "system.xml"
	capacityInfoKey    = systemObjectPrefix + "capacity.xml"

	maxCapacityAge    = 5 * time.Second
	capacityCacheSize = 4 << 20
)

type cachedCapacity struct {
	*pb.Capacity
	requestedAt time.Time
}

// namesSystemObject is false with a version ID, so that a version stored under such a key stays reachable.
func (c *call) namesSystemObject() bool { return isSystemKey(c.key) && !c.Query.HasField("versionId") }

func isSystemKey(key string) bool { return key == systemInfoKey || key == capacityInfoKey }

func newSystemObjectError(key string) error {
	return object.NewError(object.AccessDenied, "The object %q is generated, and cannot be changed.", key)
}

// serveSystemObject replaces the handler of an authorized request.
func (c *call) serveSystemObject() error {
	switch {
	case !isRead(c.Method):
		return newSystemObjectError(c.key)
	case c.operation.selector != "":
		return c.operation.handle(c)
	case c.Header.HasField("if-match") || c.Header.HasField("if-unmodified-since") || c.Query.HasField("partNumber"):
		return object.NewError(object.NotImplemented, "Conditions and part numbers are not implemented for the generated object %q.", c.key)
	}
	bucket, err := c.getBucket()
	if err != nil {
		return err
	}
	if c.key == systemInfoKey {
		c.writeSystemInfo(bucket)
	} else if err := c.writeCapacityInfo(bucket); err != nil {
		return err
	}
	body := c.document.finishDocument()
	digest := md5.Sum(body)
	c.addETagHeader(digest[:], 0)
	c.response.AddHeader("Last-Modified", time.UnixMicro(min(c.now.UnixMicro(), c.maxDateUs)).UTC().Format(http.TimeFormat))
	return c.sendContent(http.StatusOK, "application/xml", body)
}

func (c *call) writeSystemInfo(bucket *pb.Bucket) {
	w := &c.document
	w.startPlainDocument("SystemInfo")
	w.writeRaw(`<ProtocolVersion>"1.0"</ProtocolVersion><ModelName>Rangestore</ModelName><ProtocolCapabilities>`)
	w.writeBoolean("CapacityInfo", true)
	w.writeBoolean("UploadSessions", false)
	w.writeBoolean("IAMSTS", bucket.AccountId != "")
	w.closeElement("ProtocolCapabilities")
	if bucket.AccountId == "" {
		return
	}
	endpoint := "http://"
	if _, isSecure := c.findSource(); isSecure {
		endpoint = "https://"
	}
	if host := c.Header.Get("host"); c.HostBucket == "" {
		endpoint += host
	} else {
		endpoint += strings.TrimPrefix(strings.ToLower(host), c.HostBucket+".")
	}
	w.openElement("APIEndpoints")
	w.writeText("IAMEndpoint", endpoint)
	w.writeText("STSEndpoint", endpoint)
	w.closeElement("APIEndpoints")
}

func (c *call) writeCapacityInfo(bucket *pb.Bucket) error {
	capacity, found := c.server.capacities.GetValue(bucket.Id)
	if !found || time.Since(capacity.requestedAt) > maxCapacityAge {
		var err error
		capacity.requestedAt = time.Now()
		if capacity.Capacity, err = c.readCapacity(bucket); err != nil {
			return err
		}
		c.server.capacities.PutEntry(bucket.Id, accesscache.Entry[cachedCapacity]{Value: capacity})
	}
	c.document.startPlainDocument("CapacityInfo")
	c.document.writeInteger("Capacity", capacity.TotalBytes)
	c.document.writeInteger("Available", max(0, capacity.TotalBytes-capacity.UsedBytes))
	c.document.writeInteger("Used", capacity.UsedBytes)
	return nil
}

func (c *call) readCapacity(bucket *pb.Bucket) (*pb.Capacity, error) {
	capacity, err := c.server.gateway.GetCapacity(c.Context, bucket)
	if err != nil || capacity.TotalBytes != 0 {
		return capacity, err
	}
	usableBytes, err := c.server.getUsableBytes(c.Context)
	return &pb.Capacity{TotalBytes: capacity.UsedBytes + usableBytes, UsedBytes: capacity.UsedBytes}, err
}
