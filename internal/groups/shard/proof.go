package shard

import (
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/recovery"
)

// testify takes a channel that has turned out to have had a later state.
func (s *lostChannels) testify(e *entry) {
	if format.Active() < 8 || !channel.ProvesDiskOld(e.Channel) {
		return
	}
	if proof, first := e.Guard.Testify(s.trust.Trust); first {
		s.table.Touch(e)
		s.prove((*letters.ProvedStale)(&proof))
	}
}

// proveByNote is testify for a debt note. A push changes no commitment, so the peer's agreement since an earlier proof is no sign of a further restore.
func (s *lostChannels) proveByNote(e *entry) {
	proof := recovery.Proof{Unexplained: s.htlcSwitch.Proofs() == 0}
	if s.trust.Explains(proof) { // The channel gives one proof at most, and its commitments may yet give a better one.
		return
	}
	if _, first := e.Guard.Testify(s.trust.Trust); first {
		s.prove((*letters.ProvedStale)(&proof))
	}
}

// testifyLate takes the proofs that came before the upgrade was finalized, or under the last release.
func (s *lostChannels) testifyLate() (wake time.Time) {
	if !s.heardAll && format.Active() >= 8 {
		s.heardAll = true
		for _, e := range s.table.Active() {
			s.testify(e)
		}
	}
	return wake
}

// prove has every group learn that the node has lost records.
func (s *lostChannels) prove(proof *letters.ProvedStale) {
	s.obey(proof)
	s.tell(proof)
}

func (s *lostChannels) obey(proof *letters.ProvedStale) {
	if s.trust.Obey(recovery.Proof(*proof)) {
		s.htlcSwitch.HaltedByProof()
	} else if s.trust.Alone { // Any start of a single machine may have been a further restore, with no sign.
		s.htlcSwitch.Outdated()
	}
}

// noteTip lets the chain correct the date of a restore.
func (s *lostChannels) noteTip(b *chain.Block) (stored bool) {
	if b.Height >= s.shared.Tip && !s.shared.Blind {
		s.htlcSwitch.NoteTip(b.Height, b.Stamp)
	}
	return false
}

// identified tells a peer's shard of a stand-in that a backup of our own has identified.
type identified struct {
	Peer    ln.NodeID    `cbor:"1,keyasint"`
	Channel ln.ChannelID `cbor:"2,keyasint"`
	// Certain says that the close spends a funding of our own making. A peer can pay us in the shape of any other.
	Certain bool `cbor:"3,keyasint,omitzero"`
}

func (l *identified) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfKey(l.Peer[:]), true }

func init() { codec.Register(codec.Messages{911: &identified{}}) }

// noteYounger takes such a stand-in. If this disk never had that channel, the disk is old. Only the peer's shard can tell.
func (s *lostChannels) noteYounger(e *entry, k *onchain.Backup) {
	if !s.trust.Alone || s.search.FromSeed || s.trust.Rollbacks > 0 { // which explains it already
		return
	}
	letter := &identified{e.Peer, e.ID, k.WeOpened && ln.NewChannelID(e.View().Funding) == k.ID}
	if owner := s.slots.OwnerOf(letter); owner == s.env.Self() {
		s.judgeAge(letter)
	} else {
		s.box.Send(owner, letter)
	}
}

// judgeAge allows for a peer that pays us in the shape of a channel that the disk did have.
func (s *lostChannels) judgeAge(l *identified) {
	if s.forgottenWith(l.Peer).mayHave(l.Channel) {
		return
	}
	for closed := range channel.Closed(s.env, 0) {
		if closed.ID == l.Channel {
			return
		}
	}
	if l.Certain {
		s.prove(&letters.ProvedStale{Unexplained: s.htlcSwitch.Proofs() == 0})
	} else { // 0.4.0 kept no list of the channels that it forgot, and no peer may halt a sound node.
		s.htlcSwitch.MayBeOutdated()
	}
}

// archived reports whether the shard has finished with the close of a channel on that funding.
func (s *lostChannels) archived(funding wire.OutPoint) bool {
	for closed := range channel.Closed(s.env, 0) {
		if closed.Funding == funding {
			return true
		}
	}
	return false
}
