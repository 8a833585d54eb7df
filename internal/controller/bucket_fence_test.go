package controller

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestFenceReachesEveryAvailableRange(t *testing.T) {
	const rangeCount, unavailableCount = 400, 390
	for _, hasPendingChange := range []bool{false, true} {
		t.Run(fmt.Sprint("pending change ", hasPendingChange), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t)
				bucket := c.createBucket(rangeCount)
				require.NoError(t, c.enableVersioning())
				changeLink := func(expected, link *pb.Link) error {
					change := &pb.LinkChange{BucketId: bucket.Id, Expected: expected, Link: link}
					_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_ChangeLink{ChangeLink: change}})
					return err
				}
				primary := &pb.Link{Id: 1, Peer: "b", Role: pb.LinkRole_LINK_ROLE_PRIMARY}
				require.NoError(t, changeLink(nil, primary))
				var isAvailable atomic.Bool
				c.setInterceptor(func(key keys.RangeKey, _ *pb.BucketConfig) error {
					if isAvailable.Load() || bytes.Compare(key, makeTestKey(bucket, unavailableCount)) >= 0 {
						return nil
					}
					time.Sleep(30 * time.Second)
					return object.NewError(object.ServiceUnavailable, "the range has no leader")
				})
				if hasPendingChange {
					go func() {
						_, _ = c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetQuotaBytes{SetQuotaBytes: 1 << 30}})
					}()
					time.Sleep(2 * time.Second)
				}

				go func() {
					_ = changeLink(primary, &pb.Link{Id: 1, Peer: "b", Role: pb.LinkRole_LINK_ROLE_FENCED, PeerEpoch: 1})
				}()
				requireFenced := func(firstIndex int) {
					for index := firstIndex; index < rangeCount; index++ {
						_, err := c.putEmptyObject(makeTestKey(bucket, index))
						require.ErrorIs(t, err, object.BucketNotPrimary, "range %d", index)
					}
				}
				time.Sleep(time.Second)
				requireFenced(unavailableCount)

				// Both changes end, and leave the queue free.
				isAvailable.Store(true)
				time.Sleep(time.Minute)
				requireFenced(0)
				published, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetTenant{SetTenant: "tenant"}})
				require.NoError(t, err)
				require.True(t, object.IsFenced(published.Config.Link))
				require.Equal(t, hasPendingChange, published.Config.Quota.GetMaxBytes() > 0)
			})
		})
	}
}

func TestPartlyFencedBucketIsNotPromoted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(2)
		require.NoError(t, c.enableVersioning())
		changeLink := func(expected, link *pb.Link) error {
			change := &pb.LinkChange{BucketId: bucket.Id, Expected: expected, Link: link}
			_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_ChangeLink{ChangeLink: change}})
			return err
		}
		sendRequest := func(request *pb.SiteRequest) (*pb.SiteResponse, error) {
			request.Bucket = bucket.Name
			response, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Site{Site: request}})
			return response.GetSite(), err
		}
		primary := &pb.Link{Id: 1, Peer: "b", Role: pb.LinkRole_LINK_ROLE_PRIMARY}
		require.NoError(t, changeLink(nil, primary))
		var isAvailable atomic.Bool
		c.setInterceptor(func(key keys.RangeKey, _ *pb.BucketConfig) error {
			if isAvailable.Load() || bytes.Compare(key, makeTestKey(bucket, 1)) >= 0 {
				return nil
			}
			return object.NewError(object.ServiceUnavailable, "the range has no leader")
		})
		go func() {
			_ = changeLink(primary, &pb.Link{Id: 1, Peer: "b", Role: pb.LinkRole_LINK_ROLE_FENCED, PeerEpoch: 1})
		}()
		time.Sleep(time.Second)
		// The next controller has not heard from the peer.
		c.setLeader(1)
		time.Sleep(20 * time.Second)

		response, err := sendRequest(&pb.SiteRequest{Operation: &pb.SiteRequest_GetStatus{GetStatus: &pb.Empty{}}})
		require.NoError(t, err)
		require.True(t, object.IsFenced(response.Links[0].Link))
		_, err = sendRequest(&pb.SiteRequest{Operation: &pb.SiteRequest_Promote{Promote: &pb.Promote{IsForced: true, TimeoutUs: 1e6}}})
		require.ErrorIs(t, err, object.OperationAborted)
		isAvailable.Store(true)
		time.Sleep(time.Minute)
	})
}
