package payments

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Letter goes to the shard of one of our own payments, from that of a channel which has carried it.
//
//sumtype:decl
type Letter interface{ toPayments() }

type (
	result struct {
		_       struct{} `cbor:",toarray"`
		Attempt switchkit.AttemptID
		Outcome htlc.Outcome
	}
	// paidResult is a result with a voucher.
	paidResult struct {
		Result  result            `cbor:"1,keyasint"`
		Voucher switchkit.Voucher `cbor:"2,keyasint"`
	}
	// returned says that an HTLC has come back after its preimage.
	returned struct {
		Hash   ln.Hash `cbor:"1,keyasint"`
		Amount ln.Msat `cbor:"2,keyasint"`
		// IfPayee, if set, has it count only if that node is the payee.
		IfPayee *ln.NodeID `cbor:"3,keyasint,omitzero"`
	}
)

func (*result) toPayments()     {}
func (*paidResult) toPayments() {}
func (*returned) toPayments()   {}

func init() { codec.Register(codec.Messages{323: &result{}, 825: &paidResult{}, 3350: &returned{}}) }

func (l *result) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfHash(d, &l.Attempt.Hash)
}

func (l *paidResult) Addressee(d *slot.Directory) (slot.Slot, bool) { return l.Result.Addressee(d) }

func (l *returned) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfHash(d, &l.Hash)
}

// Resolved takes the end of an HTLC that carried a whole payment, on the shard of its channel.
func (snd *Sender) Resolved(offered *htlc.Outgoing, o htlc.Outcome) {
	r := result{Attempt: switchkit.ReadAttempt(offered.Origin), Outcome: o}
	to := snd.shard.ShardOf(r.Attempt.Hash[:])
	if o.Preimage != nil && snd.shard.Clearer.Counts() {
		snd.shard.Deliver(to, &paidResult{r, snd.shard.Clearer.Remit(snd.shard.SlotOf(offered.Channel), offered.Amount)})
	} else {
		snd.shard.Deliver(to, &r)
	}
}

// Receive handles a letter.
func (snd *Sender) Receive(letter Letter) {
	switch l := letter.(type) {
	case *result:
		snd.attemptEnded(l.Attempt, l.Outcome)
	case *paidResult:
		at, _ := l.Addressee(snd.shard.Slots)
		snd.shard.Clearer.Redeem(l.Voucher, at, htlc.PaymentID{}, func() { snd.Receive(&l.Result) })
	case *returned:
		snd.takeReturned(l)
	}
}

// InTransit returns a letter's voucher. One that has none is worth the payment that it has yet to book.
func (snd *Sender) InTransit(letter Letter) (v switchkit.Voucher) {
	switch l := letter.(type) {
	case *paidResult:
		v = l.Voucher
	case *returned: // Its channel has booked the gain.
	case *result:
		if p := switchkit.Load[payment](snd.env, switchkit.HashKey(keyspace.Payments, l.Attempt.Hash)); l.Outcome.Preimage != nil && p != nil && p.Status != op.PaymentSucceeded {
			v.Worth = p.Amount + p.Fee
		}
	}
	return v
}
