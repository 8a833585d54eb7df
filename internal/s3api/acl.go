package s3api

import (
	"net/http"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
)

// Every bucket and object has the same ACL: full control for the bucket's owner. Grants and policies
// decide access, so the operations here only report that ACL and accept requests to set it again.

const fullControlHeader = "x-amz-grant-full-control"

func (c *call) getBucketACL() error {
	_, err := c.getBucket()
	return c.sendOwnerACL(err)
}

func (c *call) getObjectACL() error {
	_, err := c.headVersion()
	return c.sendOwnerACL(err)
}

func (c *call) putBucketACL() error {
	err := c.checkOwnerACL()
	if err == nil {
		err = fixedFeature{subresource: "acl"}.setRemoved(c, false)
	}
	return c.sendStatus(http.StatusOK, err)
}

func (c *call) putObjectACL() error {
	err := c.checkOwnerACL()
	if err == nil {
		err = c.server.gateway.ConfirmObjectACL(c.Context, c.getCaller(), c.getVersionName(), func() error {
			// A recorded outcome can replace this error, so the response gets no header about it.
			_, err := c.readVersionMetadata()
			return err
		})
	}
	return c.sendStatus(http.StatusOK, err)
}

func (c *call) sendOwnerACL(err error) error {
	if err != nil {
		return err
	}
	c.document.startDocument("AccessControlPolicy")
	c.document.writeOwner("Owner")
	c.document.writeRaw(`<AccessControlList><Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser">`)
	c.document.writeOwnerFields()
	c.document.writeRaw(`</Grantee><Permission>FULL_CONTROL</Permission></Grant></AccessControlList>`)
	return c.sendDocument()
}

// checkOwnerGrant accepts fullControlHeader if its only grantee is the owner.
func (c *call) checkOwnerGrant() error {
	for grantee := range strings.SplitSeq(c.Header.Join(fullControlHeader), ",") {
		kind, id, _ := strings.Cut(grantee, "=")
		if !strings.EqualFold(strings.TrimSpace(kind), "id") || strings.Trim(id, ` "`) != c.document.ownerID {
			return object.NewError(object.NotImplemented, "%s may name only the ID of the bucket's owner; use grants or policies.", fullControlHeader)
		}
	}
	return nil
}

func (c *call) checkOwnerACL() error {
	if c.identity.Payload.Size == 0 && (c.Header.HasField("x-amz-acl") || c.namesGrant) {
		return nil
	}
	root, err := c.readDocument("AccessControlPolicy")
	if err != nil {
		return err
	}
	grants := root.allowChildren("Owner", "AccessControlList").getChild("AccessControlList").listChildren("Grant")
	if len(grants) != 1 || grants[0].getChild("Grantee").getChild("ID").getTrimmedText() != c.document.ownerID ||
		grants[0].getChild("Permission").getTrimmedText() != "FULL_CONTROL" {
		root.recordError(object.NotImplemented, "Only the private ACL is implemented; use grants or policies.")
	}
	return root.getError()
}
