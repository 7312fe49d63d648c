package channels

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/stray"
)

// A recovered channel is made for a close that is ours, and sweeps it. Its peer and its id are unknown until a backup names them.

// slotFor keeps a recovered channel with its peer, if that is known or can be guessed.
func (s *lostChannels) slotFor(c *stray.Commitment, found *onchain.Snapshot) slot.Slot {
	if found.Peer != (ln.NodeID{}) {
		return s.Slots.OfKey(found.Peer[:])
	}
	if lost := s.search.leads.fitting(s.deriving(), c, found.PaymentKey); lost != nil {
		return s.Slots.OfKey(lost.peer[:])
	}
	return s.paymentKeys(true).Slots(found.PaymentKey).Intersect(s.Slots.Mine())[0].First
}

func (s *lostChannels) recover(c *stray.Commitment, found *onchain.Snapshot) {
	s.recoverAs(c, found, nil)
}

// recoverAs takes the commitment's channel too, if that is known.
func (s *lostChannels) recoverAs(c *stray.Commitment, found *onchain.Snapshot, known *lostChannel) {
	s.search.strays.Remove(c)
	if s.archive.hasFunding(c.Funding) { // A merge has brought it from the index of a shard that never had the channel.
		return
	}
	e := s.Adopt(channel.Recover(s.Shared, s.NewAlias(s.slotFor(c, found)), found))
	if e.LostHTLCs() > 0 {
		s.search.LostHTLCs = true
		s.search.save(s.Env)
	}
	s.noteOthers(e, found)
	if known != nil {
		s.name(e, known)
	}
	for _, lost := range s.search.leads.byHint[c.Number.Hint()] {
		s.identify(e, lost)
	}
	s.countClosed(e)
	s.Log.Info("found money of a channel that this disk has no record of", "channel", e.Alias, "txid", c.TxID)
}

// identify gives a recovered channel its peer and id, which the chain does not show.
func (s *lostChannels) identify(e *Channel, lost *lostChannel) {
	if e.ID != (ln.ChannelID{}) || e.Peer != lost.peer && e.Peer != (ln.NodeID{}) || e.PaymentKey != lost.Backup.PaymentKey {
		return
	}
	if c := channel.StandsFor(e.Channel); c != nil && lost.fits(s.deriving(), c) {
		s.name(e, lost)
	}
}

func (s *lostChannels) name(e *Channel, lost *lostChannel) {
	e.Identify(lost.peer, &lost.Backup)
	e.peer = s.Reassign(e, s.HolderOf(lost.peer))
	s.nameUnexplained(e)
	s.notePostBackup(e, &lost.Backup)
	s.recallPoints(e, lost)
}

func (s *lostChannels) recallPoints(e *Channel, lost *lostChannel) {
	if lost.Points != nil {
		s.Touch(e)
		lost.Points.give(e)
	}
}

// learnOfLost takes the channels in a backup of ours that a peer has given back.
func (s *lostChannels) learnOfLost(r *Peer, backups []onchain.Backup) {
	x := s.search
	if x == nil {
		return
	}
	for _, u := range x.Unexplained {
		s.askAbout(r, u)
	}
	defer s.receipts.want(r)
	var news []*lostChannel
	for _, k := range backups {
		isLead := slices.ContainsFunc(x.leads.lost(r.id), func(lost *lostChannel) bool { return lost.Backup.Salt == k.Salt })
		if !isLead && !r.has(&k) && !s.hasEnded(r.id, k.ID) {
			lost := &lostChannel{Backup: k, First: k.First(s.deriving(), r.id)}
			lost.Heard, lost.Points = max(s.Shared.Height, s.Shared.Tip), r.custody.pointsOf(k.ID)
			lost.Keys, lost.Twin = r.custody.hintOf(k.ID), slices.ContainsFunc(backups, k.IsTwin)
			news = append(news, lost)
		}
	}
	if len(news) == 0 {
		return
	}
	x.leads.add(r.id, s.payout(r), news)
	otherShards{s}.introduce(news)
	s.searchAgain()
	s.fillGaps()
	x.due = true
	for _, lost := range news {
		x.strays.Revisit(lost.First.Hint())
		for _, holder := range []*Peer{r, s.Peer(ln.NodeID{})} {
			if holder != nil {
				for _, e := range holder.Channels() {
					s.identify(e, lost)
				}
			}
		}
	}
}

// recoveredFor returns the recovered channel that a message concerns, or nil. It takes only what the peer says about the close.
func recoveredFor(r *Peer, m lnwire.ChannelMessage) *Channel {
	i := slices.IndexFunc(r.Channels(), func(e *Channel) bool { return e.Recovers() && e.ID == m.Channel() && !e.Gone() })
	if i < 0 || m.Channel() == (ln.ChannelID{}) || !describesClose(m) {
		return nil
	}
	return r.Channels()[i]
}

func describesClose(m lnwire.Message) bool {
	return m.Type() == lnwire.TypePaidHTLCs || m.Type() == lnwire.TypeCloseDetails
}
