package bench

import (
	"context"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

type listPage struct {
	IsTruncated bool
	Contents    []struct {
		Key, ETag string
		Size      int64
	}
	CommonPrefixes []struct{ Prefix string }
}

// listRandomPage lists either the hosts of a customer or its images from one host on.
func (w *workload) listRandomPage(ctx context.Context, c *client, random *rand.Rand) {
	host := w.agents[random.IntN(len(w.agents))]
	// A failure has been counted as a request error.
	if random.IntN(2) == 0 {
		_ = w.checkHosts(ctx, c, host.customer)
	} else {
		_, _ = w.checkImages(ctx, c, host.customer, host.prefix)
	}
}

// verifyCustomer checks every image key and the manifest after the workers have ended.
func (w *workload) verifyCustomer(ctx context.Context, c *client, owner *customer) error {
	err := w.readManifest(ctx, c, owner)
	for startAfter := owner.keyPrefix + imagePrefix; err == nil && startAfter != ""; {
		startAfter, err = w.checkImages(ctx, c, owner, startAfter)
	}
	if err != nil {
		return fmt.Errorf("verify bucket %s: %w", owner.bucket, err)
	}
	return nil
}

// fetchPage returns a page and, as of just before its request, the committed images of each agent.
func (w *workload) fetchPage(ctx context.Context, c *client, owner *customer, query url.Values) (page listPage, committed [][]*image, err error) {
	for _, host := range owner.agents {
		_, images := host.getImages()
		committed = append(committed, images)
	}
	query.Set("list-type", "2")
	query.Set("prefix", owner.keyPrefix+imagePrefix)
	start := time.Now()
	answer, err := c.sendRequest(ctx, &request{operation: "ListObjectsV2", method: http.MethodGet, bucket: owner.bucket, query: query.Encode()})
	if err != nil {
		return page, nil, err
	}
	w.statistics.listingLatency.AddSample(time.Since(start))
	if err = xml.Unmarshal(answer.body, &page); err != nil {
		w.reportWrongAnswer("malformed response", "listing of %s: %v", owner.bucket, err)
	}
	return page, committed, err
}

// checkHosts checks a delimiter listing: a host appears exactly when it has an image.
func (w *workload) checkHosts(ctx context.Context, c *client, owner *customer) error {
	page, committed, err := w.fetchPage(ctx, c, owner, url.Values{"delimiter": {"/"}})
	if err != nil {
		return err
	}
	var listed, expected []string
	for _, entry := range page.CommonPrefixes {
		listed = append(listed, entry.Prefix)
		if requested := owner.getRequestedImages(entry.Prefix); len(requested) == 0 {
			w.reportWrongAnswer("unexpected entry", "%s lists prefix %s, which has no completed image", owner.bucket, entry.Prefix)
		}
	}
	for index, host := range owner.agents {
		if len(committed[index]) > 0 {
			expected = append(expected, host.prefix)
		}
	}
	w.checkCoverage(owner, "", listed, expected, page.IsTruncated)
	return nil
}

// checkImages checks the page of keys after startAfter. It returns the start of the next page, or "".
func (w *workload) checkImages(ctx context.Context, c *client, owner *customer, startAfter string) (string, error) {
	page, committed, err := w.fetchPage(ctx, c, owner, url.Values{"start-after": {startAfter}})
	if err != nil {
		return "", err
	}
	var listed, expected []string
	for _, entry := range page.Contents {
		listed = append(listed, entry.Key)
		requested := owner.getRequestedImages(entry.Key[:strings.LastIndexByte(entry.Key, '/')+1])
		if index, found := slices.BinarySearchFunc(requested, entry.Key, compareImageKey); !found {
			w.reportWrongAnswer("unexpected entry", "%s lists %s, which is open or aborted", owner.bucket, entry.Key)
		} else if stored := requested[index]; entry.Size != stored.size || strings.Trim(entry.ETag, `"`) != stored.etag {
			w.reportWrongAnswer("listed attributes", "%s has size %d and ETag %s, expected %d and %q", entry.Key, entry.Size, entry.ETag, stored.size, stored.etag)
		}
	}
	// If more images than the page holds are expected, the first of them already show any omission.
	for _, images := range committed {
		first, _ := slices.BinarySearchFunc(images, startAfter+"\x00", compareImageKey)
		for _, stored := range images[first:min(len(images), first+len(listed)+1-len(expected))] {
			expected = append(expected, stored.key)
		}
	}
	if !w.checkCoverage(owner, startAfter, listed, expected, page.IsTruncated) || !page.IsTruncated {
		return "", nil
	}
	return listed[len(listed)-1], nil
}

// checkCoverage reports whether listed ascends from startAfter and has every expected name in its span.
func (w *workload) checkCoverage(owner *customer, startAfter string, listed, expected []string, isTruncated bool) bool {
	last := startAfter
	for _, name := range listed {
		if name <= last {
			w.reportWrongAnswer("listing order", "%s lists %s after %s", owner.bucket, name, last)
			return false
		}
		last = name
	}
	if isTruncated && len(listed) == 0 {
		w.reportWrongAnswer("empty page", "%s returned an empty truncated page after %q", owner.bucket, startAfter)
		return false
	}
	for _, name := range expected {
		if _, found := slices.BinarySearch(listed, name); !found && (!isTruncated || name < last) {
			w.reportWrongAnswer("missing entry", "%s omits %s, which was acknowledged before the request", owner.bucket, name)
			return false
		}
	}
	return true
}

// checkExactPage reports a difference between the keys of a listing and expected as wrongKind.
func (w *workload) checkExactPage(bucket string, body []byte, expected []storedObject, wrongKind string) {
	var page listPage
	if err := xml.Unmarshal(body, &page); err != nil || len(page.Contents) != len(expected) {
		w.reportWrongAnswer(wrongKind, "%s lists %d keys, expected %d (XML error: %v)", bucket, len(page.Contents), len(expected), err)
		return
	}
	for index, entry := range page.Contents {
		stored := &expected[index]
		if entry.Key != stored.key || entry.Size != int64(len(stored.content)) || strings.Trim(entry.ETag, `"`) != stored.etag {
			w.reportWrongAnswer(wrongKind, "%s lists %+v, expected %s with ETag %q", bucket, entry, stored.key, stored.etag)
			return
		}
	}
}

func compareImageKey(stored *image, key string) int { return strings.Compare(stored.key, key) }

// getRequestedImages returns the images of the host with the prefix that may be visible by now.
func (c *customer) getRequestedImages(prefix string) []*image {
	index, found := slices.BinarySearchFunc(c.agents, prefix, func(host *agent, prefix string) int { return strings.Compare(host.prefix, prefix) })
	if !found {
		return nil
	}
	requested, _ := c.agents[index].getImages()
	return requested
}
