package recovery

import "errors"

// Patience is how many blocks the commitment of an Unverified channel waits for the peer to confirm it.
const Patience = 144

// Window is how many signatures, and how many revocations, a phone may send ahead of its vault.
const Window = 8

// Guard decides what one channel may do with a state that may be stale. Its exported fields are stored with the
// channel, and only its methods change them. The zero Guard is that of a new channel.
type Guard struct {
	// Epoch and Rollbacks are the Trust's from when the channel was made, or last revoked a commitment.
	Epoch     uint64 `cbor:"1,keyasint,omitzero"`
	Rollbacks uint32 `cbor:"2,keyasint,omitzero"`
	// Confirmed is the last span in which the peer agreed with the channel. It outlasts a failover, and a move of slots.
	Confirmed uint64 `cbor:"3,keyasint,omitzero"`
	// Proved says that the peer or the chain has shown a later state of this very channel.
	Proved bool `cbor:"4,keyasint,omitzero"`
	// AskUntil is not zero while our commitment is withheld. For an Unverified channel that ends at this height.
	AskUntil int32 `cbor:"5,keyasint,omitzero"`
	// LeftToPeer says that the peer asked for the close before we had revoked anything, so its word confirms nothing.
	LeftToPeer bool `cbor:"6,keyasint,omitzero"`
	// Process goes with Epoch.
	Process uint64 `cbor:"10,keyasint,omitzero"`
	// Testified says that the node has been given this channel's Proof.
	Testified bool `cbor:"11,keyasint,omitzero"`
	// Agreed is the last epoch in which the peer agreed, if that came after a Proof. A later state is then that of a further restore.
	Agreed uint64 `cbor:"12,keyasint,omitzero"`
	// Contradicted says that a watchtower has shown a later secret of the peer's, or the peer a backup from a later device. Neither proves a revocation of ours.
	Contradicted bool `cbor:"205,keyasint,omitzero"`

	// Overlap counts the commitments, from the present one on, that a lost state may have revoked whatever the peer says.
	// OverlapEpoch is that of the sign of a restore for which they are counted.
	Overlap      uint8  `cbor:"20,keyasint,omitzero"`
	OverlapEpoch uint64 `cbor:"21,keyasint,omitzero"`
	// LostThrough, if set, is the number of the last of the peer's commitments that such a state may have signed.
	LostThrough uint64 `cbor:"24,keyasint,omitzero"`
	// Unconfirmed says that only a vault vouches for the state, or no longer does. Until the peer agrees, the commitment is as if Suspect.
	Unconfirmed bool `cbor:"22,keyasint,omitzero"`
	// Unwitnessed says that the peer may lack the backup which tells an earlier device of this one's restore. A vault that
	// loses the restore would let that device revoke our commitment, so only the operator or a due HTLC publishes it meanwhile.
	Unwitnessed bool `cbor:"23,keyasint,omitzero"`

	trust   *Trust
	witness witness
	mempool mempoolCheck
}

// witness is what has vouched for a channel's state since it was loaded.
type witness uint8

const (
	// ourselves: no state can have been lost, or the peer has signed a new commitment on top of this one.
	ourselves witness = iota
	// thePeer's channel_reestablish agrees with it.
	thePeer
	nobody
)

// mempoolCheck is the progress of the look for a close that a lost state has published.
type mempoolCheck uint8

const (
	checked mempoolCheck = iota
	checking
	// interrupted is checking, on a connection that has had a message dropped for it.
	interrupted
)

// Load follows the reading of a channel at the start of its group.
func (g *Guard) Load(t *Trust) {
	g.trust = t
	switch {
	case g.RolledBack() || g.Contradicted || g.Unconfirmed:
		g.witness = nobody
	case !t.Doubts(g.Epoch) || t.Process != 0 && g.Process == t.Process && g.Epoch == t.Epoch():
		g.witness = ourselves
	case t.span() != 0 && g.Confirmed == t.span() && !g.LeftToPeer:
		g.witness = thePeer
	default:
		g.witness = nobody
	}
}

// CountOverlap follows Load, for a channel that can still revoke. The device from which a vault's open state came may
// have revoked a Window of commitments more, or may be about to. A dishonest peer would then sign those numbers again.
func (g *Guard) CountOverlap() {
	if g.trust.Vaulted && g.Restored() && g.OverlapEpoch != g.trust.Epoch() {
		g.Overlap, g.OverlapEpoch, g.LostThrough = Window, g.trust.Epoch(), 0
	}
}

// CountLost takes the number of the last commitment that we have signed for the peer. That device may have signed a Window more.
func (g *Guard) CountLost(signed uint64) {
	if g.Overlap > 0 && g.LostThrough == 0 {
		g.LostThrough = signed + Window
	}
}

// Stamp precedes each saving of the channel.
func (g *Guard) Stamp(t *Trust) {
	if g.witness == ourselves {
		g.Epoch, g.Rollbacks, g.Process = t.Epoch(), t.Rollbacks, t.Process
	}
}

// Freshness says how far the channel's state can be trusted now.
func (g *Guard) Freshness() Freshness {
	switch {
	case g.Proved || g.RolledBack():
		return Stale
	case g.witness != nobody:
		return Current
	case g.Restored():
		return Suspect
	}
	return Unverified
}

// toPublish is the Freshness by which the commitment is withheld.
func (g *Guard) toPublish() Freshness {
	if g.Unconfirmed {
		return max(Suspect, g.Freshness())
	}
	return g.Freshness()
}

// InDoubt reports whether the state is anything but Current.
func (g *Guard) InDoubt() bool { return g.Freshness() != Current }

// RolledBack reports whether the channel comes from a disk that the freshness mark has found stale. Unless it is Proved
// too, it may be one that had not changed since the backup. Only the peer knows, and the peer would gain by a lie.
func (g *Guard) RolledBack() bool { return g.trust != nil && g.Rollbacks != g.trust.Rollbacks }

// MayHaveForked reports whether a lost state may have gone on from this one. The peer's agreement does not rule that out,
// since neither a revocation that it has not counted, nor a signed close or splice, changes its numbers.
func (g *Guard) MayHaveForked() bool { return g.witness != ourselves }

// Restored reports whether, besides, there has been a sign of a restore.
func (g *Guard) Restored() bool {
	return g.Contradicted || g.MayHaveForked() && g.Epoch != g.trust.Epoch()
}

// MayBeOld reports whether there is a reason to think that the commitment is revoked.
func (g *Guard) MayBeOld() bool { return g.Restored() || g.Unconfirmed }

// Unconfirm makes the state Unconfirmed. A channel that was made in this run has not been given the Trust yet.
func (g *Guard) Unconfirm(t *Trust) { g.trust, g.witness, g.Unconfirmed = t, nobody, true }

// AwaitWitness makes the state Unwitnessed.
func (g *Guard) AwaitWitness() { g.Unwitnessed = true }

// Witnessed says that the peer has this device's backup, or will never be known to.
func (g *Guard) Witnessed() {
	g.Unwitnessed = false
	if g.toPublish() == Current {
		g.release()
	}
}

// Word is what a peer's channel_reestablish says about our state.
type Word uint8

const (
	// Agrees says that its numbers fit ours.
	Agrees Word = iota
	// ProvesStale says that it has shown a secret of ours from a later state.
	ProvesStale
	// Disputes says that its numbers do not fit, and prove nothing.
	Disputes
	// PeerIsBehind says that they are older than ours, or that it has forgotten the channel.
	PeerIsBehind
)

// Hear takes the peer's word, and reports whether that has confirmed our state. blind says that we cannot see the chain.
func (g *Guard) Hear(word Word, blind bool) (confirmed bool) {
	switch word {
	case ProvesStale:
		g.Prove()
	case Agrees:
		confirmed = !g.LeftToPeer
	case PeerIsBehind: // only the chain can say that the channel has not closed long ago
		confirmed = !blind
	case Disputes:
	}
	if !confirmed || g.Freshness() == Stale || g.Contradicted {
		return false
	}
	g.witness, g.Unconfirmed = min(g.witness, thePeer), false
	if !g.Unwitnessed {
		g.release()
	}
	if g.MayHaveForked() && g.trust.Alone && g.trust.proofs != 0 {
		g.Agreed = g.trust.Epoch()
	}
	if g.MayHaveForked() && g.trust.span() != 0 {
		g.Confirmed = g.trust.span()
	}
	return true
}

// Prove says that the channel has had a later state.
func (g *Guard) Prove() { g.Proved = true }

// Contradict makes the state Suspect for good. It is not Proved, or a peer and a tower together could hold our money to ransom.
func (g *Guard) Contradict() { g.witness, g.Contradicted = nobody, true }

// LeaveToPeer says that the close is the peer's wish, or has been published already. Its numbers say only that it has
// not counted a later revocation of ours, which may still have been sent.
func (g *Guard) LeaveToPeer() {
	if g.MayHaveForked() {
		g.witness, g.LeftToPeer = nobody, true
	}
}

// CheckMempool says that the channel has asked the mempool for spends of its funding.
func (g *Guard) CheckMempool() { g.mempool = checking }

// MayRevoke is false until the mempool has answered. A revocation would forfeit a commitment that is waiting there.
func (g *Guard) MayRevoke() bool { return g.mempool == checked }

// Interrupt says that a commitment_signed has been dropped for that reason. All that follows it must be dropped too.
func (g *Guard) Interrupt() { g.mempool = interrupted }

// Interrupted reports whether the present connection has had that happen.
func (g *Guard) Interrupted() bool { return g.mempool == interrupted }

// Disconnected ends an interruption, since the peer repeats its messages on the next connection.
func (g *Guard) Disconnected() { g.mempool = min(g.mempool, checking) }

// MempoolChecked takes the answer.
func (g *Guard) MempoolChecked() { g.mempool = checked }

// Revoked says that we have taken a new commitment, and revoked the one that was loaded.
func (g *Guard) Revoked() {
	if g.Overlap > 0 {
		g.Overlap--
	}
	if g.Overlap == 0 {
		g.witness, g.Unconfirmed = ourselves, false
	}
}

// release ends the wait of a frozen channel, unless only the operator may.
func (g *Guard) release() {
	if g.Overlap == 0 {
		g.AskUntil = 0
	}
}

// Freeze says that the channel will sign nothing more. watched counts the blocks that the peer has had already to answer in.
func (g *Guard) Freeze(height, watched int32) {
	if g.InDoubt() || g.Overlap > 0 || g.Unwitnessed {
		g.AskUntil = max(1, height+Patience-watched)
	}
}

// Withholds reports whether a frozen channel's commitment waits for the peer or the operator.
func (g *Guard) Withholds() bool { return g.AskUntil != 0 }

// MayPublish reports whether a frozen channel may publish its commitment.
func (g *Guard) MayPublish() bool { return !g.Withholds() && !g.Proved }

// Missed makes up for blocks in which the peer could not have answered, because we were not running.
func (g *Guard) Missed(blocks int32) {
	if g.Withholds() {
		g.AskUntil += blocks
	}
}

// Reach takes the height of the chain's tip. Time alone releases only a commitment that shows no sign of a restore.
func (g *Guard) Reach(height int32) {
	if g.toPublish() <= Unverified && !g.Unwitnessed && height >= g.AskUntil {
		g.release()
	}
}

// Urge says that waiting on would lose money. That releases any commitment but a Stale one.
func (g *Guard) Urge() {
	if g.Freshness() != Stale {
		g.release()
	}
}

// The refusals of an order to force-close.
var (
	ErrRevoked = errors.New("our commitment is known to be out of date")
	ErrAtRisk  = errors.New("our commitment may be revoked")
)

// CheckOrder says why the operator may not force-close. frozen is whether Freeze has been called: a commitment that was
// released since then has had no later state to revoke it.
func (g *Guard) CheckOrder(frozen, acceptsRisk bool) error {
	switch {
	case g.Proved:
		return ErrRevoked
	case (g.toPublish() >= Suspect || g.Overlap > 0) && !acceptsRisk && (!frozen || g.Withholds()):
		return ErrAtRisk
	}
	return nil
}

// AcceptRisk releases a frozen channel's commitment at the operator's word.
func (g *Guard) AcceptRisk() { g.AskUntil = 0 }
