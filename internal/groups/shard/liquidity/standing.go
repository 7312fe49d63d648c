package liquidity

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/channel"
)

// A standing order is an id that a wallet's invoices name in the place of a channel. It has no amount and no price. A payment that
// names it is an ordinary forward while a channel has room, and otherwise gets an order of its own: see pricing.go.
// This file is the hub's book of them. They stay on disk. See journal/a-standing-policy.md.

const (
	// A wallet with no channel has its standing order on trial, for trialDays since it last asked. Node keys cost nothing, so a shard keeps only maxTrials.
	trialDays = 31
	maxTrials = 16_384
	// trialsPerSweep bounds the evicted peers that one Step loads.
	trialsPerSweep = 64
	// idTries is how many ids a peer may have, should another's be the same.
	idTries = 4
	day     = 24 * time.Hour
)

type standingOrder struct {
	ID   ln.ShortID `cbor:"1,keyasint"`
	Peer ln.NodeID  `cbor:"2,keyasint"`
	// Token is checked at each use, so that a change of the hub's key revokes the order.
	Token    string `cbor:"3,keyasint,omitzero"`
	Requests bool   `cbor:"4,keyasint,omitzero"`
}

type standingBook struct {
	// trials has the end of each.
	trials  map[ln.ShortID]time.Time
	sweptAt time.Time
	// last spares a payment all but one of its reads.
	last *standingOrder
}

func idKey(table string, id ln.ShortID) []byte {
	return binary.BigEndian.AppendUint64([]byte(table), uint64(id))
}

func (s *Seller) loadTrials() {
	s.standing.trials = map[ln.ShortID]time.Time{}
	s.env.Scan([]byte(keyspace.StandingTrials), nil, func(key, value []byte) bool {
		s.standing.trials[ln.ShortID(binary.BigEndian.Uint64(key[len(keyspace.StandingTrials):]))] = *codec.Stored[time.Time](value)
		return true
	})
}

// standingOrder returns the one that a payment names, or nil.
func (s *Seller) standingOrder(named ln.ShortID) *standingOrder {
	if !named.IsOrder() || s.orders.byID[named] != nil {
		return nil
	}
	id := standingID(named)
	if last := s.standing.last; last == nil || last.ID != id {
		data := s.env.Get(idKey(keyspace.StandingOrders, id))
		if data == nil {
			return nil
		}
		s.standing.last = codec.Stored[standingOrder](data)
	}
	return s.standing.last
}

// standingOf returns a peer's standing order, or else a free id for one, which may be zero. The ids come from the hub's seed. So they need
// no index, and a hub that has lost the row gives the same id again.
func (s *Seller) standingOf(peer ln.NodeID) (_ *standingOrder, free ln.ShortID) {
	for try := range byte(idTries) {
		secret := s.shared.Ring.Secret("standing order", peer[:], []byte{try})
		id := standingID(s.slotOf(peer).OrderID(binary.BigEndian.Uint64(secret[:])))
		switch o := s.standingOrder(id); {
		case o != nil && o.Peer == peer:
			return o, 0
		case o == nil && free == 0:
			free = id
		}
	}
	return nil, free
}

// HasStandingOrder reports whether a peer has one. A forward that has left it does not show that it named it.
func (s *Seller) HasStandingOrder(peer ln.NodeID) bool {
	o, _ := s.standingOf(peer)
	return o != nil
}

func (s *Seller) menuFor(peer ln.NodeID, token string) (*lsps.Menu, *lsps.Error) {
	return s.shared.Sell.Menu(s.shared.Ring, peer, token, s.chain.FeeRate(), s.shared.Now)
}

func (s *Seller) receiveStandingOrder(from ln.NodeID, m *lnwire.StandingOrder) {
	answer := &lnwire.StandingAnswer{Number: m.Number, Policy: s.shared.PolicyToward(s.shard.Conn(from).Init)}
	if _, refusal := s.menuFor(from, m.Token); refusal != nil || len(m.Token) > lsps.MaxToken {
		answer.BadToken = true
	} else {
		answer.Order, answer.Days = s.takeStandingOrder(from, m)
	}
	send(s.shard, from, answer)
}

// takeStandingOrder returns a zero id if there is no place for it. A wallet repeats its order on each connection, which seldom writes.
func (s *Seller) takeStandingOrder(from ln.NodeID, m *lnwire.StandingOrder) (id ln.ShortID, days uint16) {
	old, id := s.standingOf(from)
	if old != nil {
		id = old.ID
	}
	ends, onTrial := s.standing.trials[id]
	switch {
	case id == 0:
		return 0, 0
	case s.isCustomer(from):
		s.endTrial(id)
	case old == nil && !s.makeRoomForTrial():
		return 0, 0
	case old == nil || onTrial:
		days = trialDays
		if ends.Sub(s.shared.Now) < trialDays*day {
			s.standing.trials[id] = s.shared.Now.Add((trialDays + 1) * day)
			s.env.Put(idKey(keyspace.StandingTrials, id), codec.Marshal(s.standing.trials[id]))
		}
	}
	if o := (&standingOrder{ID: id, Peer: from, Token: m.Token, Requests: m.Requests}); old == nil || *old != *o {
		s.standing.last = o
		s.env.Put(idKey(keyspace.StandingOrders, id), codec.Marshal(o))
	}
	return id, days
}

// isCustomer reports whether a peer has a channel that somebody has paid for.
func (s *Seller) isCustomer(peer ln.NodeID) bool {
	return slices.ContainsFunc(s.shard.ChannelsOf(peer), func(e *channel.Channel) bool { return !e.Opening.Unfunded() && !e.Opening.Unpaid() })
}

func (s *Seller) endTrial(id ln.ShortID) {
	if _, onTrial := s.standing.trials[id]; onTrial {
		delete(s.standing.trials, id)
		s.env.Delete(idKey(keyspace.StandingTrials, id))
	}
}

// makeRoomForTrial forgets trials that have ended, but only once their places are needed.
func (s *Seller) makeRoomForTrial() bool {
	b, now := &s.standing, s.shared.Now
	if len(b.trials) >= maxTrials && now.Sub(b.sweptAt).Abs() >= time.Second {
		b.sweptAt = now
		ended := slices.DeleteFunc(slices.Collect(maps.Keys(b.trials)), func(id ln.ShortID) bool { return now.Before(b.trials[id]) })
		slices.Sort(ended)
		for _, id := range ended[:min(len(ended), trialsPerSweep)] {
			s.endTrial(id)
			if o := s.standingOrder(id); o != nil && !s.isCustomer(o.Peer) {
				b.last = nil
				s.env.Delete(idKey(keyspace.StandingOrders, id))
			}
		}
	}
	return len(b.trials) < maxTrials
}
