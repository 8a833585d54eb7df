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

// Parsers require some fields whose values the feed lacks, or shows only to root keys.
const (
	placeholderID      = "rangestore"
	placeholderAddress = "0.0.0.0"
)

type eventIdentity struct {
	PrincipalID string `json:"principalId"`
}

// eventMessage has the structure of an event message of S3.
type eventMessage struct {
	Records []eventRecord `json:"Records"`
}

type eventRecord struct {
	EventVersion      string        `json:"eventVersion"`
	EventSource       string        `json:"eventSource"`
	Region            string        `json:"awsRegion"`
	EventTime         string        `json:"eventTime"`
	EventName         string        `json:"eventName"`
	UserIdentity      eventIdentity `json:"userIdentity"`
	RequestParameters struct {
		SourceAddress string `json:"sourceIPAddress"`
	} `json:"requestParameters"`
	ResponseElements struct {
		RequestID string `json:"x-amz-request-id"`
		HostID    string `json:"x-amz-id-2"`
	} `json:"responseElements"`
	S3 struct {
		SchemaVersion   string `json:"s3SchemaVersion"`
		ConfigurationID string `json:"configurationId"`
		Bucket          struct {
			Name  string        `json:"name"`
			Owner eventIdentity `json:"ownerIdentity"`
			ARN   string        `json:"arn"`
		} `json:"bucket"`
		Object eventObject `json:"object"`
	} `json:"s3"`
}

type eventObject struct {
	Key       string  `json:"key"`
	Size      *int64  `json:"size,omitempty"`
	ETag      *string `json:"eTag,omitempty"`
	VersionID string  `json:"versionId,omitempty"`
	Sequencer string  `json:"sequencer"`
}

// eventBuilder converts changes for one webhook.
type eventBuilder struct {
	rules              []*pb.NotificationRule
	bucketName, region string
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
			record := b.makeRecord(resetEventName, b.nowUs)
			record.S3.Object = eventObject{Size: new(int64), ETag: new(string), Sequencer: formatSequencer(0)}
			message.Records = append(message.Records, record)
		}
	}
	return message
}

func (b eventBuilder) makeRecord(name string, timeUs int64) eventRecord {
	record := eventRecord{EventVersion: "2.1", EventSource: "aws:s3", Region: b.region, EventTime: object.FormatChangeTime(timeUs), EventName: name}
	record.S3.SchemaVersion = "1.0"
	record.S3.Bucket.Name, record.S3.Bucket.ARN = b.bucketName, "arn:aws:s3:::"+b.bucketName
	record.UserIdentity.PrincipalID, record.S3.Bucket.Owner.PrincipalID = placeholderID, placeholderID
	record.RequestParameters.SourceAddress = placeholderAddress
	record.ResponseElements.RequestID, record.ResponseElements.HostID = placeholderID, placeholderID
	return record
}

// findRule returns the first rule of the webhook that selects change, or nil.
func (b eventBuilder) findRule(change *pb.Change) *pb.NotificationRule {
	isAdded := change.Type == pb.ChangeType_CHANGE_TYPE_CREATED
	isRemoval := change.Type == pb.ChangeType_CHANGE_TYPE_REMOVED || isAdded && change.Version.IsDeleteMarker
	for _, rule := range b.rules {
		if (isRemoval && rule.SelectsRemovals || isAdded && !isRemoval && rule.SelectsCreations) &&
			matchesFilter(change.Key, rule.GetPrefix(), bytes.HasPrefix) && matchesFilter(change.Key, rule.GetSuffix(), bytes.HasSuffix) {
			return rule
		}
	}
	return nil
}

// matchesFilter accepts value in the URL encoding of S3, and literally, as the stored rules of earlier releases have it.
func matchesFilter(key []byte, value string, hasAffix func(key, affix []byte) bool) bool {
	decoded, err := url.QueryUnescape(value)
	return hasAffix(key, []byte(value)) || err == nil && hasAffix(key, []byte(decoded))
}

func formatSequencer(sequence uint64) string { return fmt.Sprintf("%016X", sequence) }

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
		Key: strings.ReplaceAll(url.QueryEscape(string(change.Key)), "%2F", "/"), Sequencer: formatSequencer(change.Sequence),
	}
	if !version.Id.IsNull {
		described.VersionID = object.FormatVersionID(version.Id)
	}
	if change.Type == pb.ChangeType_CHANGE_TYPE_CREATED && !version.IsDeleteMarker {
		described.Size, described.ETag = &version.Size, new(string(object.AppendETag(nil, version.Etag.Digest, version.Etag.PartCount)))
	}
	return described
}
