package htlcswitch

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Found takes the answer of a route search.
func (sw *Switch) Found(s *payer.Search) { sw.payer.Found(s) }

// Connected says that a peer of this shard has.
func (sw *Switch) Connected(peer ln.NodeID) { sw.payer.Connected(peer) }

// payerHost is the Switch as its Payer sees it.
type payerHost Switch

func (h *payerHost) Unable() *op.Error { return h.shard.Unable() }

func (h *payerHost) ExpiryDelta() uint16 { return h.policies.LeastExpiryDelta(h.env.Now()) }

func (h *payerHost) AddHTLC(o *htlc.Outgoing) *op.Error {
	sw := (*Switch)(h)
	if !htlc.IsForward(o.Origin) && !o.Doubtful {
		if err := sw.Payments.Barred(payer.Route{Channel: o.Channel, Payee: o.Peer}, o.Age); err != nil {
			return err
		}
	}
	return sw.offerOwn(o)
}

func (h *payerHost) MayRelay(channel ln.ShortID, id uint64) bool {
	return h.channels.MayRelay(channel, id)
}

func (h *payerHost) PeerOf(channel ln.ShortID) ln.NodeID { return h.channels.PeerOf(channel) }

func (h *payerHost) Height() int32 { return h.channels.Height() }

func (h *payerHost) Resolve(channel ln.ShortID, id uint64, o htlc.Outcome) {
	h.shard.Resolve(channel, id, o)
}

func (h *payerHost) KeysendTerms() (delta, expiry uint32)     { return h.Payments.KeysendTerms() }
func (h *payerHost) Inquire(q payer.Inquiry)                  { h.Recovery.Inquire(q) }
func (h *payerHost) Ended(hash ln.Hash, e payer.Ending)       { h.Payments.Ended(hash, e) }
func (h *payerHost) Undelivered(hash ln.Hash, amount ln.Msat) { h.Payments.Undelivered(hash, amount) }

// partEnded reports on a part that one of this shard's channels has carried.
func (sw *Switch) partEnded(origin []byte, channel ln.ShortID, o htlc.Outcome) {
	part, r := htlc.ReadPart(origin), &switchkit.PartResult{Origin: origin, Outcome: o, Channel: channel}
	if o.Preimage != nil {
		sw.Recovery.KeepPreimage(origin, o.Preimage)
		r.Voucher = sw.shard.Clearer.Remit(sw.shard.SlotOf(channel), part.Amount)
	}
	sw.shard.Deliver(sw.shard.ShardOfPayment(part.Of), r)
}

// takePartResult runs on the shard of the part's payment.
func (sw *Switch) takePartResult(r *switchkit.PartResult) {
	part := htlc.ReadPart(r.Origin)
	at, _ := switchkit.SlotOfPayment(sw.cfg.Slots, part.Of)
	sw.shard.Clearer.Redeem(r.Voucher, at, part.Of, func() {
		if !sw.Recovery.TakesResult(r) {
			sw.payer.WentBy(part.Of, r.Channel)
			sw.payer.Result(part, r.Outcome)
		}
	})
}
