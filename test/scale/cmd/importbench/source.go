//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/site/importscan"
	"github.com/rangestore/rangestore/internal/site/s3source"
)

const (
	region      = "us-east-1"
	workerCount = 64
	// comparedSpanSize is the number of versions that one worker compares at a time.
	comparedSpanSize = 200_000
)

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: workerCount, DisableCompression: true}}

// endpoint is an S3 service with the bucket.
type endpoint struct{ url, accessKey, secretKey string }

type source struct {
	endpoint
	pid  int
	stop func()
}

func (e endpoint) formatAlias() string {
	return strings.Replace(e.url, "://", "://"+e.accessKey+":"+e.secretKey+"@", 1)
}

func (e endpoint) newClient() *s3.Client {
	return s3.New(s3.Options{
		Region: region, BaseEndpoint: &e.url, UsePathStyle: true, HTTPClient: httpClient,
		Credentials: credentials.NewStaticCredentialsProvider(e.accessKey, e.secretKey, ""),
	})
}

func (e endpoint) createBucket(ctx context.Context) error {
	_, err := e.newClient().CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucket), ObjectLockEnabledForBucket: new(true)})
	return err
}

// listVersions yields the keys after afterKey up to lastKey, or without one to the end. It ends with an error if it fails.
func (e endpoint) listVersions(ctx context.Context, afterKey, lastKey string) iter.Seq2[importscan.Version, error] {
	return func(yield func(importscan.Version, error) bool) {
		lister, err := s3source.NewSource(s3source.Config{
			Endpoint: e.url, Region: region, Bucket: bucket, HTTPClient: httpClient,
			Credentials: credentials.NewStaticCredentialsProvider(e.accessKey, e.secretKey, ""),
		}, true)
		for page := (importscan.Page{Next: &importscan.Marker{Key: afterKey}}); err == nil && page.Next != nil; {
			page, err = lister.ListVersions(ctx, *page.Next, 1000)
			for _, version := range page.Versions {
				if lastKey != "" && version.Key > lastKey || !yield(version, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(importscan.Version{}, err)
		}
	}
}

// compareListings compares only keys and sizes unless keepsHistory is set.
func compareListings(ctx context.Context, original, copied endpoint, keepsHistory bool) error {
	// Any ascending keys would do. These divide the generated source evenly.
	boundaries := []string{""}
	for index := comparedSpanSize; index < *versionCount; index += comparedSpanSize {
		boundaries = append(boundaries, formatKey(index))
	}
	boundaries = append(boundaries, "")
	var count atomic.Int64
	err := runWorkers(len(boundaries)-1, runtime.GOMAXPROCS(0), func(index int) error {
		next, stop := iter.Pull2(copied.listVersions(ctx, boundaries[index], boundaries[index+1]))
		defer stop()
		for expected, err := range original.listVersions(ctx, boundaries[index], boundaries[index+1]) {
			actual, copyErr, _ := next()
			if err := errors.Join(err, copyErr); err != nil {
				return err
			}
			if count.Add(1); actual.Key != expected.Key || actual.Size != expected.Size || keepsHistory && actual != expected {
				return fmt.Errorf("the copy lists %+v, expected %+v", actual, expected)
			}
		}
		if surplus, err, hasMore := next(); hasMore {
			return errors.Join(err, fmt.Errorf("only the copy lists %+v", surplus))
		}
		return nil
	})
	if err == nil && count.Load() != int64(*versionCount) {
		return fmt.Errorf("the source lists %d versions, expected %d", count.Load(), *versionCount)
	}
	return err
}

func runWorkers(count, parallelCount int, work func(index int) error) error {
	var group errgroup.Group
	var nextIndex atomic.Int64
	for range parallelCount {
		group.Go(func() (err error) {
			for index := int(nextIndex.Add(1)) - 1; index < count && err == nil; index = int(nextIndex.Add(1)) - 1 {
				err = work(index)
			}
			return err
		})
	}
	return group.Wait()
}

func startMinIO(ctx context.Context, directory string) (*source, error) {
	address := fmt.Sprint("127.0.0.1:", *basePort)
	s := &source{endpoint: endpoint{"http://" + address, rand.Text(), rand.Text()}}
	arguments := []string{*minioBinary, "server", "--quiet", "--address", address, "--certs-dir", filepath.Join(directory, "certs"), filepath.Join(directory, "drive")}
	if *sourceCPUs != "" {
		arguments = append([]string{"taskset", "-c", *sourceCPUs}, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "HOME="+directory, "MINIO_ROOT_USER="+s.accessKey, "MINIO_ROOT_PASSWORD="+s.secretKey,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_SCANNER_SPEED=slowest")
	if err := command.Start(); err != nil {
		return nil, err
	}
	s.pid, s.stop = command.Process.Pid, func() { _, _ = command.Process.Kill(), command.Wait() }
	err := s.createBucket(ctx)
	for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline) && ctx.Err() == nil; err = s.createBucket(ctx) {
		time.Sleep(pollInterval)
	}
	if err == nil {
		err = s.fillBucket(ctx)
	}
	if err != nil {
		s.stop()
	}
	return s, err
}

// fillBucket writes one locked version with a CRC32 for each key.
func (s *source) fillBucket(ctx context.Context) error {
	client, content, retainUntil := s.newClient(), make([]byte, *versionSize+*versionCount), time.Now().Add(time.Hour)
	_, _ = rand.Read(content)
	return runWorkers(*versionCount, workerCount, func(index int) error {
		key, body := new(fmt.Sprintf("host-%03d/image-%08d", index%100, index)), content[index:][:*versionSize]
		if *partSize == 0 {
			_, err := client.PutObject(ctx, &s3.PutObjectInput{
				Bucket: new(bucket), Key: key, Body: bytes.NewReader(body), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
				ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: &retainUntil,
			})
			return err
		}
		upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: new(bucket), Key: key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
			ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: &retainUntil,
		})
		if err != nil {
			return err
		}
		completed := &types.CompletedMultipartUpload{}
		for part := range slices.Chunk(body, *partSize) {
			number := new(int32(len(completed.Parts) + 1))
			stored, err := client.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: new(bucket), Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(part), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
			})
			if err != nil {
				return err
			}
			completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: stored.ETag, ChecksumCRC32: stored.ChecksumCRC32})
		}
		_, err = client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: new(bucket), Key: key, UploadId: upload.UploadId, MultipartUpload: completed})
		return err
	})
}

// measureLimit lists the bucket, and then reads every version by a URL that was signed beforehand. No copy can do less.
func (s *source) measureLimit(ctx context.Context) error {
	var versions []importscan.Version
	processes := map[string][]int{"source": {s.pid}}
	if err := measureStep("list", processes, func() error {
		for version, err := range s.listVersions(ctx, "", "") {
			if versions = append(versions, version); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	urls, signer := make([]string, len(versions)), s3.NewPresignClient(s.newClient())
	if err := runWorkers(len(versions), workerCount, func(index int) error {
		signed, err := signer.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: &versions[index].Key, VersionId: &versions[index].ID})
		if err == nil {
			urls[index] = signed.URL
		}
		return err
	}); err != nil {
		return err
	}
	return measureStep("GET", processes, func() error {
		return runWorkers(len(urls), workerCount, func(index int) error {
			response, err := httpClient.Get(urls[index])
			if err != nil {
				return err
			}
			defer response.Body.Close()
			// io.Discard would read 8 KiB at a time.
			block := buffer.GetBuffer(min(*versionSize+1, 1<<20))
			defer block.Release()
			if size, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, block.Bytes); err != nil || size != int64(*versionSize) {
				return errors.Join(err, fmt.Errorf("a GET has status %s and %d bytes", response.Status, size))
			}
			return nil
		})
	})
}
