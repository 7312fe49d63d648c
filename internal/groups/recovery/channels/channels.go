// Package channels recovers what a shard's store has lost: channels that are younger than its disk, and the payments
// that went by them. It also exchanges the backups of BOLT 1's peer storage, which are the best evidence of those.
//
// A shard reaches it only through a Service, and it reaches the shard only through a Host. An ordinary payment passes
// Saving for each visit to a channel, and asks Doubted whether it knows the forward that has ended.
package channels

import (
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// Service is one shard's recovery of channels.
type Service struct {
	// Doubted holds the offers that a lost state may have made, and that no known channel can answer for.
	Doubted DoubtedParts

	host     Host
	storage  peerStorage
	untold   untoldPreimages
	lost     lostChannels
	receipts receiptStore
}

// New returns a Service that does nothing until it is started.
func New(host Host) *Service {
	s := &Service{host: host}
	h := &s.host
	s.storage = peerStorage{Host: h, lost: &s.lost, untold: &s.untold}
	s.untold = untoldPreimages{Host: h, lost: &s.lost, storage: &s.storage}
	s.lost = lostChannels{Host: h, claims: strayClaims{Host: h, lost: &s.lost}, receipts: lostReceipts{Host: h, lost: &s.lost, store: &s.receipts}}
	s.Doubted = DoubtedParts{Host: h, lost: &s.lost}
	s.receipts = receiptStore{Host: h, doubted: &s.Doubted}
	return s
}

// StartBackups starts peer storage, once the shard's channels are loaded.
func (s *Service) StartBackups(r *service.Registry) {
	s.storage.start(r)
	s.untold.start(r)
}

// Start starts the rest, once the shard's parked payments have been judged too.
func (s *Service) Start(r *service.Registry) {
	staleChannels{&s.host, &s.lost}.start(r)
	unconfirmed{&s.host}.start(r)
	s.lost.start(r)
	s.Doubted.start(r)
	s.receipts.start(r)
	latePreimages{&s.host}.start(r)
}

// HeedVault comes before any event of a Step.
func (s *Service) HeedVault() { s.host.heedVault() }

// ClaimStrays follows the reading of a Step's input.
func (s *Service) ClaimStrays() { s.lost.claimStrays() }

// ClaimFrom looks for closes that pay us by the key for a peer, whom the operator has just named.
func (s *Service) ClaimFrom(r *Peer) { s.lost.claimFrom(r) }

// Greet begins a connection, with the peer's own backup.
func (s *Service) Greet(r *Peer) {
	r.disowned, r.lostUse, r.unanswered = 0, false, nil
	r.heightsDue, r.witnessIn = 0, 0
	s.storage.returnBlob(r)
}

// Seek follows Greet, before the peer's channels are connected. It may add recovered channels to those.
func (s *Service) Seek(r *Peer) { s.lost.connected(r) }

// Question follows the channels' greetings, and asks the peer about doubted parts.
func (s *Service) Question(r *Peer) {
	s.Doubted.askForReceipts(r)
	s.Doubted.askDoubtedPayee(r)
}

// Hear is shown each channel_reestablish, paid_htlcs, height and error, before any channel is.
func (s *Service) Hear(r *Peer, message lnwire.Message) {
	switch m := message.(type) {
	case *lnwire.ChannelReestablish:
		s.storage.noteCustody(r)
		if e := r.Find(m.ID); e == nil && !s.lost.spares(m) || e != nil && e.NeedsPeerToClose(m) {
			s.lost.insist(r, m.ID)
		}
	case *lnwire.PaidHTLCs:
		s.lost.heardOfHTLCs(r, m)
		s.Doubted.hearOfReceipts(r, m)
	case *lnwire.Height:
		s.storage.noteCustody(r)
		s.storage.hearHeight(r)
		s.Doubted.noteGreeted(r, int32(m.Height))
	case *lnwire.Error:
		s.storage.noteCustody(r)
	}
}

// HearUnknown takes a message for a channel that the peer does not have with us. It returns the recovered channel
// that must be given the message, or nil if it has dealt with it.
func (s *Service) HearUnknown(r *Peer, m lnwire.ChannelMessage) *Channel {
	s.lost.reportLoss(r, m)
	if e := recoveredFor(r, m); e != nil {
		return e
	}
	if heard, passed := s.lost.receipts.hear(r, m), (otherShards{&s.lost}).passOn(r, m); !heard && !passed {
		s.lost.answerUnknown(r, m)
	}
	return nil
}

// Act takes an event of a channel that concerns lost state.
func (s *Service) Act(e *Channel, event any) {
	switch ev := event.(type) {
	case *events.Outdated:
		s.lost.reportProof(e)
	case *events.PaidOut:
		s.receipts.paidOut(e, ev)
	case *events.LateWord:
		latePreimages{&s.host}.ask(e, ev)
	case *events.Receipt:
		s.receipts.keep(e.Alias, ev.ID, s.receipts.payout(e, (*onchain.LostPayout)(ev)))
	case *events.OwnClaim:
		s.Doubted.shareOwnClaim(ln.Hash(*ev))
	case *events.Tell:
		otherShards{&s.lost}.tellPeer(e, ev.Message)
	default:
		panic(fmt.Sprintf("%T does not concern lost state", event))
	}
}

// Saving comes before each saving of a channel, and keeps our backup with its peer up to date.
func (s *Service) Saving(e *Channel) {
	if !e.isBackedUp {
		s.storage.backUp(e)
	}
	if e.Guard.Unwitnessed {
		s.storage.seekWitness(e.peer)
	}
	s.storage.backUpPoints(e)
	s.storage.backUpKeys(e)
}

// Writing comes before each write to a peer, and may add our backup to it.
func (s *Service) Writing(r *Peer) {
	if r.custody.changed {
		s.storage.writing(r)
	}
}

// Removing comes before a channel that is Gone leaves the shard.
func (s *Service) Removing(e *Channel) {
	s.lost.undoRecovery(e)
	s.lost.noteRemoval(e)
}

// Removed follows that.
func (s *Service) Removed(e *Channel) { s.storage.reviewBlob(e) }

// Obey takes another group's proof that the node has lost records.
func (s *Service) Obey(proof *letters.ProvedStale) { s.lost.obey(proof) }

// ProveByNote takes a channel whose peer has shown a debt note of ours that the store lacks.
func (s *Service) ProveByNote(e *Channel) { s.lost.proveByNote(e) }

// MayCollectFrom reports whether a peer has a lost channel whose forwards may yet be collected.
func (s *Service) MayCollectFrom(peer ln.NodeID) bool { return len(s.lost.receipts.channels(peer)) > 0 }

// HearOfPush takes a payee's receipt for a payment that a lost state spliced in.
func (s *Service) HearOfPush(payee ln.NodeID, m *lnwire.ArrivalAnswer) {
	s.lost.receipts.hearOfPush(payee, m)
}

// Salvaging reports whether there is evidence of lost state to work on.
func (s *Service) Salvaging() bool { return s.lost.salvaging() || len(s.Doubted.parts) > 0 }

// Doubts says why a restored node may have money that its balance lacks.
func (s *Service) Doubts() op.Doubts { return s.lost.doubts() }
