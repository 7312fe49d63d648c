package channels

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/stray"
)

// A peer's commitment with one output besides ours may hold its balance, or an HTLC. The seed cannot tell which.
// So a restored node doubts its balance until that output's spend shows its script, or the peer says.

// maxUnexplained bounds the list. Past it, the doubt is for good.
const maxUnexplained = 512

type unexplained struct {
	Output wire.OutPoint `cbor:"1,keyasint"`
	// Channel is the recovered channel's alias. Its Peer and ID are zero until a backup has given them.
	Channel ln.ShortID   `cbor:"2,keyasint"`
	Peer    ln.NodeID    `cbor:"3,keyasint"`
	ID      ln.ChannelID `cbor:"4,keyasint"`
}

// noteOthers looks at what else a new recovered channel's commitment holds. A hub has a doubt that covers this.
func (s *lostChannels) noteOthers(e *Channel, found *onchain.Snapshot) {
	x, f := s.search, found.Found
	if s.Birth == 0 || s.Coordinator || f.Ours || f.HTLCs > 0 {
		return
	}
	ours := onchain.Payout(s.Ring, found.Peer, found.PaymentKey)
	for _, o := range f.Outputs {
		switch {
		case o.OutPoint.Hash != f.TxID || len(x.Unexplained) >= maxUnexplained: // only an HTLC has a second stage
			x.LostHTLCs = true
		case o.Script != ours && o.SpentAt == 0:
			x.Unexplained = append(x.Unexplained, unexplained{Output: o.OutPoint, Channel: e.Alias})
		}
	}
	x.save(s.Env)
}

func (s *lostChannels) explain(match func(unexplained) bool) (changed bool) {
	x := s.search
	before := len(x.Unexplained)
	if x.Unexplained = slices.DeleteFunc(x.Unexplained, match); len(x.Unexplained) == before {
		return false
	}
	x.save(s.Env)
	return true
}

// explainBy reports whether a block has settled any doubt.
func (s *lostChannels) explainBy(b *chain.Block) bool {
	return s.explain(func(u unexplained) bool {
		tx := b.Spender(u.Output)
		if tx == nil {
			return false
		}
		spend := stray.ReadSpend(tx.MsgTx, slices.IndexFunc(tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == u.Output }))
		s.search.LostHTLCs = s.search.LostHTLCs || spend.ByOwner()
		return true
	})
}

// nameUnexplained follows the identification of a recovered channel.
func (s *lostChannels) nameUnexplained(e *Channel) {
	x := s.search
	if i := slices.IndexFunc(x.Unexplained, func(u unexplained) bool { return u.Channel == e.Alias }); i >= 0 {
		x.Unexplained[i].Peer, x.Unexplained[i].ID = e.Peer, e.ID
		x.save(s.Env)
		s.askAbout(e.peer, x.Unexplained[i])
	}
}

// askAbout sends our list of paid HTLCs, which a spliced peer answers while it has the channel. One whose close holds
// any has sent its own by then, unasked. custody says that its greeting is out, so that the two are not one message.
func (s *lostChannels) askAbout(r *Peer, u unexplained) {
	if u.Peer == r.id && r.Conn() != nil && r.custody.known && r.Conn().Init.Has(lnwire.Settlements) {
		r.Conn().Out = append(r.Conn().Out, &lnwire.PaidHTLCs{On: lnwire.On{ID: u.ID}})
	}
}

// heardOfHTLCs takes a peer's list, for a channel that we have lost.
func (s *lostChannels) heardOfHTLCs(r *Peer, m *lnwire.PaidHTLCs) {
	x := s.search
	switch {
	case x == nil || s.Birth == 0 || !slices.ContainsFunc(x.leads.lost(r.id), func(lost *lostChannel) bool { return lost.Backup.ID == m.ID }):
	case m.Reply:
		s.explain(func(u unexplained) bool { return u.Peer == r.id && u.ID == m.ID })
	case !x.LostHTLCs:
		x.LostHTLCs = true
		x.save(s.Env)
	}
}
