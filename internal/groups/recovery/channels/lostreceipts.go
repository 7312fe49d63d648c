package channels

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel/fees"
	"harborlane.example/spliced/internal/protocol/recovery/losthtlcs"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// A recovered channel asks its peer for the receipts of a channel that is younger than the backup. But a close gets none if it was
// agreed, or if the lost state has swept it. So the shard asks too, for each channel in a returned backup that has none.

const (
	// maxLostReceipts bounds the rows of each such channel in the receipt store. The peer sends the likeliest first.
	maxLostReceipts = 1 << 17
	// passedAtOnce is how many of them need not wait to be sought, as in a recovered channel.
	passedAtOnce = 1200
)

// lostReceipts is the service that does so.
type lostReceipts struct {
	*Host
	lost  *lostChannels
	store *receiptStore
	// due has the peers to ask, once every close that gets a recovered channel has one.
	due []ln.NodeID
	// passed counts the receipts that have gone straight to the switch, by their alias in the receipt store.
	passed map[ln.ShortID]int
}

func (s *lostReceipts) start(r *service.Registry) {
	s.passed = map[ln.ShortID]int{}
	r.OnStep(service.Review, s.ask)
}

// channels lists those of a peer whose forwards may yet be collected.
func (s *lostReceipts) channels(peer ln.NodeID) []*lostChannel {
	if !s.lost.lostForwards() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.lost.search.leads.lost(peer)), func(lost *lostChannel) bool {
		return lost.Heard == 0 || s.Shared.Height > lost.Heard+switchkit.MaxExpiry
	})
}

// want follows a returned backup, and also our refusal of a channel, since an open one ignores the question.
func (s *lostReceipts) want(r *Peer) {
	if len(s.channels(r.id)) > 0 && r.Conn().Init.Has(lnwire.Settlements) && !slices.Contains(s.due, r.id) {
		s.due = append(s.due, r.id)
	}
}

func (s *lostReceipts) ask() (wake time.Time) {
	if len(s.due) == 0 || !s.lost.foundAll(0) {
		return wake
	}
	for _, id := range s.due {
		r := s.Peer(id)
		if r == nil || r.Conn() == nil {
			continue
		}
		for _, lost := range s.channels(id) {
			if !slices.ContainsFunc(r.Channels(), func(e *Channel) bool { return e.ID == lost.Backup.ID }) {
				r.Conn().Out = append(r.Conn().Out, &lnwire.PaidHTLCs{On: lnwire.On{ID: lost.Backup.ID}, Reply: true, WantsAll: true})
			}
		}
		s.Flush(r)
	}
	s.due = nil
	return wake
}

// hear takes a message for a channel that has no entry here, and reports whether it is an answer.
func (s *lostReceipts) hear(r *Peer, message lnwire.ChannelMessage) bool {
	m, isList := message.(*lnwire.PaidHTLCs)
	if !isList || !m.Reply || !slices.ContainsFunc(s.channels(r.id), func(lost *lostChannel) bool { return lost.Backup.ID == m.ID }) {
		return false
	}
	alias := s.Slots.OfKey(r.id[:]).Alias(receiptNonce(m.ID, 0)) // the channels of one funding differ only in their ids' last bytes
	var received unclosed
	for i, paid := range m.HTLCs[:min(len(m.HTLCs), len(m.Received))] {
		if terms := m.Received[i]; !paid.Offered && terms.ID == paid.ID && terms.Expiry == 0 {
			p := s.Switch.Recovery.NewPayout(r.id, paid.Preimage, terms.Amount.Sat().Msat(), true)
			p.From = s.Shared.SourceOf(m, i)
			p.Nonce = receiptNonce(m.ID, paid.ID)
			s.take(alias, paid.ID, p)
			received.Hash, received.Amount = paid.Preimage.Hash(), received.Amount+terms.Amount
		}
	}
	s.lost.awaitClose(r.id, m.ID, received)
	return true
}

// hearOfPush takes a payment that was spliced in, as one payout for each of its tags. It had no HTLC, so its hash stands for the id.
func (s *lostReceipts) hearOfPush(payee ln.NodeID, m *lnwire.ArrivalAnswer) {
	alias := s.Slots.OfKey(payee[:]).Alias(binary.BigEndian.Uint64(payee[1:]))
	tags := m.Sources[:min(len(m.Sources), fees.MaxHTLCs)]
	if len(tags) == 0 {
		tags = []ln.SourceTag{{}}
	}
	for _, tag := range tags {
		p := s.Switch.Recovery.NewPayout(payee, *m.Preimage, m.Note.Amount.Msat(), true)
		var part uint64
		if p.From = s.Shared.OpenTag(tag, &m.Hash); p.From.Channel != 0 {
			p.Amount, part = 0, binary.BigEndian.Uint64(tag[:]) // the payee does not say how the amount was divided
		}
		p.Nonce = binary.BigEndian.Uint64(payee[9:]) ^ part
		s.take(alias, binary.BigEndian.Uint64(m.Hash[:])^part, p)
	}
}

func (s *lostReceipts) take(alias ln.ShortID, id uint64, p losthtlcs.Payout) {
	row := &storedReceipt{Payout: p, Passed: s.passed[alias] < passedAtOnce && !s.Switch.Recovery.ListIsFull()}
	if s.store.put(alias, id%maxLostReceipts, row) && row.Passed {
		s.passed[alias]++
		s.Switch.Recovery.PaidOut(p, nil)
	}
}

// receiptNonce makes one payout of a receipt that is told both to the shard and to a recovered channel.
func receiptNonce(channel ln.ChannelID, id uint64) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(channel[:], id))
	return binary.BigEndian.Uint64(sum[:])
}
