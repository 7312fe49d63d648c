package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/admission"
	"harborlane.example/spliced/internal/lab/rig"
)

// newHubWithALine has room for two payments in flight, and tells nobody to ask.
func newHubWithALine(t *testing.T) overloadedHub {
	w, hub, phones := rig.Star(t, 1, 3, rig.Options{Shards: 1, Admission: admission.FixedLine(2)})
	return overloadedHub{w, hub, phones[0], phones[1], phones[2]}
}

func TestPaymentsWaitInLineInOrderAndNobodyIsRefused(t *testing.T) {
	h := newHubWithALine(t)
	payers := []*rig.End{h.phone}
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"} {
		payers = append(payers, h.join(name, rig.Options{}))
	}
	h.fill()
	var held []*rig.Payment
	for _, payer := range payers {
		held = append(held, payer.Hold(h.payee, 1000))
		h.Advance(10 * time.Millisecond)
	}
	rig.Equal(h.World, "forwards while it is full", sentHTLCs(h.payee.Far), 2)
	h.Advance(admission.CountsFor)
	read := func(payer *rig.End) bool { return len(rig.Sent[*lnwire.RevokeAndAck](payer.Far.Out)) > 0 }
	h.Must(read(payers[0]) && !read(payers[len(payers)-1]), "the first is read first")
	for _, p := range held {
		h.Advance(100 * time.Millisecond)
		p.Settle()
		p.Succeeds()
	}
	rig.Equal(h.World, "notices", len(rig.Sent[*lnwire.Overload](h.phone.Far.Out)), 0)
}

func TestAPaymentBehindOneThatHasHadItsTurnDoesNotHoldItUp(t *testing.T) {
	h := newHubWithALine(t)
	other := h.join("other", rig.Options{})
	free := h.fill()
	first := h.phone.Pay(h.payee, 1000)
	h.Advance(50 * time.Millisecond)
	other.Hold(h.payee, 1000)
	next := h.phone.Pay(h.payee, 1000) // It leaves ahead of the revocation that the first needs.
	h.Advance(300 * time.Millisecond)
	free()
	h.Advance(100 * time.Millisecond)
	h.Must(first.Answer != nil && next.Answer != nil, "both have ended")
	first.Succeeds()
	next.Succeeds()
}

func TestAPayerCannotSkipTheLineWithMoreThanItsShare(t *testing.T) {
	h := newHubWithALine(t)
	other := h.join("other", rig.Options{})
	free := h.fill()
	h.phone.Hold(h.payee, 1000)
	h.Advance(50 * time.Millisecond)
	for range 20 {
		h.phone.Hold(h.payee, 1000)
	}
	modest := other.Pay(h.payee, 1000)
	h.Advance(50 * time.Millisecond)
	free()
	free()
	h.Advance(200 * time.Millisecond)
	rig.Equal(h.World, "forwards, with the two that filled it", sentHTLCs(h.payee.Far), 4)
	h.Advance(admission.CountsFor)
	modest.Succeeds()
}

// Such a peer must be read, so whatever it sends beyond its share has to be failed.
func TestAPayerThatIsAwaitedAndOverItsShareIsToldToAsk(t *testing.T) {
	h := newHubWithALine(t)
	h.fill()
	h.payee.Hold(h.phone, 1000) // The payee is read at once, since it holds the blocker's payments.
	h.Run()
	for range 2 {
		h.phone.Hold(h.payee, 1000)
		h.Run()
	}
	failed := func() int { return len(rig.Sent[*lnwire.UpdateFailHTLC](h.phone.Far.Out)) }
	for range 5 {
		p := h.phone.Pay(h.payee, 1000)
		h.Advance(50 * time.Millisecond)
		p.Fails(op.Busy)
	}
	rig.Equal(h.World, "HTLCs that had to be failed", failed(), 1)
	rig.Equal(h.World, "notices to others", len(rig.Sent[*lnwire.Overload](h.blocker.Far.Out)), 0)

	h.Advance(admission.CountsFor)
	p := h.phone.Pay(h.payee, 1000)
	h.Advance(100 * time.Millisecond)
	p.Succeeds()
	rig.Equal(h.World, "notices", rig.Sent[*lnwire.Overload](h.phone.Far.Out), []*lnwire.Overload{{Active: true}, {}})
}

func TestAPayerThatHangsUpInLineKeepsItsShare(t *testing.T) {
	h := newHubWithALine(t)
	free := h.fill()
	p := h.phone.Pay(h.payee, 1000)
	h.Advance(50 * time.Millisecond)
	for range 3 {
		h.phone.Wire.Cut()
		h.Advance(50 * time.Millisecond)
		h.phone.Wire.Reconnect()
		h.Advance(50 * time.Millisecond)
	}
	free()
	free()
	h.Advance(500 * time.Millisecond)
	p.Succeeds()
}

func TestAnHTLCThatAResetRepeatsDoesNotLetItsPayerSkipTheLine(t *testing.T) {
	h := newHubWithALine(t)
	rig.Replace(h.phone.Out, func(m *lnwire.CommitmentSigned) []lnwire.Message {
		h.phone.Out.Release()
		return []lnwire.Message{&lnwire.UpdateFailHTLC{On: lnwire.On{ID: m.ID}, HTLC: 99}}
	})
	first := h.phone.Pay(h.payee, 1000)
	h.Advance(5 * time.Second)
	first.Succeeds()
	rig.Equal(h.World, "HTLCs, with the repeat", sentHTLCs(h.phone), 2)

	h.fill()
	h.phone.Pay(h.payee, 1000)
	h.Advance(100 * time.Millisecond)
	rig.Equal(h.World, "forwards, with the two that filled it", sentHTLCs(h.payee.Far), 3)
}
