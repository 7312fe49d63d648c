package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/liquidity"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
	"harborlane.example/spliced/internal/protocol/htlcswitch"
	"harborlane.example/spliced/internal/protocol/letters"
)

// repayments is the service that pays a peer back, as the balance of a new channel: what it held in one whose funding was double-spent, a
// forward that we collected from its payer and that our timeout then took back, or a push that no splice has delivered.
type repayments struct {
	*host
	htlcSwitch *htlcswitch.Switch
	// debts are looked at in every Step, and repayAt asks for one.
	debts   []*debt
	repayAt time.Time
}

func (s *repayments) start(r *service.Registry) {
	s.debts = group.All[debt](s.env, []byte(keyspace.Debts))
	for _, d := range s.debts {
		if s.trust.RolledBack {
			d.Restored = true
			s.saveDebt(d)
		}
	}
	r.OnStep(service.Prepare, s.tickDebts)
	r.OnRelease(func() { s.debts = slices.DeleteFunc(s.debts, func(d *debt) bool { return !s.slots.OwnsID(d.Lost) }) })
	r.OnStep(service.Review, func() time.Time { return s.repayAt })
}

// repayAfter paces the tries on one connection. A phone may run for less, so a new one ends the wait after a failure.
const repayAfter = time.Minute

type debt struct {
	Lost   ln.ShortID `cbor:"1,keyasint"`
	Peer   ln.NodeID  `cbor:"2,keyasint"`
	Amount ln.Msat    `cbor:"3,keyasint"`
	// Parts are the forwards that it is for, if any.
	Parts []lnwire.Repayment `cbor:"4,keyasint,omitempty"`
	// Asked says that the control group has yet to answer. Channel is then the new one, until its funding is final.
	Asked   bool       `cbor:"5,keyasint,omitzero"`
	Channel ln.ShortID `cbor:"6,keyasint,omitzero"`
	// KeptSince is the height from which the wallet has kept its money.
	KeptSince int32 `cbor:"7,keyasint,omitzero"`
	// ForgottenSince is as in events.Unpushed, until the wallet has found no earlier repayment and has funded one.
	ForgottenSince int32 `cbor:"8,keyasint,omitzero"`
	// Restored says that it, or the channel that left it, comes from a stale backup, whose lost state may have paid it at any time.
	Restored bool `cbor:"9,keyasint,omitzero"`
	// Push says that its one part is a push, or a forward that a stale channel has kept, so that Lost is no channel's alias.
	Push bool `cbor:"10,keyasint,omitzero"`
	// Named says that it was entered under format 8. An older one may be a push without saying so, and so has no sure name.
	Named bool `cbor:"11,keyasint,omitzero"`

	// lean says that the wallet could not fund a channel with spare room.
	lean    bool
	retryAt time.Time
	// triedOn is the connection of the last try.
	triedOn *channel.Conn
	wakes   splicing.Reminder
	// kept is what this leader has last told the wallet to keep for it, or nil.
	kept *keeping
}

func (d *debt) key() []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.Debts), uint64(d.Lost))
}

// tag differs from every order's, since no order has a channel's alias for its id.
func (d *debt) tag() ln.Hash { return liquidity.Tag(d.Lost) }

// name is the same in every history that has the debt. A push gets another alias in each, so it goes by its payment hash.
func (d *debt) name() uint64 {
	if d.Push {
		return binary.BigEndian.Uint64(d.Parts[0].Hash[:])
	}
	return uint64(d.Lost)
}

func (d *debt) signature() ln.Sat {
	return 1 + ln.Sat(d.name()%uint64(letters.SignatureRange-3)) // a prime, and no round capacity
}

func (s *repayments) saveDebt(d *debt) { s.env.Put(d.key(), codec.Marshal(d)) }

// channelEnded is shown each listed channel as it goes.
func (s *repayments) channelEnded(e *entry) {
	s.discharge(e.Alias)
	s.archivePushes(e)
	if owed := e.Opening.OwedToPeer(); owed > 0 {
		s.owe(e, owed, nil)
	}
}

func (s *repayments) owePush(e *entry, push *events.Unpushed) {
	s.enterPush(e.Peer, e.Alias, push, fromLostState(e))
}

func (s *repayments) enterPush(peer ln.NodeID, alias ln.ShortID, push *events.Unpushed, restored bool) {
	d := s.paymentDebt(peer, push.Hash, push.Amount.Msat(), push.ForgottenSince)
	d.Restored = restored
	s.enter(d)
	if push.ForgottenSince != 0 {
		s.bookIfRefunded(peer, push)
	}
	if decided := splicing.DecidePush(s.env, alias, push); decided != nil {
		s.report(decided)
	}
}

// oweKept leaves the debt unpaid if a lost state may have paid it since the timeout was mined.
func (s *repayments) oweKept(e *entry, kept *events.KeptForward) {
	d := s.paymentDebt(e.Peer, kept.Hash, kept.Amount, kept.Height)
	d.Restored = true
	s.enter(d)
}

// paymentDebt takes an unused alias, since a channel may leave several of these.
func (s *repayments) paymentDebt(peer ln.NodeID, hash ln.Hash, amount ln.Msat, forgottenSince int32) *debt {
	id := s.newAlias(peer)
	for slices.ContainsFunc(s.debts, func(d *debt) bool { return d.Lost == id }) {
		id = s.newAlias(peer)
	}
	return &debt{Lost: id, Peer: peer, Push: true, Amount: amount, Parts: []lnwire.Repayment{{Hash: hash, Amount: amount}}, ForgottenSince: forgottenSince}
}

// owes reports whether a debt to a peer is for the payment with that hash.
func (s *repayments) owes(peer ln.NodeID, hash ln.Hash) bool {
	return slices.ContainsFunc(s.debts, func(d *debt) bool {
		return d.Peer == peer && slices.ContainsFunc(d.Parts, func(p lnwire.Repayment) bool { return p.Hash == hash })
	})
}

// owe enters the one debt that an alias can have.
func (s *repayments) owe(e *entry, amount ln.Msat, parts []lnwire.Repayment) {
	s.enter(&debt{Lost: e.Alias, Peer: e.Peer, Amount: amount, Parts: parts, Restored: fromLostState(e)})
}

func fromLostState(e *entry) bool { return e.Guard.Restored() || e.Guard.Freshness() == recovery.Stale }

func (s *repayments) enter(d *debt) {
	d.Named = true
	s.debts = append(s.debts, d)
	s.repayAt = s.shared.Now
	s.saveDebt(d)
}

func (s *repayments) partsOwed(lost ln.ShortID) []lnwire.Repayment {
	if i := slices.IndexFunc(s.debts, func(d *debt) bool { return d.Lost == lost }); i >= 0 {
		return s.debts[i].Parts
	}
	return nil
}

// discharge ends the debt that a channel has paid, if any.
func (s *repayments) discharge(alias ln.ShortID) {
	if i := slices.IndexFunc(s.debts, func(d *debt) bool { return d.Channel == alias }); i >= 0 {
		s.drop(s.debts[i])
	}
}

func (s *repayments) drop(d *debt) {
	s.env.Delete(d.key())
	s.keepFor(d, false)
	s.debts = slices.DeleteFunc(s.debts, func(other *debt) bool { return other == d })
}

func (s *repayments) capacityFor(d *debt) ln.Sat {
	size := d.Amount.Sat() + 1
	if s.Sell != nil && !d.lean {
		size += s.Sell.Spare
	}
	least := liquidity.CapacityFor(size, s.Chain.FeeRate())
	return least + letters.Signature(letters.SignatureRange+d.signature()-letters.Signature(least))
}

// repayableSince is the first height at which a lost state may have paid a debt, or zero. A restore may not have been noticed yet.
func (s *repayments) repayableSince(d *debt) int32 {
	switch {
	case d.Restored:
		return 1
	case s.trust.MayHaveLostRecords():
		return d.KeptSince
	}
	return 0
}

// fundingHeadroom is the weight whose fee is kept with a debt: that of a funding with a few inputs, in a market that has quadrupled.
const fundingHeadroom ln.Weight = 6000

// keeping is how much the wallet keeps for a debt.
type keeping uint8

const (
	keepNothing keeping = iota
	// keepChannel is the smallest channel that can pay it. Most of that may be the hub's own money, so
	// after keepChannelFor blocks only the debt is kept.
	keepChannel
	keepDebt
)

const keepChannelFor = 2016

// keepFor has the wallet earmark a debt's money while no channel has it.
func (s *repayments) keepFor(d *debt, keep bool) {
	if keep && d.KeptSince == 0 {
		d.KeptSince = s.shared.Height
		s.saveDebt(d)
	}
	what, amount := keepNothing, ln.Sat(0)
	if rate := s.Chain.FeeRate(); keep && s.shared.Height < d.KeptSince+keepChannelFor {
		what, amount = keepChannel, liquidity.CapacityFor(d.Amount.Sat()+1, rate)+letters.SignatureRange+rate.Fee(fundingHeadroom)
	} else if keep {
		what, amount = keepDebt, d.Amount.Sat()+1+rate.Fee(fundingHeadroom)
	}
	if d.kept == nil || *d.kept != what {
		d.kept = new(what)
		s.tell(&letters.Earmark{Channel: d.Lost, Amount: amount})
	}
}

func (s *repayments) tickDebts() (due time.Time) {
	now := s.shared.Now
	s.repayAt = time.Time{}
	for _, d := range slices.Clone(s.debts) {
		e, r := s.table.Get(d.Channel), s.peers[d.Peer]
		s.keepFor(d, e == nil)
		switch {
		case e != nil && s.shared.Final(e.Opening.Height):
			s.discharge(d.Channel)
		case e != nil || d.Asked:
		case r == nil || r.conn == nil:
			if d.wakes.Due(now) {
				s.report(&op.Wake{Reason: op.WakeSplice, Peer: d.Peer, Channel: d.Lost})
			}
			s.repayAt = group.Sooner(s.repayAt, d.wakes.At)
		case now.Before(d.retryAt) && (d.triedOn == r.conn || d.Channel != 0):
			s.repayAt = group.Sooner(s.repayAt, d.retryAt)
		default:
			ch := op.NewChannel{Peer: d.Peer, Capacity: s.capacityFor(d), Push: d.Amount, Repays: d.Lost}
			m := &letters.OpenChannel{Tag: d.tag(), Channel: ch, UnlessPaidSince: d.ForgottenSince, UnlessRepaidSince: s.repayableSince(d)}
			if d.Named {
				m.Debt = d.name()
			}
			s.tell(m)
			d.Asked, d.Channel, d.triedOn = true, 0, r.conn
			s.saveDebt(d)
		}
	}
	return s.repayAt
}

// repaid reports whether the control group's answer is for a debt, and takes it if so.
func (s *repayments) repaid(m *letters.ChannelOpened) bool {
	i := slices.IndexFunc(s.debts, func(d *debt) bool { return d.tag() == m.Tag })
	if i < 0 {
		return false
	}
	d := s.debts[i]
	switch {
	case d.ForgottenSince == 0 && m.Withheld:
		s.Log.Error("a debt of the backup's seems to have been paid since; if that funding is not this peer's, pay it with open --push",
			"peer", d.Peer, "owed_msat", d.Amount, "reason", m.Failure.Message)
		s.drop(d)
		return true
	case d.ForgottenSince == 0:
	case m.Failure == nil:
		d.ForgottenSince = 0
	case m.Withheld:
		s.Log.Error("a peer shows a debt that the backup lacks, and the lost state may have paid it; if it has not, pay it with open --push",
			"peer", d.Peer, "hash", d.Parts[0].Hash, "owed_msat", d.Amount, "reason", m.Failure.Message)
		s.drop(d)
		return true
	}
	d.Asked, d.Channel, d.retryAt = false, m.Channel, s.shared.Now.Add(repayAfter)
	s.saveDebt(d)
	if m.Failure != nil && m.Failure.Code == op.InsufficientFunds && !d.lean {
		d.lean, d.retryAt = true, s.shared.Now
	} else if m.Failure != nil {
		s.Log.Warn("could not pay a peer back; trying again", "channel", d.Lost, "owed_msat", d.Amount, "reason", m.Failure.Message)
	}
	return true
}
