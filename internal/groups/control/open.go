package control

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/letters"
)

const (
	// openTimeout is how long one try has, from its proposals to its last signature.
	openTimeout = 30 * time.Second
	// maxTries bounds how often a request is proposed, when others spoil its transactions.
	maxTries = 8
)

var (
	openPrefix   = []byte(keyspace.Openings)
	openedPrefix = []byte(keyspace.OpeningKeys)
)

// opener is the requests for channels that are under way. It is rebuilt from their records.
type opener struct {
	// opens is in order of arrival.
	opens []*open
	// fundings has the transactions that are out for signatures, oldest first.
	fundings []*funding
	// shortOfCoins says that the next must wait for one of those to end.
	shortOfCoins bool
	// nextFunding is when another may begin.
	nextFunding time.Time
	// unpaid holds the channels that have been opened for first payments and not paid for.
	unpaid map[ln.ShortID]*unpaid
	sales  *saleResults
}

// openRecord is enough for the next leader to abandon a try. A caller then repeats its request, and a
// shard's is tried again.
type openRecord struct {
	// ID names one try, so that answers to an earlier one are ignored.
	ID      uint64  `cbor:"1,keyasint"`
	Request op.Open `cbor:"2,keyasint"`
	Asker   *asker  `cbor:"3,keyasint,omitempty"`
}

// asker is why the peer's shard wants a channel.
type asker struct {
	Tag  ln.Hash       `cbor:"2,keyasint"`
	Sale *letters.Sale `cbor:"3,keyasint,omitempty"`
	Debt uint64        `cbor:"4,keyasint,omitzero"`
}

// open is one request. All its channels are in one transaction, which it may share with others.
type open struct {
	openRecord
	calls    []*group.Call
	tries    int
	deadline time.Time
	aliases  []ln.ShortID
	outputs  []*wire.TxOut
	// waiting counts the answers that it lacks: acceptances, and once funded, signatures.
	waiting int
	// funding is nil until it is in one.
	funding *funding
	// unsigned has the slots of the channels that are not signed for and so not stored, by their index.
	unsigned map[int]slot.Slot
	// crowded says that its transaction would not relay before the next block.
	crowded bool
	// signed counts the spoilt transactions that its peers did sign.
	signed int
	// swapIn says that nobody has asked for it, and that it spends only deposits to swap-in addresses.
	swapIn bool
}

func (r *openRecord) key() []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(openPrefix), r.ID)
}

func openedKey(key string) []byte { return append(slices.Clone(openedPrefix), key...) }

func (c *control) open(r *op.Open, call *group.Call) {
	if data := c.env.Get(openedKey(r.Key)); data != nil {
		call.Reply(codec.Stored[op.Opened](data))
		return
	}
	if o := c.openUnder(r.Key); o != nil {
		o.calls = append(o.calls, call)
		return
	}
	sized, err := c.sizeOpen(*r)
	if err := cmp.Or(c.checkNotRepeated(r), err); err != nil { // The lost state may have emptied the wallet.
		call.Reply(err)
		return
	}
	c.begin(&open{openRecord: openRecord{Request: sized}, calls: []*group.Call{call}})
}

// openUnder returns the request that is under way for a caller's key, or nil.
func (c *control) openUnder(key string) *open {
	if i := slices.IndexFunc(c.opens, func(o *open) bool { return o.Asker == nil && o.Request.Key == key }); i >= 0 {
		return c.opens[i]
	}
	return nil
}

func (c *control) openFor(m *letters.OpenChannel) {
	if m.Sale != nil {
		if err := c.checkUnpaid(m.Sale); err != nil {
			c.tell(&letters.ChannelOpened{Tag: m.Tag, Peer: m.Channel.Peer, Failure: err, Withheld: true})
			return
		}
	}
	if err := c.checkOwed(m); err != nil {
		c.tell(&letters.ChannelOpened{Tag: m.Tag, Peer: m.Channel.Peer, Failure: err, Withheld: err.Code == op.OutcomeUnknown})
		return
	}
	c.begin(&open{openRecord: openRecord{Request: op.Open{Channels: []op.NewChannel{m.Channel}}, Asker: &asker{m.Tag, m.Sale, m.Debt}}})
}

// checkOwed refuses a repayment that a lost state may have made.
func (c *control) checkOwed(m *letters.OpenChannel) *op.Error {
	switch ch := m.Channel; {
	case m.UnlessPaidSince != 0:
		return c.wallet.CheckUnpaidSince(m.UnlessPaidSince, ch.Peer, ch.Push.Sat(), m.Debt)
	case m.UnlessRepaidSince != 0:
		return c.wallet.CheckUnrepaid(m.UnlessRepaidSince, ch.Peer, ch.Push, m.Debt, func(capacity ln.Sat) bool {
			return capacity > ch.Push.Sat() && letters.Signature(capacity) == letters.Signature(ch.Capacity)
		})
	}
	return nil
}

// checkNotRepeated takes an opening whose key is unknown. One with no push gives nothing away, and is how a restored node gets its channels back.
func (c *control) checkNotRepeated(r *op.Open) *op.Error {
	for _, ch := range r.Channels {
		if ch.Push == 0 {
			continue
		}
		// The whole wallet was another sum then.
		fits := func(capacity ln.Sat) bool { return capacity == ch.Capacity || r.All && capacity > ch.Push.Sat() }
		if err := c.wallet.CheckUnfunded(fits); err != nil {
			return err
		}
	}
	return nil
}

func (c *control) begin(o *open) {
	c.opens = append(c.opens, o)
	c.propose(o)
}

func (c *control) propose(o *open) {
	n := len(o.Request.Channels)
	o.ID, o.tries, o.deadline = c.env.Rand().Uint64(), o.tries+1, c.env.Now().Add(openTimeout)
	o.aliases, o.outputs, o.waiting = make([]ln.ShortID, n), make([]*wire.TxOut, n), n
	o.funding, o.unsigned = nil, map[int]slot.Slot{}
	c.env.Put(o.key(), codec.Marshal(&o.openRecord))
	for i, ch := range o.Request.Channels {
		o.unsigned[i] = c.slots.OfKey(ch.Peer[:])
		c.tell(&letters.Propose{Ticket: letters.Ticket{Open: o.ID, Index: i}, Channel: ch})
	}
}

func (c *control) opening(m *letters.Opening) {
	i := slices.IndexFunc(c.opens, func(o *open) bool { return o.ID == m.Ticket.Open })
	if i < 0 {
		if m.Failure != nil {
			c.wallet.Release(channelOwner(m.Channel, true)) // it may have been force-closed before it was dropped
		}
		return
	}
	o := c.opens[i]
	if m.Failure != nil {
		c.failOpen(o, &op.Error{Code: m.Failure.Code, Field: fmt.Sprintf("channels[%d]", m.Ticket.Index), Message: m.Failure.Message})
		return
	}
	if m.Output != nil {
		o.aliases[m.Ticket.Index], o.outputs[m.Ticket.Index] = m.Channel, m.Output
	} else {
		delete(o.unsigned, m.Ticket.Index)
	}
	o.waiting--
}

func (c *control) proposalsLost(slots slot.Set) {
	for _, o := range slices.Clone(c.opens) {
		if slices.ContainsFunc(slices.Collect(maps.Values(o.unsigned)), slots.Has) {
			c.failOpen(o, op.Errorf(op.Unavailable, "a peer's shard changed leader during the opening"))
		}
	}
}

// abandon ends a try. BOLT 2 has no way to give a channel another funding, so the next begins afresh.
func (c *control) abandon(o *open) {
	c.env.Delete(o.key())
	c.dropChannels(o.abandonment("the funding transaction was abandoned"))
}

func (o *open) abandonment(reason string) (all []letters.Abandon) {
	for i, ch := range o.Request.Channels {
		all = append(all, letters.Abandon{Ticket: letters.Ticket{Open: o.ID, Index: i}, Peer: ch.Peer, Reason: reason})
	}
	return all
}

func (c *control) dropChannels(all []letters.Abandon) {
	for _, m := range all {
		c.tell(&m)
	}
}

func (c *control) retry(o *open) {
	if o.tries == maxTries {
		c.failOpen(o, op.Errorf(op.Unavailable, "other peers spoilt %d funding transactions in a row", maxTries))
		return
	}
	c.abandon(o)
	c.propose(o)
}

func (c *control) failOpen(o *open, err *op.Error) {
	c.abandon(o)
	if o.funding != nil {
		o.funding.drop(o)
	}
	if o.swapIn {
		c.wallet.SwapInReason = "no channel could be opened: " + err.Message
	}
	c.endOpen(o, err, letters.ChannelOpened{Failure: err})
}

func (c *control) succeed(o *open, opened *op.Opened) {
	c.env.Delete(o.key())
	if o.Asker == nil && !o.swapIn {
		c.env.Put(openedKey(o.Request.Key), codec.Marshal(opened))
	}
	if u := o.sold(); u != nil {
		u.FundingFee = opened.Fee
		c.addUnpaid(u)
	}
	c.endOpen(o, opened, letters.ChannelOpened{Channel: opened.Channels[0], TxID: opened.TxID})
}

func (c *control) endOpen(o *open, answer any, letter letters.ChannelOpened) {
	c.opens = slices.DeleteFunc(c.opens, func(other *open) bool { return other == o })
	for _, call := range o.calls {
		call.Reply(answer)
	}
	if o.Asker != nil {
		letter.Tag, letter.Peer = o.Asker.Tag, o.Request.Channels[0].Peer
		c.tell(&letter)
	}
}

func (c *control) resumeOpens() {
	for _, owner := range fundingOwners {
		c.wallet.Release(owner)
	}
	for _, r := range group.All[openRecord](c.env, openPrefix) {
		c.wallet.Release(fmt.Sprintf("opening %x", r.ID)) // its name in format 4
		o := &open{openRecord: *r}
		c.abandon(o)
		if o.Asker != nil {
			c.begin(o)
		}
	}
}

func (c *control) tickOpens() (wake time.Time) {
	if len(c.opens) == 0 && len(c.fundings) == 0 {
		return wake
	}
	wake = c.tickFunding()
	for _, o := range slices.Clone(c.opens) {
		switch {
		case o.funding != nil:
		case c.env.Now().Before(o.deadline):
			wake = group.Sooner(wake, o.deadline)
		case o.waiting > 0:
			c.failOpen(o, op.Errorf(op.Unavailable, "%d of the peers did not answer within %v", o.waiting, openTimeout))
		default:
			c.failOpen(o, op.Errorf(op.Busy, "the wallet could not start another transaction within %v; try again after the next block", openTimeout))
		}
	}
	return wake
}
