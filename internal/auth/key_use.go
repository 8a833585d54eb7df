package auth

import (
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// keyUseInterval is the time after a recorded use of a key in which further uses are not recorded.
const keyUseInterval = 10 * time.Minute

// keyUse is the last recorded use of one access key at this gateway.
type keyUse struct{ usedAt, reportedAt atomic.Int64 }

func (a *Authenticator) getKeyUse(id string) *keyUse {
	use, _ := a.keyUses.LoadOrStore(id, new(keyUse))
	return use.(*keyUse)
}

// admitKey follows the check of the signature, so only the holder of a key learns its state.
func (u *keyUse) admitKey(accessKey *pb.AccessKey, now time.Time) error {
	microseconds := now.UnixMicro()
	switch {
	case accessKey.IsDisabled:
		return object.NewError(InvalidAccessKeyID, "The access key is disabled.")
	case HasExpired(accessKey, now):
		return object.NewError(InvalidAccessKeyID, "The access key expired at %s.", time.UnixMicro(accessKey.ExpiresAtUs).UTC().Format(time.RFC3339))
	}
	// The cluster time can step back.
	if age := microseconds - u.usedAt.Load(); max(age, -age) >= keyUseInterval.Microseconds() {
		u.usedAt.Store(microseconds)
	}
	return nil
}

// HasExpired reports whether accessKey has expired at the cluster time now.
func HasExpired(accessKey *pb.AccessKey, now time.Time) bool {
	return accessKey.ExpiresAtUs != 0 && now.UnixMicro() >= accessKey.ExpiresAtUs
}

// ReportKeyUses calls report with at most maxCount unreported uses, if there are any. After an error they remain unreported.
func (a *Authenticator) ReportKeyUses(maxCount int, report func(*pb.KeyUses) error) error {
	uses := &pb.KeyUses{}
	a.keyUses.Range(func(id, value any) bool {
		if use := value.(*keyUse); use.usedAt.Load() != use.reportedAt.Load() {
			uses.Keys = append(uses.Keys, &pb.AccessKey{Id: id.(string), LastUsedAtUs: use.usedAt.Load()})
		}
		return len(uses.Keys) < maxCount
	})
	if len(uses.Keys) == 0 {
		return nil
	}
	if err := report(uses); err != nil {
		return err
	}
	for _, key := range uses.Keys {
		a.getKeyUse(key.Id).reportedAt.Store(key.LastUsedAtUs)
	}
	return nil
}
