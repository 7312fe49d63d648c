package control

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/letters"
)

// This file bounds the channels that are opened for first payments and not paid for. Node keys and refused payments
// are free, but the channel that a payment comes in by is not. So half of each bound is kept for payers with none unpaid.

const (
	// No more are opened once they hold one part in unpaidShare of what they and the wallet have together.
	unpaidShare = 4
	// An unpaid channel has been closed and swept within unpaidLasts blocks. Its shard's word can be lost in an override.
	unpaidLasts = 3000
)

type unpaid struct {
	Channel  ln.ShortID `cbor:"1,keyasint"`
	Payer    ln.ShortID `cbor:"2,keyasint"`
	Capacity ln.Sat     `cbor:"3,keyasint"`
	Since    int32      `cbor:"4,keyasint"`
	// FundingFee is the channel's share of its funding transaction's.
	FundingFee ln.Sat `cbor:"5,keyasint,omitzero"`
}

func unpaidKey(alias ln.ShortID) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.UnpaidChannels), uint64(alias))
}

// sold returns nil unless a first payment is to pay for the request's channel.
func (o *open) sold() *unpaid {
	if o.Asker == nil || o.Asker.Sale == nil {
		return nil
	}
	return &unpaid{Channel: o.aliases[0], Payer: o.Asker.Sale.Payer, Capacity: o.capacity()}
}

func (c *control) loadUnpaid() {
	c.unpaid, c.sales = map[ln.ShortID]*unpaid{}, loadSaleResults(c.env)
	for _, u := range group.All[unpaid](c.env, []byte(keyspace.UnpaidChannels)) {
		c.unpaid[u.Channel] = u
	}
}

func (c *control) addUnpaid(u *unpaid) {
	u.Since, c.unpaid[u.Channel] = c.blocks.Height(), u
	c.env.Put(unpaidKey(u.Channel), codec.Marshal(u))
}

func (c *control) dropUnpaid(alias ln.ShortID) {
	if c.unpaid[alias] != nil {
		delete(c.unpaid, alias)
		c.env.Delete(unpaidKey(alias))
	}
}

// hearUnpaid also learns of the channels that format 5 or an override has left uncounted. They are put down to no payer.
func (c *control) hearUnpaid(m *letters.Unpaid) {
	switch u, ended := c.unpaid[m.Channel], m.Capacity == 0; {
	case u == nil && !ended:
		c.addUnpaid(&unpaid{Channel: m.Channel, Payer: m.Channel, Capacity: m.Capacity})
	case u != nil && ended:
		net := m.Paid
		if m.CloseFee > 0 {
			net -= u.FundingFee + m.CloseFee
		}
		c.sales.add(c.env, c.blocks.Height(), u.Payer, net)
		c.dropUnpaid(m.Channel)
	}
}

// expireUnpaid reads the store, for its order.
func (c *control) expireUnpaid(height int32) {
	if len(c.unpaid) == 0 {
		return
	}
	for _, u := range group.All[unpaid](c.env, []byte(keyspace.UnpaidChannels)) {
		if height-u.Since > unpaidLasts {
			c.dropUnpaid(u.Channel)
		}
	}
}

// checkUnpaid refuses another channel for as long as too many are unpaid. Those that are being opened count.
func (c *control) checkUnpaid(sale *letters.Sale) *op.Error {
	var spent, unspent ln.Sat
	count, payers := len(c.unpaid), map[ln.ShortID]bool{}
	for _, u := range c.unpaid {
		spent, payers[u.Payer] = spent+u.Capacity, true
	}
	for _, o := range c.opens {
		if u := o.sold(); u != nil {
			count, unspent, payers[u.Payer] = count+1, unspent+u.Capacity, true
		}
	}
	if err := c.sales.check(c.blocks.Height(), sale.Payer, payers[sale.Payer]); err != nil || count == 0 {
		return err
	}
	w := c.wallet.View()
	tied, limit := spent+unspent, (spent+w.Spendable+w.Pending+w.Reserved+w.AnchorReserve)/unpaidShare
	switch {
	// In a small wallet, one payer's last channel may reach into the half that is kept for the others.
	case count >= sale.MaxUnpaid || tied >= limit && len(payers) > 1:
		return op.Errorf(op.Busy, "too many new channels have not been paid for: %d, with %d sat", count, tied)
	case payers[sale.Payer] && (2*count > sale.MaxUnpaid || 2*tied >= limit):
		return op.Errorf(op.Busy, "too many new channels have not been paid for: %d, with %d sat, and the payer's channel brought some", count, tied)
	}
	return nil
}
