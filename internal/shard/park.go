package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/router"
)

// The most payments that wait for one channel, and in one shard. Further ones are refused at once.
const (
	maxParkedOnChannel = 64
	maxParked          = 16_384
)

// parkedPrefix is followed by a serial number, and holds a parked.
const parkedPrefix = 'W'

// parked is a forwarded payment that waits for its payee to connect.
type parked struct {
	serial uint64
	until  time.Time
	offer  router.Offer
	gone   bool
}

func (p *parked) Walk(w *codec.Walker) {
	codec.Number(w, &p.serial)
	w.Time(&p.until)
	p.offer.Walk(w)
}

func (p *parked) key() []byte { return binary.BigEndian.AppendUint64([]byte{parkedPrefix}, p.serial) }

// lot holds a shard's parked payments.
type lot struct {
	// queue is in order of deadline. Those that are gone leave it when they reach its head.
	queue     []*parked
	byChannel map[ln.ShortID][]*parked
	count     int
	next      uint64
}

func (l *lot) add(p *parked) {
	if l.byChannel == nil {
		l.byChannel = map[ln.ShortID][]*parked{}
	}
	l.queue, l.byChannel[p.offer.Channel] = append(l.queue, p), append(l.byChannel[p.offer.Channel], p)
	l.count, l.next = l.count+1, p.serial+1
}

func (s *shard) loadParked() {
	for _, p := range group.All[parked](s.env, []byte{parkedPrefix}) {
		s.lot.add(p)
	}
}

// park keeps a payment for a channel that is offline, if it may. A payer that retried instead would
// cost us a whole round of commitments each time.
func (s *shard) park(e *entry, o router.Offer) bool {
	if s.HoldFor <= 0 || e.Status() != op.ChannelOpen || !router.IsForward(o.Origin) ||
		s.lot.count >= maxParked || len(s.lot.byChannel[e.Alias]) >= maxParkedOnChannel {
		return false
	}
	o.Channel = e.Alias
	p := &parked{serial: s.lot.next, until: s.shared.Now.Add(s.HoldFor), offer: o}
	s.env.Create(p.key(), codec.Marshal(p))
	s.lot.add(p)
	s.wake(e, op.Wake{Reason: op.WakePayment, Hash: o.Hash, Amount: o.Amount, Until: p.until})
	return true
}

func (s *shard) unpark(p *parked) router.Offer {
	o := p.offer
	s.env.Delete(p.key())
	if s.lot.byChannel[o.Channel] = slices.DeleteFunc(s.lot.byChannel[o.Channel], func(q *parked) bool { return q == p }); len(s.lot.byChannel[o.Channel]) == 0 {
		delete(s.lot.byChannel, o.Channel)
	}
	s.lot.count--
	*p = parked{gone: true}
	return o
}

// releaseParked offers again the payments of the given channels that are back online.
func (s *shard) releaseParked(channels []*entry) {
	if s.lot.count == 0 {
		return
	}
	for _, e := range channels {
		if !s.awake(e) {
			continue
		}
		for _, p := range slices.Clone(s.lot.byChannel[e.Alias]) {
			s.router.Letter(s.env.Self(), new(s.unpark(p)))
		}
	}
}

// expireParked refuses the payments that have waited long enough, and returns when the next has.
func (s *shard) expireParked() (wake time.Time) {
	for l := &s.lot; len(l.queue) > 0; l.queue = l.queue[1:] {
		if p := l.queue[0]; !p.gone {
			if s.shared.Now.Before(p.until) {
				return p.until
			}
			o := s.unpark(p)
			s.router.Resolved(o.Origin, router.Outcome{Local: op.Errorf(op.PeerOffline, "channel %v is not online", o.Channel)})
		}
	}
	return wake
}
