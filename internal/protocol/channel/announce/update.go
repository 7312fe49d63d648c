package announce

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
)

const (
	// DisableAfter is how long the peer may be offline before the network is told. Gossip takes minutes to spread and is
	// rate-limited, so a failover or a reconnection must not cause any.
	DisableAfter = 20 * time.Minute
	// RefreshAfter is half of the age at which other nodes drop an update.
	RefreshAfter = 7 * 24 * time.Hour
	// undatedRetry is how often an update that waits for a trustworthy clock is tried again.
	undatedRetry = 10 * time.Second
)

func (a Announcer) signedUpdate() *lnwire.ChannelUpdate {
	u := a.Terms.Update(a.Chain, a.Terms.PublicID)
	u.Signature = a.Signature
	return u
}

// longOffline also returns when it will become true, if it may.
func (a Announcer) longOffline() (is bool, from time.Time) {
	now := a.Node.Now
	if a.Host.Online() {
		a.OfflineSince = time.Time{}
		return false, from
	}
	if a.OfflineSince.IsZero() || a.OfflineSince.After(now) {
		a.OfflineSince = now
	}
	if at := a.OfflineSince.Add(DisableAfter); now.Before(at) {
		return false, at
	}
	return true, from
}

// update signs a new channel_update if the last is out of date, or anew is set. Between a splice's lock and its announcement, the
// network still knows the channel by the old short channel id.
func (a Announcer) update(l Listing, anew bool) (signed bool, wake time.Time) {
	now := a.Node.Now
	offline, wake := a.longOffline()
	next := l.Terms
	next.PublicID, next.Disabled, next.Timestamp = cmp.Or(a.Announced(), l.ShortID), l.Closing || offline, a.Terms.Timestamp
	if a.Proof != nil { // others drop an update that offers more than the announced funding holds
		next.Max = min(next.Max, a.Proof.Capacity.Msat())
	}
	refreshAt := func() time.Time { return time.Unix(int64(a.Terms.Timestamp), 0).Add(RefreshAfter) }
	epoch := a.Epoch
	if format.Has(format.UpdateEpochs) {
		epoch = a.Node.Trust.Epoch()
	}
	if anew || epoch != a.Epoch || next != a.Terms || lnwire.Postdated(a.Terms.Timestamp, now) || !l.Closing && !now.Before(refreshAt()) {
		if a.Undated {
			return false, now.Add(undatedRetry)
		}
		next.Timestamp = lnwire.NextTimestamp(a.Terms.Timestamp, now)
		a.Terms, a.Epoch, a.session.told, signed = next, epoch, false, true
		a.Signature = a.Node.Sign(a.Node.Ring.NodeKey(), a.signedUpdate().SigHash())
	}
	if l.Closing {
		return signed, time.Time{}
	}
	return signed, group.Sooner(wake, refreshAt())
}
