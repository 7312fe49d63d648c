package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const (
	// signTimeout is how long a peer may keep other requests waiting for its signature.
	signTimeout = 5 * time.Second
	// maxOutputs is the most channels that requests put together in a transaction.
	maxOutputs = 1000
	// With pacedFrom transactions unconfirmed, the next waits for company: for minGap, or for longer if that
	// is what makes the wallet's room last for horizon.
	pacedFrom = 4
	minGap    = time.Second
	horizon   = time.Minute
)

// fundingOwners hold the coins of the fundings that can be out at once.
var fundingOwners = []string{"opening", "opening 2", "opening 3", "opening 4", "opening 5", "opening 6", "opening 7", "opening 8"}

// funding is a transaction in the making. It is signed only when we hold a commitment for every one of its
// channels, since an output without one could never be taken back.
type funding struct {
	owner string
	opens []*open
	tx    *wire.MsgTx
	coins []wallet.Coin
	fee   ln.Sat
	began time.Time
	// spoilt says that a request has dropped out. The others still answer, which shows who can be relied on.
	spoilt bool
}

func (f *funding) drop(o *open) {
	f.opens, f.spoilt = slices.DeleteFunc(f.opens, func(other *open) bool { return other == o }), true
}

func (o *open) ready() bool { return o.funding == nil && o.waiting == 0 && !o.crowded }

func (o *open) capacity() (sum ln.Sat) {
	for _, ch := range o.Request.Channels {
		sum += ch.Capacity
	}
	return sum
}

// crowd has a request that would not relay wait for the next block, with those that would fare no better.
func (c *control) crowd(first *open) {
	for _, o := range c.opens {
		if o.ready() && o.Request.FeeRate == first.Request.FeeRate && o.capacity() >= first.capacity() && len(o.outputs) >= len(first.outputs) {
			o.crowded = true
		}
	}
}

func (c *control) uncrowd() {
	for _, o := range c.opens {
		o.crowded = false
	}
}

func (c *control) tickFunding() (wake time.Time) {
	for _, f := range slices.Clone(c.fundings) {
		c.collect(f)
	}
	for len(c.fundings) < len(fundingOwners) && !c.shortOfCoins && slices.ContainsFunc(c.opens, (*open).ready) {
		if next := c.companyUntil(); c.env.Now().Before(next) {
			wake = next
			break
		}
		c.fund(c.batch())
	}
	for _, f := range c.fundings {
		wake = group.Sooner(wake, c.signBy(f))
	}
	return wake
}

// companyUntil is how long the requests that are ready wait for others to share their transaction.
func (c *control) companyUntil() (until time.Time) {
	if c.fillsTransaction() {
		return until
	}
	if n := len(c.fundings); n > 0 {
		until = c.fundings[n-1].began.Add(minGap)
	}
	if !c.nextFunding.After(until) {
		return until
	}
	if used, _ := c.wallet.Room(); used >= pacedFrom {
		return c.nextFunding
	}
	return until
}

// fillsTransaction reports whether so many channels are ready that waiting could bring them no more company.
func (c *control) fillsTransaction() bool {
	outputs := 0
	for _, o := range c.opens {
		if o.ready() {
			outputs += len(o.outputs)
		}
	}
	return outputs >= maxOutputs
}

// signBy is when the peers that have not signed are given up. A request that holds up no other has its full time.
func (c *control) signBy(f *funding) time.Time {
	by := f.began.Add(signTimeout)
	if len(f.opens) == 1 && !slices.ContainsFunc(c.opens, (*open).ready) && f.opens[0].deadline.After(by) {
		return f.opens[0].deadline
	}
	return by
}

// batch chooses the requests for a transaction. Those that have signed before go first and by themselves, so that
// a stream of peers which never sign cannot spoil every transaction.
func (c *control) batch() (batch []*open) {
	ready := slices.DeleteFunc(slices.Clone(c.opens), func(o *open) bool { return !o.ready() })
	first := slices.MaxFunc(ready, func(a, b *open) int { return cmp.Compare(a.signed, b.signed) })
	outputs := 0
	for _, o := range ready {
		if o.signed == first.signed && o.swapIn == first.swapIn && o.limitEach() == first.limitEach() && o.Request.FeeRate == first.Request.FeeRate && (o == first || outputs+len(o.outputs) <= maxOutputs) {
			batch, outputs = append(batch, o), outputs+len(o.outputs)
		}
	}
	return batch
}

// fund sends out a transaction for as much of a batch as the wallet can pay, or else deals with its first request.
func (c *control) fund(batch []*open) {
	batch, marks := markRepayments(batch)
	var outputs []*wire.TxOut
	var amount ln.Sat
	rate := cmp.Or(batch[0].Request.FeeRate, c.Chain.FeeRate())
	share, owed := ln.MaxMoney/maxOutputs, true // share is the most that each channel may pay
	for _, o := range batch {
		if err := letters.CheckUnasked(rate, o.capacity()); err != nil && o.Asker != nil {
			c.failOpen(o, err)
			return
		}
		outputs, amount = append(outputs, o.outputs...), amount+o.capacity()
		share, owed = min(share, o.feeLimit()/ln.Sat(len(o.outputs))), owed && o.paysCustomer()
	}
	if len(c.fundings) > 0 && !c.wallet.CanSpare(amount, rate) {
		c.shortOfCoins = true
		return
	}
	owner := c.freeOwner()
	restore := c.wallet.Lift(debtsOf(batch))
	tx, coins, fee, err := c.wallet.Build(owner, slices.Concat(outputs, marks), wallet.Terms{Rate: rate, FeeLimit: share * ln.Sat(len(outputs)), MaxCoins: coinsPaidFor(batch, rate), Owed: owed, SwapIn: batch[0].swapIn})
	restore()
	switch {
	case err == nil:
	case len(c.fundings) > 0:
		c.shortOfCoins = true
		return
	case len(batch) > 1:
		c.fund(batch[:len(batch)/2])
		return
	case err.Code == op.Busy:
		c.crowd(batch[0])
		return
	default:
		c.failOpen(batch[0], err)
		return
	}
	perChannel := (fee + ln.Sat(len(outputs)) - 1) / ln.Sat(len(outputs))
	for _, o := range batch {
		if err := op.CheckFeeLimit(min(fee, perChannel*ln.Sat(len(o.outputs))), o.feeLimit()); err != nil {
			c.wallet.Release(owner)
			if len(batch) > 1 { // The fee may be another's doing.
				c.fund([]*open{o})
			} else {
				c.failOpen(o, err)
			}
			return
		}
	}
	f := &funding{owner: owner, opens: slices.Clone(batch), tx: tx, coins: coins, fee: fee, began: c.env.Now()}
	c.fundings = append(c.fundings, f)
	at := wire.OutPoint{Hash: tx.TxHash()}
	for _, o := range batch {
		o.funding, o.waiting = f, len(o.aliases)
		for i := range o.Request.Channels {
			c.tell(&letters.Fund{Channel: o.aliases[i], At: at})
			at.Index++
		}
	}
}

// feeLimit is the most that an opening may pay. CheckUnasked bounds those that no operator has asked for.
func (o *open) feeLimit() ln.Sat {
	if o.Asker != nil {
		return ln.MaxMoney
	}
	return cmp.Or(o.Request.FeeLimit, op.DefaultChainFeeLimit(o.capacity()))
}

// limitEach is what a caller's named fee limit allows each of its channels, and otherwise zero. Only requests that agree on it
// share a transaction, so that no caller's limit holds up another's bump.
func (o *open) limitEach() ln.Sat {
	if o.Asker != nil || o.swapIn || o.Request.FeeLimit == 0 {
		return 0
	}
	return max(1, min(ln.MaxMoney/maxOutputs, o.Request.FeeLimit/ln.Sat(len(o.Request.Channels))))
}

// bumping keeps every request's share, which goes by its channels, within its limit.
func (f *funding) bumping() wallet.Bumping {
	how := wallet.Bumping{Patient: f.opens[0].Request.FeeRate != 0}
	for _, o := range f.opens {
		how.FeeLimit += o.limitEach() * ln.Sat(len(o.aliases))
	}
	return how
}

// coinsPaidFor is how many inputs the prices of a batch's sales pay for, or zero for no limit if it has none. They share the
// fee of every input, so another opening that needs many gets a transaction of its own.
func coinsPaidFor(batch []*open, rate ln.FeeRate) (coins int) {
	if !slices.ContainsFunc(batch, func(o *open) bool { return o.price() > 0 }) {
		return 0
	}
	for _, o := range batch {
		coins += wallet.CoinsForSale(o.capacity(), o.price(), lsps.FirstChannel.Cost(rate), rate)
	}
	return coins
}

// price is zero unless the opening is a sale.
func (o *open) price() ln.Sat {
	if o.sold() == nil {
		return 0
	}
	return o.Asker.Sale.Price
}

// paysCustomer reports whether an opening delivers a payment that the hub has collected, or repays one.
func (o *open) paysCustomer() bool { return o.Asker != nil && o.Request.Channels[0].Push > 0 }

func (o *open) repays() bool { return o.paysCustomer() && o.Request.Channels[0].Repays != 0 }

// markRepayments puts a batch's repayments first, and returns the output that names them, if any. Those that it has no room for are left out.
func markRepayments(batch []*open) ([]*open, []*wire.TxOut) {
	var first, rest []*open
	var marks []wallet.Mark
	for _, o := range batch {
		if ch := o.Request.Channels[0]; !o.repays() {
			rest = append(rest, o)
		} else if len(first) < wallet.MaxRepayments {
			first, marks = append(first, o), append(marks, wallet.RepaymentMark(ch.Peer, ch.Push, o.Asker.Debt))
		}
	}
	if len(marks) == 0 {
		return batch, nil
	}
	return append(first, rest...), []*wire.TxOut{wallet.MarksOutput(marks)}
}

// debtsOf names the earmarks that a batch is to pay out.
func debtsOf(batch []*open) (owners []string) {
	for _, o := range batch {
		if o.repays() {
			owners = append(owners, channelOwner(o.Request.Channels[0].Repays, false))
		}
	}
	return owners
}

func (o *opener) freeOwner() string {
	return fundingOwners[slices.IndexFunc(fundingOwners, func(owner string) bool {
		return !slices.ContainsFunc(o.fundings, func(f *funding) bool { return f.owner == owner })
	})]
}

// collect ends the funding once every peer has answered or run out of time.
func (c *control) collect(f *funding) {
	late := slices.DeleteFunc(slices.Clone(f.opens), func(o *open) bool { return o.waiting == 0 })
	if len(late) > 0 && c.env.Now().Before(c.signBy(f)) {
		return
	}
	for _, o := range late {
		c.failOpen(o, op.Errorf(op.Unavailable, "%d of the peers did not sign in time", o.waiting))
	}
	if f.spoilt {
		for _, o := range f.opens {
			o.funding, o.signed = nil, o.signed+1
			c.retry(o)
		}
	} else {
		c.publish(f)
	}
	c.wallet.Release(f.owner)
	c.fundings, c.shortOfCoins = slices.DeleteFunc(c.fundings, func(other *funding) bool { return other == f }), false
}

// publish shares the fee among the requests by their channels.
func (c *control) publish(f *funding) {
	c.wallet.Send(f.tx, f.coins, f.bumping())
	_, room := c.wallet.Room()
	c.nextFunding = c.env.Now().Add(max(minGap, horizon/time.Duration(max(room, 4))))
	id, channels := f.tx.TxHash(), 0
	var ifLost []letters.Abandon
	for _, o := range f.opens {
		channels += len(o.aliases)
		ifLost = append(ifLost, o.abandonment("another transaction has spent the funding's coins")...)
	}
	c.env.Put(publishedKey(id), codec.Marshal(&ifLost))
	var calls []wallet.Share
	for _, o := range f.opens {
		for _, ch := range o.Request.Channels {
			if ch.Push > 0 {
				c.wallet.NotePush(ch.Peer, ch.Push.Sat())
			}
		}
		share := f.fee * ln.Sat(len(o.aliases)) / ln.Sat(channels)
		f.fee, channels = f.fee-share, channels-len(o.aliases)
		c.succeed(o, &op.Opened{TxID: id, Fee: share, Channels: o.aliases, Capacity: o.capacity()})
		if o.Asker == nil && len(f.opens) > 1 {
			calls = append(calls, wallet.Share{Cost: o.capacity() + share, Fee: share})
		}
	}
	c.wallet.Divide(id, calls)
}

// publishedKey holds, until a funding is final, the letters that drop its channels.
func publishedKey(id chainhash.Hash) []byte {
	return append([]byte(keyspace.PublishedFundings), id[:]...)
}

// decided drops the channels of a funding that has lost a coin: to an older copy of this node, or another
// wallet with its seed.
func (c *control) decided(id chainhash.Hash, mined bool) {
	data := c.env.Get(publishedKey(id))
	if data == nil {
		return
	}
	if !mined {
		c.Log.Error("a funding transaction can never be mined, since another has spent its coins", "txid", id)
		c.dropChannels(*codec.Stored[[]letters.Abandon](data))
	}
	c.env.Delete(publishedKey(id))
}
