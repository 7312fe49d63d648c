package htlcswitch

import (
	"maps"
	"math/bits"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
)

// All the payments for one channel meet on one shard, and so on one thread. If that shard had to refuse every payment that a
// full channel cannot take, it would have less time for those that it can. So it tells the other shards what share to send
// on, and they refuse the rest as they arrive. See journal/hot-channels.md.
const (
	// fullPeriod is how often the share is adjusted, and fullLife how long another shard goes by it.
	fullPeriod, fullLife = 250 * time.Millisecond, time.Second
	// leastRefusals in one period begin it. There must also be one for each shard, to pay for the letters.
	leastRefusals = 32
	// wholeShare is all the payments, and leastShare the fewest that are sent on.
	wholeShare, leastShare = 1024, 16
)

// lane is the payments for one channel whose amounts are within a factor of two. A channel that is full for small
// payments may have room for large ones.
type lane struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	Size    int        `cbor:"2,keyasint"`
}

func laneOf(channel ln.ShortID, amount ln.Msat) lane {
	return lane{channel, bits.Len64(uint64(amount))}
}

// laneFull is the letter that says how many of a lane's payments to send on.
type laneFull struct {
	Lane  lane `cbor:"1,keyasint"`
	Share int  `cbor:"2,keyasint"`
}

func (*laneFull) betweenSwitches() {}

func init() { codec.Register(codec.Messages{350: &laneFull{}}) }

// fullLanes is kept only in memory. The zero value is empty.
type fullLanes struct {
	// own has the lanes of this shard that have lately refused a payment, and queue the same in order of due.
	own   map[lane]*ownLane
	queue []*ownLane
	// others has what other shards have said.
	others map[lane]otherLane
}

type ownLane struct {
	Lane           lane
	Share          int
	taken, refused int
	due            time.Time
}

type otherLane struct {
	share int
	heard time.Time
}

var errChannelFull = op.Errorf(op.Busy, "the next channel is full")

// countOffer notes what one of this shard's channels has said to a forward.
func (sw *Switch) countOffer(o *htlc.Outgoing, refusal *op.Error) {
	f := &sw.full
	busy := refusal != nil && refusal.Code == op.Busy && refusal != htlc.ErrOverQuota
	if !busy && len(f.own) == 0 {
		return
	}
	l := f.own[laneOf(o.Channel, o.Amount)]
	if l == nil && busy {
		if f.own == nil {
			f.own = map[lane]*ownLane{}
		}
		l = &ownLane{Lane: laneOf(o.Channel, o.Amount), Share: wholeShare, due: sw.env.Now().Add(fullPeriod)}
		f.own[l.Lane], f.queue = l, append(f.queue, l)
	}
	switch waited := !o.WaitingSince.IsZero(); { // it was counted as taken when it began to wait
	case busy && waited:
		l.taken, l.refused = max(0, l.taken-1), l.refused+1
	case busy:
		l.refused++
	case l != nil && refusal == nil && !waited:
		l.taken++
	}
}

// adjust aims at a quarter more payments than the channel takes, so that it stays full.
func (l *ownLane) adjust(shards int) {
	switch {
	case l.refused+l.taken == 0:
		l.Share = wholeShare
	case l.refused == 0:
		l.Share *= 2
	case l.Share < wholeShare || l.refused >= max(leastRefusals, shards):
		// A channel frees its slots in bursts, so one period says too little for more than a halving.
		l.Share = max(l.Share/2, l.Share*5*l.taken/(4*(l.taken+l.refused)))
	}
	l.Share, l.taken, l.refused = min(max(l.Share, leastShare), wholeShare), 0, 0
}

// tellFullLanes ends the periods that are over. It returns when it next has a share to renew, or the zero time.
func (sw *Switch) tellFullLanes() (wake time.Time) {
	f, now := &sw.full, sw.env.Now()
	for len(f.queue) > 0 && (!now.Before(f.queue[0].due) || f.queue[0].due.Sub(now) > fullPeriod) {
		l, was := f.queue[0], f.queue[0].Share
		f.queue = f.queue[1:]
		if now.Sub(l.due) > fullLife {
			l.Share, l.refused, was = wholeShare, 0, wholeShare
		}
		shards := sw.cfg.Slots.Owners()
		l.adjust(len(shards))
		for _, to := range shards {
			if min(was, l.Share) < wholeShare && !sw.shard.Congested(to) {
				sw.shard.Deliver(to, &laneFull{l.Lane, l.Share})
			}
		}
		if l.Share == wholeShare {
			delete(f.own, l.Lane)
		} else {
			l.due, f.queue = now.Add(fullPeriod), append(f.queue, l)
		}
	}
	maps.DeleteFunc(f.others, func(_ lane, l otherLane) bool { return l.lapsed(now) })
	if len(f.queue) > 0 && sw.Shedding() {
		return f.queue[0].due
	}
	return wake
}

func (l otherLane) lapsed(now time.Time) bool { return now.Sub(l.heard).Abs() > fullLife }

func (sw *Switch) hearOfFullLane(l *laneFull) {
	if l.Share == wholeShare {
		delete(sw.full.others, l.Lane)
		return
	}
	if sw.full.others == nil {
		sw.full.others = map[lane]otherLane{}
	}
	sw.full.others[l.Lane] = otherLane{l.Share, sw.env.Now()}
}

// Shedding reports whether any channel has lately been full.
func (sw *Switch) Shedding() bool { return len(sw.full.others) > 0 }

// Sheds decides whether to refuse a forward without asking its channel.
func (sw *Switch) Sheds(channel ln.ShortID, amount ln.Msat) bool {
	if !sw.Shedding() {
		return false
	}
	l, full := sw.full.others[laneOf(sw.aliasOf(channel), amount)]
	return full && !l.lapsed(sw.env.Now()) && int(sw.env.Rand().Uint64()%wholeShare) >= l.share
}
