package auth

import (
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// keyUseInterval is the time after a recorded use of a key in which further uses are not recorded.
const keyUseInterval = 10 * time.Minute

// keyState is what this gateway keeps of one access key: its last recorded use, and its signing key.
type keyState struct {
	usedAt, reportedAt atomic.Int64
	signingKey         atomic.Pointer[signingKey]
}

func (a *Authenticator) getKeyState(id string) *keyState {
	state, found := a.keyStates.Load(id)
	if !found {
		state, _ = a.keyStates.LoadOrStore(id, new(keyState))
	}
	return state.(*keyState)
}

// admitRequest follows the check of the signature, so only the holder of a key learns its state. It fills in identity.
func (c *credential) admitRequest(now time.Time, identity *Identity) error {
	microseconds, accessKey, session, u := now.UnixMicro(), c.principal.Key, c.principal.Session, c.state
	switch {
	case session != nil && microseconds >= session.ExpiresAtUs:
		return object.NewError(ExpiredToken, "The session expired at %s.", formatTime(session.ExpiresAtUs))
	case accessKey.IsDisabled:
		return object.NewError(InvalidAccessKeyID, "The access key is disabled.")
	case session != nil && session.ParentDisableCount != accessKey.DisableCount:
		return object.NewError(InvalidAccessKeyID, "The session ended when its access key was disabled.")
	case HasExpired(accessKey, now):
		return object.NewError(InvalidAccessKeyID, "The access key expired at %s.", formatTime(accessKey.ExpiresAtUs))
	case c.principal.IsSuspended():
		return object.NewError(InvalidAccessKeyID, "The account of the access key is suspended.")
	}
	identity.Principal, identity.AccessKey = c.principal, accessKey
	// The cluster time can step back.
	if age := microseconds - u.usedAt.Load(); max(age, -age) >= keyUseInterval.Microseconds() {
		u.usedAt.Store(microseconds)
	}
	return nil
}

func formatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format(time.RFC3339)
}

// HasExpired reports whether accessKey has expired at the cluster time now.
func HasExpired(accessKey *pb.AccessKey, now time.Time) bool {
	return accessKey.ExpiresAtUs != 0 && now.UnixMicro() >= accessKey.ExpiresAtUs
}

// ReportKeyUses calls report with at most maxCount unreported uses, if there are any. After an error they remain unreported.
func (a *Authenticator) ReportKeyUses(maxCount int, report func(*pb.KeyUses) error) error {
	uses := &pb.KeyUses{}
	a.keyStates.Range(func(id, value any) bool {
		if use := value.(*keyState); use.usedAt.Load() != use.reportedAt.Load() {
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
		a.getKeyState(key.Id).reportedAt.Store(key.LastUsedAtUs)
	}
	return nil
}
