package htlcswitch

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// This file is the door between the switch and package losthtlcs. An ordinary forward passes through none of it.

// inherited takes an incoming HTLC that was loaded from a disk that may be old, unless it is no forward.
func (sw *Switch) inherited(in *htlc.Incoming, p *switchkit.Peeling) (taken bool, _ *onion.Failure) {
	taken, f, refusal := sw.Recovery.Inherited(in, p)
	if refusal != nil {
		f = new(failureFor(refusal, p.Payload.Amount))
	}
	return taken, f
}

// offerDoubted has a channel look for an offer that a lost state may have made. That state may have had another policy.
func (sw *Switch) offerDoubted(o *htlc.Outgoing) *op.Error {
	o.Doubtful = true
	if !sw.cfg.Forwards && htlc.IsForward(o.Origin) {
		return errNoForwards
	}
	if sw.Recovery.RepeatKept(o) {
		return nil
	}
	return sw.addToChannel(o)
}

// Salvaging reports whether there is work that comes from lost state. Release does not divide such work by slot.
func (sw *Switch) Salvaging() bool { return sw.Restore.Restored() || sw.Recovery.Busy() }

// recoveryHost is the Switch as its Recovery sees it.
type recoveryHost Switch

func (h *recoveryHost) CheckForward(in *htlc.Incoming, p *onion.Payload) *onion.Failure {
	return (*Switch)(h).checkForward(in, p, 0)
}

func (h *recoveryHost) Onward(in *htlc.Incoming, p *switchkit.Peeling) htlc.Outgoing {
	from := switchkit.Upstream{HTLC: switchkit.IncomingID{Channel: in.Channel, ID: in.ID}, Secret: p.Layer.Secret}
	return (*Switch)(h).onward(from, in, p.Layer, p.Payload, nil)
}

func (h *recoveryHost) Offer(o *htlc.Outgoing) *op.Error            { return (*Switch)(h).offer(o) }
func (h *recoveryHost) Resolved(o *htlc.Outgoing, end htlc.Outcome) { (*Switch)(h).Resolved(o, end) }
func (h *recoveryHost) Refused(o *htlc.Outgoing, why *op.Error)     { (*Switch)(h).endIfRefused(o, why) }
func (h *recoveryHost) AliasOf(id ln.ShortID) ln.ShortID            { return (*Switch)(h).aliasOf(id) }
func (h *recoveryHost) GiveUp(a switchkit.AttemptID)                { h.Payments.GiveUp(a) }

func (h *recoveryHost) InFlight(hash ln.Hash) (a switchkit.AttemptID, expiry uint32, ok bool) {
	return h.Payments.InFlight(hash)
}
