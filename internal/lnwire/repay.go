package lnwire

import "harborlane.example/spliced/internal/ln"

// repaysRecord, in open_channel, lists what its push pays back.
const repaysRecord = 41115

// Repayment is an HTLC that the sender collected from its payer, and then took back from the receiver on chain.
type Repayment struct {
	Hash   ln.Hash `cbor:"1,keyasint"`
	Amount ln.Msat `cbor:"2,keyasint"`
}

func codeRepayments(c *Coder, list *[]Repayment) {
	if c.Record(repaysRecord, len(*list) > 0) {
		untilEnd(c, list, func(c *Coder, r *Repayment) {
			c.Fixed(r.Hash[:])
			c.Msat("amount_msat", &r.Amount)
		})
	}
}
