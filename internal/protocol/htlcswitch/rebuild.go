package htlcswitch

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// This file is resume.go for the HTLCs that we send as a payer, whose onions only their payments can build again.

type (
	// ownStub is what is stored of such an offer while it is in the mail. It lacks only the onion.
	ownStub struct{ htlc.Outgoing }
	// rebuild is a recall that goes to the shard of the payment.
	rebuild recall
)

func (*ownStub) StandsForLetter() {}
func (*rebuild) betweenSwitches() {}

func init() { codec.Register(codec.Messages{3500: &ownStub{}, 3501: &rebuild{}}) }

func (l *rebuild) Addressee(d *slot.Directory) (slot.Slot, bool) {
	if htlc.IsPart(l.Origin) {
		return switchkit.SlotOfPayment(d, htlc.ReadPart(l.Origin).Of)
	}
	return switchkit.SlotOfHash(d, new(switchkit.ReadAttempt(l.Origin).Hash))
}

// offerOwn is offer on the shard of the HTLC's payment.
func (sw *Switch) offerOwn(o *htlc.Outgoing) *op.Error {
	to := sw.shardOfOffer(o.Channel, o.Peer)
	if o.Onion == nil || !htlc.Rebuildable(o.Origin) || to == sw.env.Self() || sw.shard.Congested(to) {
		return sw.offer(o)
	}
	sw.draft.offer, sw.draft.ownStub = offer{*o}, ownStub{*o}
	sw.draft.ownStub.Onion = nil
	sw.shard.Box.SendDerived(to, &sw.draft.offer, &sw.draft.ownStub)
	return nil
}

// ownOffersOf makes an offer even for a payment that no longer waits for it, since after a restore its channel must look for it.
func (sw *Switch) ownOffersOf(stubs []*ownStub) []any {
	bodies := make([]any, len(stubs))
	sw.env.Curve().Each(len(stubs), func(i int) {
		o := &offer{stubs[i].Outgoing}
		o.Onion = sw.ownOnion(o.Origin)
		if o.Onion == nil {
			o.Onion = htlc.LostOnion
		}
		bodies[i] = o
	})
	return bodies
}

func (sw *Switch) ownOnion(origin []byte) []byte {
	if htlc.IsPart(origin) {
		return sw.payer.Onion(htlc.ReadPart(origin))
	}
	return sw.Payments.Onion(switchkit.ReadAttempt(origin))
}

// answerRebuilds takes those of this Step in one batch.
func (sw *Switch) answerRebuilds() {
	asked, onions := sw.rebuilds, make([][]byte, len(sw.rebuilds))
	sw.rebuilds = nil
	sw.env.Curve().Each(len(asked), func(i int) { onions[i] = sw.ownOnion(asked[i].Origin) })
	for i, l := range asked {
		if onions[i] != nil {
			to, _ := sw.shard.ShardOfAlias(l.Channel)
			sw.shard.Deliver(to, &recalled{Channel: l.Channel, Origin: l.Origin, Onion: onions[i]})
		}
	}
}

var errInterrupted = op.Errorf(op.PeerOffline, "a failover interrupted the payment on its way to the peer")

// unlessInterrupted keeps a payer from blaming a peer that could not read the LostOnion.
func unlessInterrupted(o htlc.Outcome) htlc.Outcome {
	if o.OnionHash == lostOnionHash {
		return htlc.Outcome{Local: errInterrupted}
	}
	return o
}
