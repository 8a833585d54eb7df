package scale

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	timeRefreshInterval = 2 * time.Second
	// batchTimeout is how long a batch is retried.
	batchTimeout = 5 * time.Minute
	retryDelay   = 20 * time.Millisecond
)

// WriteOptions size the load that one process offers.
type WriteOptions struct {
	StreamCount int `name:"streams" default:"32" help:"Batches in flight. A metadata node admits about 130,000 waiting commands, and a range 16,384."`
	BatchSize   int `default:"1000" help:"Commands in a batch."`
}

// Validate is also called by the flag parser.
func (o WriteOptions) Validate() error {
	if o.StreamCount < 1 || o.BatchSize < 1 {
		return fmt.Errorf("stream count %d and batch size %d must be positive", o.StreamCount, o.BatchSize)
	}
	return nil
}

type timeSample struct {
	sample      *pb.TimeSample
	requestedAt time.Time
}

// writer is the state that the streams of one workload share.
type writer struct {
	client   *admin.Client
	dataset  Dataset
	bucketID uint64
	meter    *writeMeter

	time         atomic.Pointer[timeSample]
	refreshMutex sync.Mutex
}

func newWriter(ctx context.Context, client *admin.Client, dataset Dataset) (*writer, error) {
	bucket, err := client.GetBucket(ctx, dataset.Bucket)
	if err != nil {
		return nil, fmt.Errorf("look up bucket %s: %w", dataset.Bucket, err)
	}
	w := &writer{client: client, dataset: dataset, bucketID: bucket.Id, meter: new(writeMeter)}
	return w, w.refreshTime(ctx)
}

func (w *writer) refreshTime(ctx context.Context) error {
	requestedAt := time.Now()
	response, err := w.client.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_GetStatus{GetStatus: &pb.Empty{}}})
	if err == nil {
		w.time.Store(&timeSample{response.Status.Time, requestedAt})
	}
	return err
}

func (w *writer) getTime(ctx context.Context) *pb.CommandTime {
	latest := w.time.Load()
	if time.Since(latest.requestedAt) > timeRefreshInterval && w.refreshMutex.TryLock() {
		go func() {
			defer w.refreshMutex.Unlock()
			_ = w.refreshTime(ctx) // An older sample stays valid.
		}()
	}
	return &pb.CommandTime{WallUs: latest.sample.WallUs, UptimeUs: latest.sample.UptimeUs, ElapsedUs: time.Since(latest.requestedAt).Microseconds()}
}

// call is one command of a batch. Its buffers and its callback are reused.
type call struct {
	request    pb.RangeRequest
	response   *pb.RangeResponse
	onResponse func(*pb.RangeResponse, buffer.Slice, error)
}

// stream sends one batch at a time, without a goroutine per command.
type stream struct {
	*writer
	calls     []call
	pending   []*call
	responses sync.WaitGroup

	put       pb.Command
	part      pb.Part
	retention pb.Retention
	// now is the time of the batch that is being built.
	now *pb.CommandTime
}

func (w *writer) newStream(batchSize int) *stream {
	s := &stream{writer: w, calls: make([]call, batchSize)}
	for index := range s.calls {
		c := &s.calls[index]
		c.request.Key = keys.MakeObjectKey(w.bucketID, "")
		c.onResponse = func(response *pb.RangeResponse, _ buffer.Slice, err error) {
			if c.response = nil; err == nil && !response.IsRedirect {
				c.response = response
			}
			s.responses.Done()
		}
	}
	s.part = pb.Part{Number: 1, WriteId: make([]byte, object.IDSize), Md5: make([]byte, object.IDSize)}
	attributes := &pb.ObjectAttributes{Headers: []*pb.Attribute{{Name: "content-type", Value: []byte("application/octet-stream")}}}
	if !w.dataset.IsPlain {
		s.part.Checksum = &pb.Checksum{Algorithm: pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_CRC64NVME, Value: make([]byte, 8)}
		s.retention.Mode, attributes.Retention = pb.RetentionMode_RETENTION_MODE_COMPLIANCE, &s.retention
	}
	s.put.Operation = &pb.Command_PutObject{PutObject: &pb.PutObject{Attributes: attributes, Part: &s.part}}
	return s
}

// startStreams adds streams to group that divide the indexes below count into batches, in ascending
// order. The result counts the indexes taken, and ends above count.
func (w *writer) startStreams(group *errgroup.Group, options WriteOptions, count int, writeBatch func(s *stream, first, end int) error) *atomic.Int64 {
	takenCount := new(atomic.Int64)
	for range options.StreamCount {
		group.Go(func() error {
			for s := w.newStream(options.BatchSize); ; {
				first := int(takenCount.Add(int64(options.BatchSize))) - options.BatchSize
				if first >= count {
					return nil
				}
				if err := writeBatch(s, first, min(first+options.BatchSize, count)); err != nil {
					return err
				}
			}
		})
	}
	return takenCount
}

func (s *stream) addCommand(keyIndex int, command *pb.Command) {
	const bucketPrefixSize = 9
	c := &s.calls[len(s.pending)]
	c.request.Key = appendKey(c.request.Key[:bucketPrefixSize], keyIndex)
	c.request.Body = append(c.request.Body[:0], make([]byte, command.SizeVT())...)
	_, _ = command.MarshalToSizedBufferVT(c.request.Body) // Cannot fail: the buffer has the computed size.
	s.pending = append(s.pending, c)
}

func (s *stream) getBatchTime(ctx context.Context) *pb.CommandTime {
	if len(s.pending) == 0 {
		s.now = s.getTime(ctx)
	}
	return s.now
}

func (s *stream) addPut(ctx context.Context, keyIndex, versionIndex int) {
	s.put.Time = s.getBatchTime(ctx)
	writeID, digest := object.NewWriteID(s.now.UptimeUs+s.now.ElapsedUs), s.dataset.getDigest(keyIndex, versionIndex)
	copy(s.part.WriteId, writeID[:])
	copy(s.part.Md5, digest[:])
	if !s.dataset.IsPlain {
		binary.BigEndian.PutUint64(s.part.Checksum.Value, rand.Uint64())
		s.retention.RetainUntilUs = getRetainUntil(keyIndex, versionIndex).UnixMicro()
	}
	s.addCommand(keyIndex, &s.put)
}

// addDelete adds a delete marker unless the key has one.
func (s *stream) addDelete(ctx context.Context, keyIndex int) {
	s.addCommand(keyIndex, &pb.Command{Time: s.getBatchTime(ctx), Precondition: &pb.Precondition{IfMatch: []string{"*"}},
		Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{}}})
}

// sendBatch returns once every added command is acknowledged. Their order is unspecified.
func (s *stream) sendBatch(ctx context.Context) error {
	start := time.Now()
	for attemptCount := 0; len(s.pending) > 0; attemptCount++ {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if time.Since(start) > batchTimeout {
			return fmt.Errorf("%d commands from key %s got no answer within %s", len(s.pending), keys.RangeKey(s.pending[0].request.Key), batchTimeout)
		}
		if attemptCount > 0 {
			s.meter.retryCount.Add(int64(len(s.pending)))
			time.Sleep(rand.N(retryDelay * time.Duration(min(attemptCount, 10))))
			s.refreshRoute(ctx, s.pending[rand.IntN(len(s.pending))].request.Key)
		}
		if err := s.sendPendingCalls(); err != nil {
			return err
		}
	}
	s.meter.batchLatency.AddSample(time.Since(start))
	return nil
}

// refreshRoute makes the metadata client find the leader of key. A failure shows in the next attempt.
func (s *stream) refreshRoute(ctx context.Context, key keys.RangeKey) {
	_, _ = s.client.Metadata.Query(ctx, key, &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}})
}

// sendPendingCalls makes one attempt, and keeps the calls whose outcome is unknown.
func (s *stream) sendPendingCalls() error {
	for _, c := range s.pending {
		c.response = nil
		if address := s.client.Metadata.GetLeaderAddress(c.request.Key); address != "" {
			s.responses.Add(1)
			rpc.ExecuteRange.Start(s.client.Transport, address, &c.request, buffer.Slice{}, c.onResponse)
		}
	}
	s.responses.Wait()
	unanswered := s.pending[:0]
	for _, c := range s.pending {
		if c.response == nil {
			unanswered = append(unanswered, c)
			continue
		}
		var outcome pb.Outcome
		if err := outcome.UnmarshalVT(c.response.Body); err != nil {
			return err
		}
		// NoSuchKey answers the repetition of a delete.
		if err := object.DecodeError(outcome.Error); err != nil && !errors.Is(err, object.NoSuchKey) {
			return fmt.Errorf("command for key %s: %w", keys.RangeKey(c.request.Key), err)
		}
	}
	s.meter.recordCommands(len(s.pending) - len(unanswered))
	s.pending = unanswered
	return nil
}
