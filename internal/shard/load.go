package shard

import (
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// A payment that the hub refuses has still cost it half of what one that it forwards does, and comes
// back as a retry. So a hub that falls behind asks its peers to refuse a share of their own payments,
// which costs it nothing. It refuses them itself only if that is not enough.
const (
	probeEvery = 100 * time.Millisecond
	// A shard is behind when its last few probes have all taken longer than behindAt.
	behindAt = 120 * time.Millisecond
	refuseAt = 500 * time.Millisecond
	// Each further such probe multiplies the share by backOff. Left alone, it doubles in each doubling.
	backOff    = 0.7
	doubling   = 2 * time.Second
	leastShare = 1.0 / 4096
)

// probe goes through the gate and then waits for a Step, as every stage of a payment does.
type probe struct{ sent time.Time }

// allowance is the share of new payments that may be sent. The zero value allows all.
type allowance struct {
	share float64
	since time.Time
}

func (a allowance) at(now time.Time) float64 {
	if a.since.IsZero() {
		return 1
	}
	return min(1, a.share*math.Exp2(now.Sub(a.since).Abs().Seconds()/doubling.Seconds()))
}

// load is what a hub's shard knows of how far behind it is.
type load struct {
	probing bool
	probed  time.Time
	lags    [3]time.Duration // the newest first
	allowed allowance
}

func (l *load) lag() time.Duration { return slices.Min(l.lags[:]) }

// sendProbe is for a Step that has read from peers, so that an idle shard stays idle.
func (s *shard) sendProbe() {
	if l, env := &s.load, s.env; s.Coordinator && !l.probing && s.shared.Now.Sub(l.probed).Abs() >= probeEvery {
		p := &probe{sent: s.shared.Now}
		l.probing, l.probed = true, p.sent
		env.After(func() { env.Post(p) })
	}
}

func (l *load) probeReturned(p *probe, now time.Time) {
	lag, before := now.Sub(p.sent), l.lags[0]
	copy(l.lags[1:], l.lags[:])
	l.lags[0], l.probing, l.probed = lag, false, now
	// A queue that is already shrinking needs no further help.
	if l.lag() > behindAt && lag > before*3/4 {
		l.allowed = allowance{max(leastShare, backOff*l.allowed.at(now)), now}
	}
}

// swamped reports whether the shard refuses new payments itself.
func (s *shard) swamped() bool {
	return s.load.lag() > refuseAt && (s.load.probing || s.shared.Now.Sub(s.load.probed).Abs() < 2*probeEvery)
}

// advise adds the allowance to what a peer is about to be sent, if that would tell it anything.
func (s *shard) advise(r *remote) {
	if a := s.load.allowed; !a.since.Equal(r.advised) && r.conn.Init.Has(lnwire.Settlements) {
		if share := a.at(s.shared.Now); share < 1 {
			r.conn.Out = append(r.conn.Out, &lnwire.Throttle{Share: uint16(share * lnwire.WholeShare)})
		}
		r.advised = a.since
	}
}

func (s *shard) throttled(r *remote, m *lnwire.Throttle) {
	r.allowed = allowance{max(leastShare, float64(m.Share)/lnwire.WholeShare), s.shared.Now}
}

// Bars implements router.Channels.
func (l *links) Bars(channel ln.ShortID, peer ln.NodeID) *op.Error {
	choices := l.choices(channel, peer)
	if len(choices) == 0 {
		return errNoChannel
	}
	if share := choices[0].remote.allowed.at(l.shared.Now); share < 1 && float64(l.env.Rand().Uint64()) >= share*math.MaxUint64 {
		return errThrottled
	}
	return nil
}

var (
	errThrottled = op.Errorf(op.Busy, "the channel's peer is overloaded, and has asked for fewer payments")
	errSwamped   = op.Errorf(op.Busy, "the channel's shard is overloaded")
)
