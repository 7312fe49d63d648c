package channels

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// reportProof takes a channel that has turned out to have had a later state.
func (s *lostChannels) reportProof(e *Channel) {
	if !channel.ProvesDiskOld(e.Channel) {
		return
	}
	if proof, first := e.Guard.Testify(s.Gate.Trust); first {
		s.Touch(e)
		s.prove((*letters.ProvedStale)(&proof))
	}
}

// proveByNote is reportProof for a debt note. A push changes no commitment, so the peer's agreement since an earlier proof is no sign of a further restore.
func (s *lostChannels) proveByNote(e *Channel) {
	proof := recovery.Proof{Unexplained: s.Switch.Restore.Proofs() == 0}
	if s.Gate.Explains(proof) { // The channel gives one proof at most, and its commitments may yet give a better one.
		return
	}
	if _, first := e.Guard.Testify(s.Gate.Trust); first {
		s.prove((*letters.ProvedStale)(&proof))
	}
}

// reportStoredProofs takes the proofs that an earlier release stored and did not act on.
func (s *lostChannels) reportStoredProofs() (wake time.Time) {
	if !s.heardAll {
		s.heardAll = true
		for _, e := range s.Active() {
			s.reportProof(e)
		}
	}
	return wake
}

// prove has every group learn that the node has lost records.
func (s *lostChannels) prove(proof *letters.ProvedStale) {
	s.obey(proof)
	s.Box.Send(group.Control, proof)
}

func (s *lostChannels) obey(proof *letters.ProvedStale) {
	if s.Gate.Obey(recovery.Proof(*proof)) {
		s.Switch.Restore.HaltedByProof()
	} else if s.Gate.Alone { // Any start of a single machine may have been a further restore, with no sign.
		s.Switch.Restore.Outdated()
	}
}

// noteTip lets the chain correct the date of a restore.
func (s *lostChannels) noteTip(b *chain.Block) (stored bool) {
	if b.Height >= s.Shared.Tip && !s.Shared.ChainUnsynced {
		s.Switch.Restore.NoteTip(b.Height, b.Stamp)
	}
	return false
}

// identified tells a peer's shard of a recovered channel that a backup of our own has identified.
type identified struct {
	Peer    ln.NodeID    `cbor:"1,keyasint"`
	Channel ln.ChannelID `cbor:"2,keyasint"`
	// Certain says that the close spends a funding of our own making. A peer can pay us in the shape of any other.
	Certain bool `cbor:"3,keyasint,omitzero"`
}

func (l *identified) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfKey(l.Peer[:]), true }

func init() { codec.Register(codec.Messages{911: &identified{}}) }

// notePostBackup takes such a recovered channel. If this disk never had that channel, the disk is old. Only the peer's shard can tell.
func (s *lostChannels) notePostBackup(e *Channel, k *onchain.Backup) {
	if !s.Gate.Alone || s.search.FromSeed || s.Gate.Rollbacks > 0 { // which explains it already
		return
	}
	letter := &identified{e.Peer, e.ID, k.WeOpened && ln.NewChannelID(e.View().Funding) == k.ID}
	if owner := s.Slots.OwnerOf(letter); owner == s.Env.Self() {
		s.judgeAge(letter)
	} else {
		s.Box.Send(owner, letter)
	}
}

// judgeAge allows for a peer that pays us in the shape of a channel that the disk did have.
func (s *lostChannels) judgeAge(l *identified) {
	if s.forgottenWith(l.Peer).mayHave(l.Channel) || s.archive.hasID(l.Peer, l.Channel) {
		return
	}
	if l.Certain {
		s.prove(&letters.ProvedStale{Unexplained: s.Switch.Restore.Proofs() == 0})
	} else { // 0.4.0 kept no list of the channels that it forgot, and no peer may halt a sound node.
		s.Switch.Restore.MayBeOutdated()
	}
}
