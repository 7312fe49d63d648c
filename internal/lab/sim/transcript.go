package sim

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// A transcript works out what every commitment must hold from the messages on the wire, by BOLT 2's
// rule: a signature covers all that its sender has proposed, and all that it has acknowledged.

// update is a proposed change to a commitment.
type update struct {
	kind   lnwire.Type
	id     uint64
	amount ln.Msat
	hash   ln.Hash
	expiry int32
	rate   ln.FeeRate
	// prepaid is the fee of the claim that an HTLC's receiver can make with no coin.
	prepaid ln.Sat
	bonded  bool
	delayed bool
}

// content is the updates that a commitment holds, by the side that proposed them.
type content [2][]update

// talk is what one end has said about one channel on one connection.
type talk struct {
	// signs numbers the peer's commitment that it will sign next, and holds its own as the peer knows it.
	signs, holds uint64
	proposed     []update
	// batch counts the signatures still to come for one commitment, and resumed says that the peer has
	// told it where to go on from.
	batch   int
	resumed bool
	// After a channel_reset it goes on once it has greeted the peer again and has its hello, in either order.
	reset, greeted bool
	hello          *lnwire.ChannelReestablish
	// stray is a liar's hello that came out of place. The node may have read it only after a reset that we
	// have yet to see, which shows if it goes on without another.
	stray *lnwire.ChannelReestablish
}

func (k *link) talk(c *channel) *talk {
	if k.talks[c] == nil {
		k.talks[c] = &talk{signs: 1}
	}
	return k.talks[c]
}

// resumeTalk goes back to where the peer says that it is. Whatever came after is sent again.
func (k *link) resumeTalk(e *end, m *lnwire.ChannelReestablish) {
	t := k.talk(e.channel)
	switch {
	case t.reset && !t.greeted:
		t.hello = m
	case t.reset || !t.resumed:
		t.resumed, t.reset, t.hello, t.stray = true, false, nil, nil
		t.signs, t.holds, t.batch = m.NextCommitment, m.NextRevocation, 0
		t.proposed = slices.Clip(e.other().contents[m.NextCommitment-1][e.side])
	default:
		t.stray = m
	}
}

// noteReset takes a channel_reset in either direction. Two that cross are one.
func (t *talk) noteReset() {
	if !t.reset {
		t.reset, t.greeted = true, false
	}
}

// noteOtherChannel follows a forward that the hub sends by another channel of its payee than the hint's.
func (e *end) noteOtherChannel(m *lnwire.UpdateAddHTLC) {
	p := e.byHash[m.Hash]
	if p == nil || e.node != e.hub || !p.forwarded() || p.to == e.other() || p.to.node != e.other().node {
		return
	}
	p.formerTo, p.to = append(p.formerTo, p.to), e.other()
	e.count("forwards by another channel")
	if !slices.Contains(e.payments, p) {
		e.payments = append(e.payments, p)
	}
}

// transcribe takes in a message that e sends.
func (k *link) transcribe(e *end, message lnwire.Message) {
	if short, ok := message.(*lnwire.UpdateAddShort); ok {
		message = &short.UpdateAddHTLC
	}
	e.checkBlinded(message)
	t, u := k.talk(e.channel), update{kind: message.Type()}
	if t.reset && t.greeted && t.stray != nil && u.kind != lnwire.TypeChannelReestablish {
		k.resumeTalk(e, t.stray)
	}
	switch m := message.(type) {
	case *lnwire.UpdateAddHTLC:
		u.id, u.amount, u.hash, u.expiry = m.HTLC, m.Amount, m.Hash, int32(m.Expiry)
		u.prepaid, u.bonded, u.delayed = ln.Sat(m.Fees.Success), m.Bonded, m.Delayed
		e.checkDelayedOffer(m)
		e.offered[u.hash] = u
		e.noteFirstPayment(m)
		e.noteOtherChannel(m)
		e.checkOnion(m)
		// A leader that has been replaced can store no new order, but may still send what it had for an earlier one.
		if p := e.byHash[u.hash]; p != nil && p.from.node == e.node && (p.tries == 1 || !k.replaced(e.shard())) {
			p.launched = p.ordered
		}
	case *lnwire.UpdateFulfillHTLC:
		u.id = m.HTLC
		e.checkConsent(m)
		e.noteFulfilled(m.Preimage.Hash())
	case *lnwire.UpdateFailHTLC:
		u.id = m.HTLC
	case *lnwire.UpdateFailMalformedHTLC:
		u.id = m.HTLC
	case *lnwire.UpdateFee:
		u.rate = m.FeeRate
	case *lnwire.ChannelReestablish:
		t.greeted = true
		if t.hello != nil {
			k.resumeTalk(e, t.hello)
		}
		return
	case *lnwire.ChannelReset:
		t.noteReset()
		return
	case *lnwire.RevokeAndAck:
		t.holds++
		e.revealed[t.holds] = m.Secret
		e.checkRevocation(t.holds)
		k.checkPoint(e, t.holds+1, m.NextPoint)
		return
	case *lnwire.StartBatch:
		t.batch = int(m.Size)
		t.sign(e)
		return
	case *lnwire.CommitmentSigned:
		// Alone and on a funding that is not yet in use, it is a splice's and makes no new commitment.
		if f := e.fundings[*m.FundingTxID]; t.batch == 0 && f != nil && (f.parent == nil || e.heard[f.at.Hash]) {
			t.sign(e)
		}
		t.batch = max(0, t.batch-1)
		return
	default:
		return
	}
	e.noteAnswer(u)
	t.proposed = append(t.proposed, u)
}

func (t *talk) sign(e *end) {
	var next content
	peer := e.other()
	next[e.side], next[peer.side] = slices.Clip(t.proposed), e.contents[t.holds][peer.side]
	if earlier, ok := peer.contents[t.signs]; ok && !earlier.equal(next) && e.sound() {
		e.fail("%v signed two different commitments numbered %d", e, t.signs)
	}
	if e.node.sound() && e.stored != nil && e.stored.Channel.RemoteNumber < t.signs {
		e.fail("%v signed commitment %d before that was on its disk", e, t.signs)
	}
	peer.contents[t.signs] = next
	t.signs++
	if e.node == e.hub {
		e.checkStakes()
		e.noteCloseFees()
		e.network.checkRelays()
	}
}

func (c content) equal(other content) bool {
	return slices.Equal(c[0], other[0]) && slices.Equal(c[1], other[1])
}

// sheet is the money in a commitment, by side.
type sheet struct {
	balances [2]ln.Msat
	// open and paid are the HTLCs that each side has offered.
	open, paid [2][]update
	rate       ln.FeeRate
}

func (c content) sheet(balances [2]ln.Msat, rate ln.FeeRate) sheet {
	s := sheet{balances: balances, rate: rate}
	for side, updates := range c {
		for _, u := range updates {
			if u.kind == lnwire.TypeUpdateFee {
				s.rate = u.rate
			}
			if u.kind != lnwire.TypeUpdateAddHTLC {
				continue
			}
			answers := c[1-side]
			switch i := slices.IndexFunc(answers, func(a update) bool { return a.id == u.id && a.removes() }); {
			case i < 0:
				s.balances[side] -= u.amount
				s.open[side] = append(s.open[side], u)
			case answers[i].kind == lnwire.TypeUpdateFulfillHTLC:
				s.balances[side] -= u.amount
				s.balances[1-side] += u.amount
				s.paid[side] = append(s.paid[side], u)
			}
		}
	}
	return s
}

func (u update) removes() bool {
	return u.kind != lnwire.TypeUpdateAddHTLC && u.kind != lnwire.TypeUpdateFee
}

// From BOLT 3, for a commitment with anchors.
const (
	commitmentWeight        = 1124
	htlcWeight              = 172
	anchor           ln.Sat = 330
)

// outputs returns the amounts in a side's commitment, smallest first, and that of its own balance.
func (c *channel) outputs(s sheet, side int) (all []ln.Sat, own ln.Sat) {
	dust := c.proposal.DustLimit
	for _, u := range slices.Concat(s.open[:]...) {
		if u.amount.Sat() >= dust {
			all = append(all, u.amount.Sat())
		}
	}
	htlcs := len(all)
	cost := ln.Sat(s.rate)*ln.Sat(commitmentWeight+htlcWeight*htlcs)/1000 + 2*anchor
	// What the opener lacks for the least rate that relays comes from the other side, if both ends know that rule.
	var lacks ln.Sat
	if !c.ends[0].node.standard && !c.ends[1].node.standard {
		lacks = max(0, 253*ln.Sat(commitmentWeight+htlcWeight*htlcs)/1000+2*anchor-s.balances[0].Sat())
	}
	for i, balance := range [2]ln.Sat{s.balances[0].Sat() - cost, s.balances[1].Sat() - lacks} {
		if balance >= dust {
			all = append(all, balance)
			if i == side {
				own = balance
			}
		}
		if balance >= dust || htlcs > 0 {
			all = append(all, anchor)
		}
	}
	slices.Sort(all)
	return all, own
}
