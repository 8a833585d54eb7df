package controller

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

func TestRevocationIsAnsweredOnlyOnceItIsArchived(t *testing.T) {
	grant := &pb.Grant{Bucket: "*", Actions: []string{"*"}}
	for name, test := range map[string]struct {
		change *pb.AccessKeyChange
		// expectedRepeatError answers the same change with another request ID.
		expectedRepeatError error
	}{
		"delete":  {&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Delete{Delete: true}}, object.NotFound},
		"revoke":  {&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Revoke{Revoke: grant}}, object.NotFound},
		"disable": {&pb.AccessKeyChange{Change: &pb.AccessKeyChange_SetDisabled{SetDisabled: true}}, nil},
		"expire":  {&pb.AccessKeyChange{Change: &pb.AccessKeyChange_SetExpiresAtUs{SetExpiresAtUs: 1}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t)
				gateway := c.startGateway("gateway", "gateway:1")
				time.Sleep(time.Second)
				// Changes that add rights do not wait.
				c.isArchiveStalled.Store(true)
				creation := &pb.AccessKeyChange_Create{Create: systemstate.NewAccessKey("agent")}
				id := c.changeKey(&pb.AccessKeyChange{Change: creation}).Id
				c.changeKey(&pb.AccessKeyChange{Id: id, Change: &pb.AccessKeyChange_Grant{Grant: grant}})
				c.changeKey(&pb.AccessKeyChange{Id: id, Change: &pb.AccessKeyChange_SetDisabled{}})
				c.changeKey(&pb.AccessKeyChange{Id: id, Change: &pb.AccessKeyChange_SetExpiresAtUs{}})

				test.change.Id = id
				sendChange := func(requestID string) error {
					operation := &pb.ControlRequest_ChangeAccessKey{ChangeAccessKey: test.change}
					_, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{RequestId: []byte(requestID), Operation: operation})
					return err
				}
				for _, requestID := range []string{"first", "first", rand.Text()} {
					require.ErrorContains(t, sendChange(requestID), "is in force, but not archived yet")
					key, err := gateway.getAccessKey(c.ctx, id)
					require.True(t, err != nil || key.IsDisabled || key.ExpiresAtUs != 0 || len(key.Grants) == 0)
				}
				c.isArchiveStalled.Store(false)
				require.NoError(t, sendChange("first"))
				require.ErrorIs(t, sendChange(rand.Text()), test.expectedRepeatError)
			})
		})
	}
}
