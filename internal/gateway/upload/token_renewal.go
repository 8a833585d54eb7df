package upload

import (
	"context"
	"io"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// tokenRenewalRetryInterval separates the attempts to renew a token, each of which may wait for an unavailable range.
const tokenRenewalRetryInterval = time.Minute

// tokenRenewer reads the body of a write, and renews its request token after each half of the window, so that the window does not
// bound the duration of the body. The server's upload timeout bounds the time between two reads.
type tokenRenewer struct {
	reader io.Reader
	ctx    context.Context
	write  *partWrite
	// renewalUptime is the uptime from which the next renewal is due.
	renewalUptime int64
}

// enableTokenRenewal must precede the first read of w.reader.
func (w *partWrite) enableTokenRenewal(ctx context.Context) {
	token := w.command.Token
	_, isCopy := w.request.Body.Reader.(CopySource)
	if token == nil || token.IsGenerated || isCopy {
		return
	}
	w.renewer = tokenRenewer{
		reader: w.request.Body.Reader, ctx: ctx, write: w, renewalUptime: token.StartedUptimeUs + token.WindowUs/2,
	}
	w.reader.body.Reader = &w.renewer
}

func (r *tokenRenewer) Read(destination []byte) (int, error) {
	if uptime := r.write.writer.Cluster.GetTimeSample().GetUptimeUs(); uptime >= r.renewalUptime {
		r.renewalUptime = uptime + r.write.command.Token.WindowUs/2
		if r.renewToken() != nil {
			// The commit fails if no renewal succeeds within the window.
			r.renewalUptime = uptime + tokenRenewalRetryInterval.Microseconds()
		}
	}
	return r.reader.Read(destination)
}

func (r *tokenRenewer) renewToken() error {
	w := r.write
	command := &pb.Command{Token: w.command.Token.CloneVT(), Operation: &pb.Command_RenewToken{RenewToken: &pb.Empty{}}}
	err := w.writer.Ranges.RunInBucket(r.ctx, w.request.Bucket, func(bucketID uint64) error {
		key := keys.MakeObjectKey(bucketID, w.request.Key)
		_, err := w.writer.Ranges.ProposeCommand(r.ctx, w.request.SignedAt, key, command)
		return err
	})
	if err == nil {
		w.command.Token.StartedUptimeUs = command.Time.UptimeUs
	}
	return err
}
