package s3api

import (
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/site/peer"
)

const (
	peerOperationName       = "Site"
	bearerPrefix            = "Bearer "
	replicationStatusHeader = "x-amz-replication-status"
)

func (c *call) isOfPeer() bool {
	return c.server.peers != nil && c.Method == http.MethodPost && c.Path == "/" && strings.HasPrefix(c.Header.Get("authorization"), bearerPrefix)
}

// servePeer answers another site in the protocol of package peer.
func (c *call) servePeer() error {
	c.operation = c.server.router.peer
	c.response.AddHeader("Content-Type", peer.ContentType)
	siteKey := strings.TrimPrefix(c.Header.Get("authorization"), bearerPrefix)
	err := c.server.peers.ServeRequest(c.Context, siteKey, c.Body, func(size int64) io.Writer {
		c.sendHeader(http.StatusOK, size)
		return c.response
	})
	if err == nil || c.hasResponded {
		return err
	}
	failure := object.EncodeError(err)
	if _, hasCode := errors.AsType[object.Code](err); !hasCode {
		failure.Code = string(getClientCode(err))
	}
	encoded, _ := failure.MarshalVT()
	c.sendHeader(getStatus(getClientCode(err)), int64(len(encoded)))
	// A write fails only if the peer is gone.
	_, _ = c.response.Write(encoded)
	c.hasAnsweredPeer = true
	return err
}

// addReplicaHeaders marks the response to a request that has read a secondary.
func (c *call) addReplicaHeaders(status int) {
	if c.bucket == "" || !isRead(c.Method) {
		return
	}
	isReplica, isIncomplete := c.server.gateway.DescribeReplicaAnswers(c.bucket, c.arrivedAt)
	if isIncomplete {
		c.response.AddHeader("x-rangestore-incomplete", "true")
	}
	if isReplica && status < http.StatusMultipleChoices && (c.operation.name == "GetObject" || c.operation.name == "HeadObject") {
		c.response.AddHeader(replicationStatusHeader, "REPLICA")
	}
}

// addReplicationStatus describes a version of a primary.
func (c *call) addReplicationStatus(result *gateway.ObjectResult) {
	c.response.AddHeader(replicationStatusHeader, string(c.server.gateway.GetReplicationStatus(c.Context, c.bucket, result)))
}
