package s3api

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

func (c *call) readBucketPolicy() (*pb.Bucket, error) {
	bucket, err := c.server.gateway.GetBucketAccess(c.Context, c.bucket)
	if err == nil && bucket.Access.GetPolicy() == nil {
		err = object.NewError(noSuchBucketPolicy, "The bucket has no policy.")
	}
	return bucket, err
}

func (c *call) getBucketPolicy() error {
	bucket, err := c.readBucketPolicy()
	if err != nil {
		return err
	}
	// As in AWS, a deleted user appears by its ID, because a later user with its ARN is not meant.
	document, deletedIDs := bucket.Access.Policy.Document, map[string]string{}
	for _, bound := range bucket.Access.Policy.UserIds {
		if user, err := c.findUser(bucket.AccountId, bound.Name); err != nil {
			return err
		} else if bucket.AccountId != "" && user.GetId() != string(bound.Value) {
			deletedIDs[bound.Name] = string(bound.Value)
		}
	}
	if len(deletedIDs) > 0 {
		document = policy.ReplacePrincipals(document, deletedIDs)
	}
	return c.sendContent(http.StatusOK, "application/json", document)
}

func (c *call) getBucketPolicyStatus() error {
	if _, err := c.readBucketPolicy(); err != nil {
		return err
	}
	c.document.startDocument("PolicyStatus")
	c.document.writeBoolean("IsPublic", false)
	return c.sendDocument()
}

func (c *call) putBucketPolicy() error {
	document, err := c.readDocumentBytes()
	if err != nil {
		return err
	}
	stored, err := c.resolveBucketPolicy(document)
	if err != nil {
		return c.sendStatus(http.StatusNoContent, c.server.gateway.ReplayPutBucketPolicy(c.Context, c.getCaller(), c.bucket, document, err))
	}
	c.auditDetails = []any{"policy", string(document)}
	return c.setBucketPolicy(stored)
}

// resolveBucketPolicy validates a policy, and binds it to the users that it names.
func (c *call) resolveBucketPolicy(document []byte) (*pb.BucketPolicy, error) {
	bucket, err := c.getBucket()
	if err != nil {
		return nil, err
	}
	stored := &pb.BucketPolicy{Document: document}
	// The users are looked up outside the gate. If one is missing, a second check finds its statement.
	var missing *pb.Attribute
	checkPolicy := func() {
		err = policy.CheckNewBucketPolicy(document, c.bucket, func(arn string) (string, error) {
			if missing != nil && arn == missing.Name {
				return "", fmt.Errorf("the Principal %.128q is not the ARN of a user of the bucket's account", arn)
			}
			if !slices.ContainsFunc(stored.UserIds, func(user *pb.Attribute) bool { return user.Name == arn }) {
				stored.UserIds = append(stored.UserIds, &pb.Attribute{Name: arn})
			}
			return arn, nil
		})
	}
	lookupErr := c.server.evaluations.RunWork(c.Context, admission.GetOwner(c.Context), checkPolicy)
	for index := 0; index < len(stored.UserIds) && missing == nil && lookupErr == nil; index++ {
		var user *pb.User
		if user, lookupErr = c.findUser(bucket.AccountId, stored.UserIds[index].Name); user != nil {
			stored.UserIds[index].Value = []byte(user.Id)
		} else if missing = stored.UserIds[index]; lookupErr == nil {
			lookupErr = c.server.evaluations.RunWork(c.Context, admission.GetOwner(c.Context), checkPolicy)
		}
	}
	switch {
	case lookupErr != nil:
		return nil, lookupErr
	case errors.Is(err, policy.ErrPublicAccess):
		return nil, object.NewError(object.AccessDenied, "The policy is refused: %v.", err)
	case err != nil:
		return nil, object.NewError(malformedPolicy, "The policy is refused: %v.", err)
	}
	return stored, nil
}

// findUser returns nil unless the account has a user with exactly this ARN.
func (c *call) findUser(accountID, arn string) (*pb.User, error) {
	name := arn[strings.LastIndexByte(arn, '/')+1:]
	if accountID == "" || name == "" {
		return nil, nil
	}
	records, err := c.server.gateway.QueryAccount(c.Context, &pb.AccountQuery{AccountId: accountID, Query: &pb.AccountQuery_GetUser{GetUser: name}})
	if users := records.GetUsers(); len(users) == 1 && authorization.FormatUserARN(accountID, users[0]) == arn {
		return users[0], err
	}
	return nil, err
}

func (c *call) deleteBucketPolicy() error { return c.setBucketPolicy(&pb.BucketPolicy{}) }

func (c *call) setBucketPolicy(stored *pb.BucketPolicy) error {
	err := c.server.gateway.PutBucketPolicy(c.Context, c.getCaller(), c.bucket, stored)
	c.evictBucket()
	return c.sendStatus(http.StatusNoContent, err)
}
