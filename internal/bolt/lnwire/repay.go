package lnwire

import (
	"errors"

	"harborlane.example/spliced/internal/base/ln"
)

// repaysRecord, in open_channel and roll_call, lists what its push pays back.
const repaysRecord = 41115

// joinedRecord, in roll_call, is even because a member that ignored it would credit one payment with all.
const joinedRecord = 41126

// Repayment is an HTLC that the sender collected from its payer, and then took back from the receiver on chain.
type Repayment struct {
	Hash   ln.Hash `cbor:"1,keyasint"`
	Amount ln.Msat `cbor:"2,keyasint"`
}

func codeRepayments(c *Coder, list *[]Repayment) {
	if c.Record(repaysRecord, len(*list) > 0) {
		UntilEnd(c, list, func(c *Coder, r *Repayment) {
			c.Fixed(r.Hash[:])
			c.Msat("amount_msat", &r.Amount)
		})
	}
}

// Push is a payment that the sender has collected for the receiver, and delivers in a splice.
type Push struct {
	Hash   ln.Hash `cbor:"1,keyasint"`
	Amount ln.Sat  `cbor:"2,keyasint"`
}

func (p *Push) code(c *Coder) {
	if c.Record(repaysRecord, p.Amount != 0) {
		c.Fixed(p.Hash[:])
		c.Sat("push", &p.Amount)
		if p.Amount == 0 {
			c.Fail(errors.New("the push is zero"))
		}
	}
}

func codeJoined(c *Coder, list *[]Push) {
	if c.Record(joinedRecord, len(*list) > 0) {
		UntilEnd(c, list, func(c *Coder, p *Push) {
			c.Fixed(p.Hash[:])
			c.Sat("push", &p.Amount)
		})
	}
}

// Parts divides a push among its payments, its own first. It returns nil unless each gets something.
func (p Push) Parts(joined []Push) []Push {
	for _, other := range joined {
		if p.Amount -= other.Amount; other.Amount <= 0 || p.Amount <= 0 {
			return nil
		}
	}
	if p.Amount <= 0 {
		return nil
	}
	return append([]Push{p}, joined...)
}
