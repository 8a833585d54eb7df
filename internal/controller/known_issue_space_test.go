package controller

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestKnownIssueStoredChangeIsDroppedOnAnExhaustedDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		c.setInterceptor(func(keys.RangeKey, *pb.BucketConfig) error { return object.ServiceUnavailable })
		for _, days := range []uint32{1, 2} {
			ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
			require.ErrorIs(t, c.sendChangeOnce(ctx, bucket.Name, makeExpiration(days)), object.ServiceUnavailable)
			cancel()
		}
		c.reportMetadataSpace(1)
		c.setInterceptor(func(keys.RangeKey, *pb.BucketConfig) error { return nil })
		time.Sleep(10 * time.Second)
		c.reportMetadataSpace(1000)

		query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: bucket.Name}, IncludesLifecycle: true}
		result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), query)
		require.NoError(t, err)
		expirationDays := result.Buckets[0].Config.Lifecycle.Rules[0].ExpirationDays
		knownissue.RequireSymptom(t, expirationDays == 1, "the second lifecycle change was stored, and never completes")
	})
}

func TestKnownIssueTenantChangesUseTheSpaceThatARestartNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 100
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		c.createAccount()
		putUser := func(policySize int) error {
			query := &pb.AccountQuery{AccountId: testAccountID, Query: &pb.AccountQuery_ListUsers{ListUsers: &pb.NamePage{Limit: 1}}}
			result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_QueryAccount{QueryAccount: query}})
			require.NoError(t, err)
			user := &pb.User{Name: "agent", InlinePolicies: []*pb.PolicyDocument{{Content: []byte(strings.Repeat(" ", policySize))}}}
			for _, stored := range result.AccountRecords.Users {
				user.Revision = stored.Revision
			}
			return c.changeAccount(c.ctx, &pb.AccountChange{Change: &pb.AccountChange_ChangeIdentities{ChangeIdentities: &pb.IdentityChange{User: user}}})
		}
		require.NoError(t, putUser(requestCount+1))

		c.reportMetadataSpace(100)
		var err error
		for index := 0; index < requestCount && err == nil; index++ {
			err = c.setPolicy(bucket.Name, "{}")
		}
		knownissue.RequireSymptom(t, err == nil, "every repetition of one bucket policy is stored under 128 MiB")

		c.reportMetadataSpace(1)
		for policySize := requestCount; policySize > 0 && err == nil; policySize-- {
			err = putUser(policySize)
		}
		knownissue.RequireSymptom(t, err == nil, "every user policy that is one byte shorter is stored under 32 MiB")
	})
}

func TestKnownIssueLowMetadataDiskRefusesAStricterBucketPolicy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		makePolicy := func(effect string) string {
			return `{"Statement":[{"Effect":"` + effect + `","Principal":{"AWS":"` + testAccountID + `"},"Action":"s3:*","Resource":"arn:aws:s3:::` + bucket.Name + `/*"}]}`
		}
		require.NoError(t, c.sendChangeOnce(c.ctx, bucket.Name, makeLifecycleChange(30)))
		require.NoError(t, c.setPolicy(bucket.Name, makePolicy("Allow")))
		c.reportMetadataSpace(100)
		err := c.setPolicy(bucket.Name, makePolicy("Deny"))
		knownissue.RequireSymptom(t, errors.Is(err, object.StorageFull), "a bucket with 30 KB of lifecycle rules gets no policy that denies more")
	})
}
