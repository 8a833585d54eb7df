package bench

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/object"
)

const (
	imagePrefix = "images/"
	// maxAgentCount keeps host names, which have six digits, in numeric order.
	maxAgentCount = 1_000_000
	abortPercent  = 2
	// failureDelay keeps a worker whose requests are refused from spinning.
	failureDelay = 100 * time.Millisecond
)

// image is an upload whose completion was requested. No other upload may ever be visible.
type image struct {
	key         string
	contentSeed uint64
	size        int64
	etag        string
	retainUntil time.Time
	// versionID is set when the completion is acknowledged.
	versionID string
}

// agent is one host that uploads images in key order.
type agent struct {
	customer *customer
	prefix   string
	// meter belongs to the agent's worker.
	meter *transferMeter

	mutex sync.Mutex
	// Both lists only grow, and their elements are immutable. requested includes committed.
	requested, committed []*image
}

func (a *agent) getImages() (requested, committed []*image) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.requested, a.committed
}

func (a *agent) addImage(list *[]*image, added image) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	*list = append(*list, &added)
}

func (w *workload) runAgent(ctx context.Context, c *client, random *rand.Rand, host *agent) {
	c.link.rate = w.options.UploadRate
	for sequence := 0; time.Now().Before(w.deadline) && ctx.Err() == nil; sequence++ {
		partCount := min(1+random.IntN(2*w.options.PartsPerImage-1), object.MaxPartCount)
		upload := w.newImageUpload(c, host, fmt.Sprintf("%s%09d.img", host.prefix, sequence), random)
		if !upload.uploadImage(ctx, partCount, random.IntN(100) < abortPercent) {
			sleepFor(ctx, failureDelay)
		}
	}
}

// imageUpload is one multipart upload in progress. Its methods report false after a failure, which
// has been recorded.
type imageUpload struct {
	workload *workload
	client   *client
	host     *agent
	image    image
	// query holds the upload ID.
	query    string
	partMD5s []byte
	// timelyPartCount counts the parts acknowledged before the deadline.
	timelyPartCount   int64
	completionLatency time.Duration
}

func (w *workload) newImageUpload(c *client, host *agent, key string, random *rand.Rand) *imageUpload {
	return &imageUpload{workload: w, client: c, host: host, image: image{
		key: key, contentSeed: random.Uint64(), retainUntil: time.Now().Add(w.options.Retention + time.Second).Truncate(time.Second),
	}}
}

func (u *imageUpload) sendRequest(ctx context.Context, r *request) (response, error) {
	r.bucket, r.key = u.host.customer.bucket, u.image.key
	return u.client.sendRequest(ctx, r)
}

// uploadImage ends the image early, with the parts that it has, when the deadline passes.
func (u *imageUpload) uploadImage(ctx context.Context, partCount int, shouldAbort bool) bool {
	if !u.createUpload(ctx) {
		return false
	}
	for index := range int64(partCount) {
		if !u.uploadPart(ctx, index) {
			u.abortUpload(ctx)
			return false
		}
		if time.Now().After(u.workload.deadline) {
			break
		}
		u.timelyPartCount++
	}
	if shouldAbort {
		return u.abortUpload(ctx)
	}
	return u.completeUpload(ctx)
}

func (u *imageUpload) createUpload(ctx context.Context) bool {
	answer, err := u.sendRequest(ctx, &request{operation: "CreateMultipartUpload", method: http.MethodPost, query: "uploads=", headers: []header{
		{"x-amz-object-lock-mode", "COMPLIANCE"},
		{"x-amz-object-lock-retain-until-date", u.image.retainUntil.UTC().Format(time.RFC3339)},
	}})
	if err != nil {
		return false
	}
	var result struct {
		UploadID string `xml:"UploadId"`
	}
	if xml.Unmarshal(answer.body, &result) != nil || result.UploadID == "" {
		u.workload.reportWrongAnswer("malformed response", "CreateMultipartUpload of %s returned %.200q", u.image.key, answer.body)
		return false
	}
	u.query = "uploadId=" + url.QueryEscape(result.UploadID)
	return true
}

func (u *imageUpload) uploadPart(ctx context.Context, index int64) bool {
	w := u.workload
	answer, err := u.sendRequest(ctx, &request{
		operation: "UploadPart", method: http.MethodPut, query: "partNumber=" + strconv.FormatInt(index+1, 10) + "&" + u.query,
		body: w.payload.getPart(u.image.contentSeed, index),
	})
	u.host.meter.recordTransfer(answer.sentAt, time.Now(), err == nil)
	if err != nil {
		u.checkUploadExists(&answer)
		return false
	}
	if expected := hex.EncodeToString(answer.requestMD5[:]); answer.getETag() != expected {
		w.reportWrongAnswer("part ETag", "part %d of %s has ETag %q, expected %q", index+1, u.image.key, answer.getETag(), expected)
		return false
	}
	w.statistics.partLatency.AddSample(time.Since(answer.sentAt))
	w.statistics.acknowledgedPartCount.Add(1)
	u.partMD5s = append(u.partMD5s, answer.requestMD5[:]...)
	u.image.size += w.payload.partSize
	return true
}

// checkUploadExists flags a refusal that denies an acknowledged upload or part.
func (u *imageUpload) checkUploadExists(answer *response) {
	if answer.errorCode == "NoSuchUpload" || answer.errorCode == "InvalidPart" {
		u.workload.reportWrongAnswer("lost upload", "the open upload of %s was answered with %s", u.image.key, answer.errorCode)
	}
}

func (u *imageUpload) abortUpload(ctx context.Context) bool {
	_, err := u.sendRequest(ctx, &request{operation: "AbortMultipartUpload", method: http.MethodDelete, query: u.query})
	if err == nil {
		u.workload.statistics.abortedImageCount.Add(1)
	}
	return err == nil
}

func (u *imageUpload) completeUpload(ctx context.Context) bool {
	w, partCount := u.workload, len(u.partMD5s)/md5.Size
	body := []byte("<CompleteMultipartUpload>")
	for index := range partCount {
		body = fmt.Appendf(body, `<Part><PartNumber>%d</PartNumber><ETag>"%x"</ETag></Part>`, index+1, u.partMD5s[index*md5.Size:][:md5.Size])
	}
	u.image.etag = fmt.Sprintf("%x-%d", md5.Sum(u.partMD5s), partCount)
	u.host.addImage(&u.host.requested, u.image)
	answer, err := u.sendRequest(ctx, &request{
		operation: "CompleteMultipartUpload", method: http.MethodPost, query: u.query, body: append(body, "</CompleteMultipartUpload>"...),
	})
	if err != nil {
		if !answer.wasRetried {
			u.checkUploadExists(&answer)
		}
		return false
	}
	u.completionLatency = time.Since(answer.sentAt)
	var result struct{ ETag string }
	u.image.versionID = answer.header.Get("X-Amz-Version-Id")
	if xml.Unmarshal(answer.body, &result) != nil || strings.Trim(result.ETag, `"`) != u.image.etag || u.image.versionID == "" {
		w.reportWrongAnswer("completed image", "%s has ETag %s and version ID %q, expected ETag %q", u.image.key, result.ETag, u.image.versionID, u.image.etag)
		return false
	}
	u.host.addImage(&u.host.committed, u.image)
	u.host.customer.enqueueImage()
	w.statistics.committedImageCount.Add(1)
	w.statistics.committedPartCount.Add(u.timelyPartCount)
	return true
}
