// Package webhook posts the changes of a bucket's feed to its webhooks, as S3 event messages.
//
// Invariants:
//
//  1. A webhook's position in the control record passes a change only after the receiver has answered 2xx, or if no rule selected it
//     at its commit. So each event arrives at least once, in the order of the feed, or is replaced by a reset event.
//  2. Requests go only to the URL that an operator has registered. No redirect is followed.
//  3. Only the leader of the control record starts a request, one at a time for each webhook. No webhook waits for another.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	signatureHeader = "X-Rangestore-Signature"
	maxRecordCount  = 100
	requestTimeout  = 10 * time.Second
	// maxResponseSize is read, so that the connection can be used again.
	maxResponseSize = 64 << 10
	// A webhook's first failure is logged, and then one in failuresPerWarning.
	failuresPerWarning = 30
)

var retryBackoff = backoff.Policy[time.Duration]{Min: 250 * time.Millisecond, Max: 10 * time.Second}

// Ranges is the part of *metadataclient.Client that a Sender uses.
type Ranges interface {
	Propose(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error)
	Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error)
}

// Cluster is the part of *membership.Member that a Sender uses.
type Cluster interface {
	GetWall() (microseconds int64, isKnown bool)
	GetSettings() *pb.Settings
}

// Options are the dependencies of a Sender.
type Options struct {
	Ranges  Ranges
	Cluster Cluster
	// ReadLocal is replica.Store.ReadLocal, which fails unless the node leads the range.
	ReadLocal func(keys.RangeKey) (statemachine.View, error)
	// GetKey returns the cluster key, or nil until the node has it.
	GetKey func() *clusterkey.Key
	Logger *slog.Logger
}

// target names one webhook.
type target struct {
	bucketID uint64
	name     string
}

// Sender delivers the events of the buckets whose control records one node leads.
type Sender struct {
	Options
	feeds                    feedclient.Client
	client                   *http.Client
	eventCount, failureCount prometheus.Counter
	tasks                    *wakeup.TaskGroup[target]
}

// newHTTPClient pings its HTTP/2 connections, because a timeout ends only a stream, and every retry would use a dead connection.
func newHTTPClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	// A busy receiver may answer a ping as late as a request.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: requestTimeout / 2, PingTimeout: requestTimeout}
	return &http.Client{
		Transport: transport, Timeout: requestTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// NewSender returns a Sender that starts deliveries until Run returns.
func NewSender(options Options) *Sender {
	s := &Sender{
		Options: options, feeds: feedclient.Client{Query: options.Ranges.Query},
		client: newHTTPClient(),
		eventCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "rangestore_webhook_events_total", Help: "Events that webhooks have accepted from this node.",
		}),
		failureCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "rangestore_webhook_failures_total", Help: "Attempts of this node to deliver events that have failed.",
		}),
	}
	s.tasks = wakeup.NewTaskGroup(s.deliverEvents)
	return s
}

// ListCounters returns the metrics of the sender.
func (s *Sender) ListCounters() []prometheus.Collector {
	return []prometheus.Collector{s.eventCount, s.failureCount}
}

// Run stops all deliveries once ctx ends.
func (s *Sender) Run(ctx context.Context) { s.tasks.Run(ctx) }

// StartDeliveries serves each webhook that is behind in control, until it has caught up. It does not block.
func (s *Sender) StartDeliveries(bucketID uint64, control *pb.FeedControl) {
	for _, delivery := range control.GetDeliveries() {
		if object.IsDeliveryBehind(control, delivery) {
			s.tasks.RequestTask(target{bucketID, delivery.WebhookName})
		}
	}
}

// deliverEvents returns once the webhook has caught up or has been removed, or the node no longer leads the control record.
func (s *Sender) deliverEvents(ctx context.Context, webhook target) {
	for failureCount := 0; ctx.Err() == nil && s.leadsControlRecord(webhook.bucketID); {
		isBehind, err := s.deliverPage(ctx, webhook)
		switch {
		case err == nil && !isBehind, ctx.Err() != nil, errors.Is(err, object.FeedNotEnabled), errors.Is(err, object.NoSuchBucket):
			return
		case err == nil:
			failureCount = 0
			continue
		}
		if s.failureCount.Inc(); failureCount%failuresPerWarning == 0 {
			s.Logger.Warn("the delivery to a webhook failed and will be retried", "bucket_id", fmt.Sprintf("%016x", webhook.bucketID),
				"webhook", webhook.name, "failure_count", failureCount+1, "error", err)
		}
		_ = clock.WaitForDuration(ctx, retryBackoff.GetDelay(failureCount)) // The loop checks the context.
		failureCount++
	}
}

func (s *Sender) leadsControlRecord(bucketID uint64) bool {
	view, err := s.ReadLocal(keys.MakeObjectKey(bucketID, ""))
	return err == nil && view.Iterator.Close() == nil
}

// deliverPage reads the configuration each time, so that a retry uses a corrected URL.
func (s *Sender) deliverPage(ctx context.Context, webhook target) (wasBehind bool, _ error) {
	controlKey := keys.MakeObjectKey(webhook.bucketID, "")
	state, err := s.feeds.RunQuery(ctx, controlKey, &pb.FeedQuery{Operation: &pb.FeedQuery_GetNotifications{GetNotifications: true}})
	delivery := object.FindDelivery(state.GetControl(), webhook.name)
	if err != nil || !object.IsDeliveryBehind(state.Control, delivery) {
		return false, err
	}
	// The rules can change again before the segments are read.
	selection := &pb.FormerRules{EndNumber: state.Control.NextNumber, Rules: object.SelectRules(state.Notifications.GetRules(), webhook.name)}
	if len(delivery.FormerRules) > 0 {
		selection = delivery.FormerRules[0]
	}
	request := &pb.ReadSegments{Position: delivery.Position, MaxCount: maxRecordCount, EndNumber: selection.EndNumber}
	page, err := s.feeds.ReadChanges(ctx, webhook.bucketID, request, 0)
	if err != nil {
		return true, err
	}
	if page.NextPosition == nil || selection.AreLost {
		page.Changes = []*pb.Change{{Type: pb.ChangeType_CHANGE_TYPE_GAP}}
		page.NextPosition = &pb.FeedPosition{FeedId: state.Control.FeedId, SegmentNumber: state.Control.FirstNumber}
		if selection.AreLost {
			page.NextPosition.SegmentNumber = max(state.Control.FirstNumber, selection.EndNumber)
		}
	}
	builder := eventBuilder{rules: selection.Rules, bucketName: state.Notifications.GetBucketName(), region: s.Cluster.GetSettings().GetRegion()}
	builder.nowUs, _ = s.Cluster.GetWall()
	if message := builder.buildMessage(page.Changes); len(message.Records) > 0 {
		if err := s.postMessage(ctx, state.Notifications.Webhooks[object.FindWebhook(state.Notifications, webhook.name)], message); err != nil {
			return true, err
		}
	}
	page.NextPosition.Predecessor = nil // The position is restored together with the feed.
	delivery = &pb.WebhookDelivery{WebhookName: webhook.name, Position: page.NextPosition}
	command := &pb.FeedCommand{Operation: &pb.FeedCommand_AdvanceDelivery{AdvanceDelivery: delivery}}
	_, err = s.Ranges.Propose(ctx, controlKey, &pb.Command{Operation: &pb.Command_Feed{Feed: command}})
	return true, err
}

func (s *Sender) signBody(webhook *pb.Webhook, body []byte) (string, error) {
	clusterKey := s.GetKey()
	if clusterKey == nil {
		return "", errors.New("the node has not received the cluster key yet")
	}
	signingKey, err := clusterKey.OpenAccessSecret(object.GetSigningKeyName(webhook), webhook.SealedSigningKey)
	mac := hmac.New(sha256.New, []byte(signingKey))
	mac.Write(body)
	return hex.EncodeToString(mac.Sum(nil)), err
}

func (s *Sender) postMessage(ctx context.Context, webhook *pb.Webhook, message eventMessage) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	signature, err := s.signBody(webhook, body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, webhook.Url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(signatureHeader, signature)
	response, err := s.client.Do(request)
	if failure, isFailure := errors.AsType[*url.Error](err); isFailure {
		return failure.Err // The URL may hold a secret.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // The status alone decides.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver has answered with status %d, expected 2xx", response.StatusCode)
	}
	s.eventCount.Add(float64(len(message.Records)))
	return nil
}
