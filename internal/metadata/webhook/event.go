package webhook

import (
	"bytes"
	"fmt"
	"net/url"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// resetEventName tells the receiver that it has missed events.
const resetEventName = "rangestore:FeedReset"

// eventMessage has the structure of an event message of S3.
type eventMessage struct {
	Records []eventRecord `json:"Records"`
}

type eventRecord struct {
	EventVersion string `json:"eventVersion"`
	EventSource  string `json:"eventSource"`
	Region       string `json:"awsRegion"`
	EventTime    string `json:"eventTime"`
	EventName    string `json:"eventName"`
	S3           struct {
		SchemaVersion   string `json:"s3SchemaVersion"`
		ConfigurationID string `json:"configurationId"`
		Bucket          struct {
			Name string `json:"name"`
			ARN  string `json:"arn"`
		} `json:"bucket"`
		Object eventObject `json:"object"`
	} `json:"s3"`
}

type eventObject struct {
	Key       string `json:"key"`
	Size      *int64 `json:"size,omitempty"`
	ETag      string `json:"eTag,omitempty"`
	VersionID string `json:"versionId,omitempty"`
	Sequencer string `json:"sequencer,omitempty"`
}

// eventBuilder converts changes for one webhook.
type eventBuilder struct {
	notifications       *pb.Notifications
	webhookName, region string
	// nowUs is the time of a reset.
	nowUs int64
}

// buildMessage has a record for each change that a rule of the webhook selects, and one for each run of gaps.
func (b eventBuilder) buildMessage(changes []*pb.Change) (message eventMessage) {
	for _, change := range changes {
		if change.Type != pb.ChangeType_CHANGE_TYPE_GAP {
			if rule := b.findRule(change); rule != nil {
				record := b.makeRecord(getEventName(change), change.TimeUs)
				record.S3.ConfigurationID, record.S3.Object = rule.Id, describeObject(change)
				message.Records = append(message.Records, record)
			}
		} else if count := len(message.Records); count == 0 || message.Records[count-1].EventName != resetEventName {
			message.Records = append(message.Records, b.makeRecord(resetEventName, b.nowUs))
		}
	}
	return message
}

func (b eventBuilder) makeRecord(name string, timeUs int64) eventRecord {
	record := eventRecord{EventVersion: "2.1", EventSource: "aws:s3", Region: b.region, EventTime: object.FormatChangeTime(timeUs), EventName: name}
	record.S3.SchemaVersion = "1.0"
	record.S3.Bucket.Name, record.S3.Bucket.ARN = b.notifications.BucketName, "arn:aws:s3:::"+b.notifications.BucketName
	return record
}

// findRule returns the first rule of the webhook that selects change, or nil.
func (b eventBuilder) findRule(change *pb.Change) *pb.NotificationRule {
	isAdded := change.Type == pb.ChangeType_CHANGE_TYPE_CREATED
	isRemoval := change.Type == pb.ChangeType_CHANGE_TYPE_REMOVED || isAdded && change.Version.IsDeleteMarker
	for _, rule := range b.notifications.Rules {
		if rule.WebhookName == b.webhookName && (isRemoval && rule.SelectsRemovals || isAdded && !isRemoval && rule.SelectsCreations) &&
			bytes.HasPrefix(change.Key, []byte(rule.GetPrefix())) && bytes.HasSuffix(change.Key, []byte(rule.GetSuffix())) {
			return rule
		}
	}
	return nil
}

func getEventName(change *pb.Change) string {
	switch {
	case change.Type == pb.ChangeType_CHANGE_TYPE_REMOVED:
		return "ObjectRemoved:Delete"
	case change.Version.IsDeleteMarker:
		return "ObjectRemoved:DeleteMarkerCreated"
	case change.IsRestored:
		return "ObjectCreated:Copy"
	case change.Version.PartCount > 0:
		return "ObjectCreated:CompleteMultipartUpload"
	default:
		return "ObjectCreated:Put"
	}
}

func describeObject(change *pb.Change) eventObject {
	version := change.Version
	described := eventObject{
		Key: strings.ReplaceAll(url.QueryEscape(string(change.Key)), "%2F", "/"), Sequencer: fmt.Sprintf("%016X", change.Sequence),
	}
	if !version.Id.IsNull {
		described.VersionID = object.FormatVersionID(version.Id)
	}
	if change.Type == pb.ChangeType_CHANGE_TYPE_CREATED && !version.IsDeleteMarker {
		described.Size, described.ETag = &version.Size, string(object.AppendETag(nil, version.Etag.Digest, version.Etag.PartCount))
	}
	return described
}
