package channels

import (
	"slices"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A vault that is rolled back can lose a restore, and give the wallet back to the old phone. The new phone may have force-closed
// by then, unseen, and the old one would revoke that commitment. So the peer's backup says which device has had the channels last.

// owesDescent reports whether the peer has yet to hear of this device.
func (s *peerStorage) owesDescent(r *Peer) bool {
	return s.Descent.Inherited() && !slices.Equal(r.custody.descent, s.Descent)
}

// canWitness reports whether a connected peer keeps backups, and answers a question that can follow one.
func (r *Peer) canWitness() bool {
	init := r.Conn().Init
	return init.Has(lnwire.ProvideStorage) && init.Has(lnwire.Settlements)
}

// seekWitness asks a question after our backup, since peer storage has no receipt.
func (s *peerStorage) seekWitness(r *Peer) {
	if r.Conn() == nil || !r.custody.known || !r.canWitness() || r.witnessIn > 0 {
		return
	}
	for _, e := range r.Channels() {
		if !e.isBackedUp {
			s.backUp(e)
		}
	}
	r.AskHeight()
	r.witnessIn = r.heightsDue
}

// hearHeight takes the answer to the oldest open ask_height.
func (s *peerStorage) hearHeight(r *Peer) {
	if r.witnessIn == 1 {
		s.noteWitnessed(r)
	}
	r.heightsDue, r.witnessIn = max(0, r.heightsDue-1), max(0, r.witnessIn-1)
}

func (s *peerStorage) noteWitnessed(r *Peer) {
	for _, e := range r.Channels() {
		if e.Guard.Unwitnessed {
			s.Touch(e)
			e.Guard.Witnessed()
		}
	}
}

// yieldToBranch stops the channels that a backup shows another device to have had. The peer cannot forge one, nor name a later channel in it.
func (s *peerStorage) yieldToBranch(r *Peer) {
	if !s.Descent.BranchedBy(r.custody.descent) {
		return
	}
	for _, e := range r.Channels() {
		if e.isReal() && slices.ContainsFunc(r.custody.held, func(k onchain.Backup) bool { return k.Salt == e.Salt }) {
			s.Touch(e)
			e.YieldToBranch()
		}
	}
}
