package s3api

import (
	"cmp"
	"net/http"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const noBlockedType, customerKeyType = "NONE", "SSE-C"

func (c *call) getBucketEncryption() error {
	encryption, err := c.server.gateway.GetBucketEncryption(c.Context, c.bucket)
	if err != nil {
		return err
	}
	w := &c.document
	w.startDocument("ServerSideEncryptionConfiguration")
	w.openElement("Rule")
	w.openElement("ApplyServerSideEncryptionByDefault")
	w.writeText("SSEAlgorithm", encryptionAlgorithm)
	w.closeElement("ApplyServerSideEncryptionByDefault")
	w.writeBoolean("BucketKeyEnabled", encryption.GetIsBucketKeyEnabled())
	if encryption != nil && encryption.BlocksCustomerKeys != nil {
		blockedType := noBlockedType
		if *encryption.BlocksCustomerKeys {
			blockedType = customerKeyType
		}
		w.openElement("BlockedEncryptionTypes")
		w.writeText("EncryptionType", blockedType)
		w.closeElement("BlockedEncryptionTypes")
	}
	w.closeElement("Rule")
	return c.sendDocument()
}

func (c *call) putBucketEncryption() error {
	root, err := c.readDocument("ServerSideEncryptionConfiguration")
	if err != nil {
		return err
	}
	rule := root.allowChildren("Rule").requireChild("Rule").
		allowChildren("ApplyServerSideEncryptionByDefault", "BucketKeyEnabled", "BlockedEncryptionTypes")
	encryption := &pb.BucketEncryption{IsBucketKeyEnabled: rule.getChild("BucketKeyEnabled").getBoolean()}
	for _, blocked := range rule.getChild("BlockedEncryptionTypes").allowChildren("EncryptionType").listChildren("EncryptionType") {
		encryption.BlocksCustomerKeys = new(blocked.getChoice("", noBlockedType, customerKeyType) == 2 || encryption.GetBlocksCustomerKeys())
	}
	defaults := rule.getChild("ApplyServerSideEncryptionByDefault").allowChildren("SSEAlgorithm", "KMSMasterKeyID")
	modeErr := encryptionModes.checkValue("SSEAlgorithm", defaults.requireChild("SSEAlgorithm").getTrimmedText())
	if defaults.getChild("KMSMasterKeyID").getTrimmedText() != "" {
		root.recordError(object.InvalidArgument, "KMSMasterKeyID does not apply to the SSEAlgorithm %s.", encryptionAlgorithm)
	}
	if err := cmp.Or(modeErr, root.getError()); err != nil {
		return err
	}
	c.auditDetails = []any{"blocks_sse_c", encryption.GetBlocksCustomerKeys()}
	return c.sendStatus(http.StatusOK, c.setBucketEncryption(encryption))
}

func (c *call) deleteBucketEncryption() error {
	return c.sendStatus(http.StatusNoContent, c.setBucketEncryption(&pb.BucketEncryption{}))
}

func (c *call) setBucketEncryption(encryption *pb.BucketEncryption) error {
	return c.server.gateway.PutBucketEncryption(c.Context, c.getCaller(), c.bucket, encryption)
}
