package s3api

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const maxChangeWaitSeconds = 20

type changeOutput struct {
	Type      string `json:"type"`
	Key       string `json:"key"`
	VersionID string `json:"version_id"`
	ETag      string `json:"etag"`
	Size      int64  `json:"size"`
	IsLatest  bool   `json:"is_latest"`
	Time      string `json:"time"`
	// AccessKey is shown only to root keys.
	AccessKey string `json:"access_key,omitempty"`
}

type changesOutput struct {
	Changes      []changeOutput `json:"changes"`
	Cursor       string         `json:"cursor"`
	IsTruncated  bool           `json:"is_truncated"`
	IsReset      bool           `json:"reset"`
	ResolvedTime string         `json:"resolved_time,omitempty"`
}

func (c *call) listChanges() error {
	request := &gateway.ChangesRequest{Bucket: c.bucket, Prefix: c.Query.Get("prefix"), Cursor: c.Query.Get("cursor")}
	waitSeconds, err := parseCount(c.Query, "wait", 0, maxChangeWaitSeconds)
	if err != nil {
		return err
	}
	if request.MaxCount, err = parseCount(c.Query, "max-changes", gateway.MaxPageSize, gateway.MaxPageSize); err != nil {
		return err
	} else if request.MaxCount == 0 {
		return object.NewError(object.InvalidArgument, "max-changes is 0, expected 1 to %d.", gateway.MaxPageSize)
	}
	request.Timeout = time.Duration(waitSeconds) * time.Second
	startedAt := time.Now()
	page, err := c.server.gateway.ListChanges(c.Context, request)
	// The latency metrics omit the wait that the client has asked for.
	if c.transfer.duration += min(time.Since(startedAt), request.Timeout); err != nil {
		return err
	}
	// The page may have changes from after a revocation.
	if err := c.repeatAuthorization(); err != nil {
		return err
	}
	output := changesOutput{Changes: make([]changeOutput, len(page.Changes)), Cursor: page.Cursor, IsTruncated: page.IsTruncated, IsReset: page.IsReset}
	showsAccessKeys := c.isRootOfBucket()
	for index, change := range page.Changes {
		if output.Changes[index] = describeChange(change); showsAccessKeys {
			output.Changes[index].AccessKey = change.AccessKeyId
		}
	}
	if page.Cut != nil {
		output.ResolvedTime = object.FormatChangeTime(page.Cut.ResolvedTimeUs)
	}
	return c.sendJSON(output)
}

// isRootOfBucket reports whether the request is signed with the root key of the cluster, or with one of the bucket's account.
func (c *call) isRootOfBucket() bool {
	principal := c.identity.Principal
	return principal.Session == nil && (principal.Key.IsRoot ||
		principal.Account != nil && principal.User == nil && principal.Account.Id == c.findCoveredBucket().GetAccountId())
}

func describeChange(change *pb.Change) changeOutput {
	version := change.Version
	return changeOutput{
		Type: getChangeTypeName(change), Key: string(change.Key), VersionID: object.FormatVersionID(version.Id),
		ETag: string(object.AppendETag(nil, version.Etag.GetDigest(), version.Etag.GetPartCount())),
		Size: version.Size, IsLatest: change.IsLatest, Time: object.FormatChangeTime(change.TimeUs),
	}
}

func getChangeTypeName(change *pb.Change) string {
	switch change.Type {
	case pb.ChangeType_CHANGE_TYPE_EXISTING:
		return "existing"
	case pb.ChangeType_CHANGE_TYPE_CREATED:
		if change.Version.IsDeleteMarker {
			return "marker_created"
		}
		return "created"
	case pb.ChangeType_CHANGE_TYPE_REMOVED:
		return "removed"
	case pb.ChangeType_CHANGE_TYPE_HOLD_RELEASED:
		return "hold_released"
	default:
		return "updated"
	}
}

// sendJSON sends the response of a read with status 200.
func (c *call) sendJSON(output any) error {
	body, err := json.Marshal(output)
	if err != nil {
		return err
	}
	return c.sendContent(http.StatusOK, "application/json", body)
}
