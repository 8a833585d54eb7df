package metadataclient

import (
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// AnswerCheck fails for an answer that must be discarded. generation is that of the range of key at the answering node.
// needsLease is set if the answer can decide an S3 response.
type AnswerCheck func(key keys.RangeKey, generation uint64, needsLease bool) error

// SetAnswerCheck makes the client retry a request whose answer fails check.
func (c *Client) SetAnswerCheck(check AnswerCheck) { c.answerCheck.Store(&check) }

// CheckGrant fails if an answer from the range that has given grant for key would now be discarded.
func (c *Client) CheckGrant(key keys.RangeKey, grant *pb.DelegationGrant) error {
	return c.checkAnswer(key, grant.RecoveryEpoch, true) // A recovery raises the generation to its epoch.
}

func (c *Client) checkAnswer(key keys.RangeKey, generation uint64, needsLease bool) error {
	if check := c.answerCheck.Load(); check != nil {
		return (*check)(key, generation, needsLease)
	}
	return nil
}

// needsLease exempts heartbeats, which bring the lease, and the records of volumes, so that repair continues without one.
func needsLease(request *pb.RangeRequest) bool {
	return request.Kind != pb.RequestKind_REQUEST_KIND_CONTROL && keys.RangeKey(request.Key).GetSpace() != keys.SpaceVolume
}
