package credentials

import (
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// SealWebhook checks the webhook that change adds, if any, and replaces its signing key by the form that may enter the log.
func (m *KeyManager) SealWebhook(change *pb.BucketChange) error {
	webhook := change.GetChangeNotifications().GetAddWebhook()
	if webhook == nil || webhook.SealedSigningKey != nil {
		return nil
	}
	err := object.CheckWebhook(webhook)
	webhook.SealedSigningKey = m.keyring.GetKey().SealAccessSecret(object.GetSigningKeyName(webhook), string(webhook.SigningKey))
	webhook.SigningKey = nil
	return err
}
