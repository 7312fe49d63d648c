package splicing

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

const (
	// A member that has missed maxMissed settlements in a row holds up no more of them. For wakeFor
	// after the first, it is still woken ahead of the timer's.
	maxMissed = 3
	wakeFor   = 7 * 24 * time.Hour
)

// peerRequest is the hub's copy of the member's request. The member's own is the one that counts: it
// confirms or withdraws this one on each connection.
type peerRequest struct {
	ID       uint64    `cbor:"1,keyasint"`
	Amount   ln.Sat    `cbor:"2,keyasint"`
	FeeLimit ln.Sat    `cbor:"3,keyasint"`
	Inbound  ln.Sat    `cbor:"4,keyasint,omitzero"`
	Received time.Time `cbor:"5,keyasint"`
	// Unadmitted says that it buys capacity, from a peer that had not shown the token.
	Unadmitted bool `cbor:"6,keyasint,omitzero"`
	// Priced says that it buys capacity, and met the hub's terms when it came.
	Priced bool `cbor:"8,keyasint,omitzero"`
	// LeftOut says why its last settlement, or replacement, went on without it.
	LeftOut string `cbor:"7,keyasint,omitzero"`
}

// missed counts the settlements that a member has slept through since it was last heard.
type missed struct {
	Count int       `cbor:"1,keyasint"`
	Since time.Time `cbor:"2,keyasint"`
}

// Waiting reports whether the channel has a request for the hub's next settlement.
func (sp *Splicer) Waiting() bool {
	return (sp.peerRequestDue() || sp.ownRequestDue()) && sp.isHub() && sp.part() == nil && sp.cannotJoin() == ""
}

// WorthWaitingFor reports whether a settlement should wait for the member to be woken.
func (sp *Splicer) WorthWaitingFor() bool { return sp.Missed.Count < maxMissed }

// WorthWaking reports whether the member should be woken ahead of a settlement.
func (sp *Splicer) WorthWaking() bool {
	return sp.Missed.Count == 0 || sp.node.Now.Before(sp.Missed.Since.Add(wakeFor))
}

// withdraw forgets the member's request, if it is that one.
func (sp *Splicer) withdraw(id uint64) {
	if sp.PeerRequest != nil && sp.PeerRequest.ID == id {
		sp.PeerRequest = nil
	}
}

// MemberHeard notes that the member is running.
func (sp *Splicer) MemberHeard() {
	if s := as[*hubSplice](sp); s != nil {
		s.reportBack()
	}
	sp.Missed = missed{}
}
