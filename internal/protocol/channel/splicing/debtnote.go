package splicing

import (
	"crypto/hmac"
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/splice"
)

// A hub that is restored has forgotten the pushes that it came to owe after its backup. So it gives each payee a sealed note,
// which the payee shows on every connection until it is paid. A close of the note's funding proves that no splice has paid it.

// forgottenPush is the debt of a note that the channel has been shown.
type forgottenPush struct {
	Hash ln.Hash         `cbor:"1,keyasint"`
	Note lnwire.DebtNote `cbor:"2,keyasint"`
	// HandedOver says that the shard has the debt. The entry stays, so that the note counts once.
	HandedOver bool `cbor:"3,keyasint,omitzero"`
}

// MaxDebtNotes is the most that one push has at a time.
const MaxDebtNotes = 1 + splice.MaxCandidates

// DebtNotes returns a note on each of the NoteFundings, if we owe the push of a payment.
func (sp *Splicer) DebtNotes(hash ln.Hash) (notes []lnwire.DebtNote) {
	r := sp.pushOf(hash)
	if r == nil || r.ID > sp.LastPush {
		return nil
	}
	var peer [][]byte
	if format.Has(format.PeerSeals) {
		peer = append(peer, new(sp.host.Peer())[:])
	}
	for _, funding := range sp.NoteFundings(hash) {
		n := lnwire.DebtNote{Funding: funding, Height: uint32(sp.node.Height), Request: r.ID, Amount: r.Push.Amount}
		n.Seal = sealOf(sp.node.Ring, sp.host.On().ID, hash, &n, peer...)
		notes = append(notes, n)
	}
	return notes
}

// NoteFundings are those on which the channel could close without a payment's push. The likeliest is first: if the push waits for
// an earlier splice, that confirms whatever becomes of the hub's disk.
func (sp *Splicer) NoteFundings(hash ln.Hash) []wire.OutPoint {
	all := []wire.OutPoint{sp.host.Funding().OutPoint}
	likeliest, _ := sp.likeliest()
	for k := range sp.Candidates {
		switch {
		case k.delivers(hash):
		case k == likeliest:
			all = slices.Insert(all, 0, k.OutPoint)
		default:
			all = append(all, k.OutPoint)
		}
	}
	return all
}

// sealOf covers the channel's id and its peer, so a note is good for no other. Those of format 9 and earlier name no peer.
func sealOf(ring *keys.Ring, id ln.ChannelID, hash ln.Hash, n *lnwire.DebtNote, peer ...[]byte) [32]byte {
	var numbers []byte
	for _, number := range []uint64{uint64(n.Funding.Index), uint64(n.Height), n.Request, uint64(n.Amount)} {
		numbers = binary.BigEndian.AppendUint64(numbers, number)
	}
	return ring.Secret("arrival/debt", append([][]byte{id[:], hash[:], n.Funding.Hash[:], numbers}, peer...)...)
}

// Bearer is the peer that shows a note.
type Bearer struct {
	Peer ln.NodeID
	// OwnsID says that no other peer can have a channel with this one's id, so that a seal need not name it.
	OwnsID bool
}

func (b Bearer) mayShow(ring *keys.Ring, id ln.ChannelID, hash ln.Hash, n *lnwire.DebtNote) bool {
	named, unnamed := sealOf(ring, id, hash, n, b.Peer[:]), sealOf(ring, id, hash, n)
	return hmac.Equal(named[:], n.Seal[:]) || b.OwnsID && hmac.Equal(unnamed[:], n.Seal[:])
}

// HasForgotten reports whether a note is this channel's, and for a push of which its state has never known, or does not know the end.
// A push changes no commitment, so the note may be the only sign that the channel has gone back. The channel must own its id.
func (sp *Splicer) HasForgotten(hash ln.Hash, n *lnwire.DebtNote) bool {
	taken := func(f *forgottenPush) bool { return f.Note.Request == n.Request && f.Note.Funding == n.Funding }
	return !slices.ContainsFunc(sp.Forgotten, taken) && sp.Archive(chainhash.Hash{}).lacks(sp.node.Ring, Bearer{Peer: sp.host.Peer(), OwnsID: true}, hash, n)
}

// PushArchive is what checks a note once its channel is gone.
type PushArchive struct {
	Channel  ln.ChannelID  `cbor:"1,keyasint"`
	Funding  wire.OutPoint `cbor:"2,keyasint"`
	LastPush uint64        `cbor:"3,keyasint,omitzero"`
	// Shown has the requests of the notes whose debts the shard has been given.
	Shown []uint64 `cbor:"4,keyasint,omitempty"`
	// Spent is the txid of the funding that the close has spent. A lost splice may have replaced Funding.
	Spent chainhash.Hash `cbor:"5,keyasint"`
	// Undecided is as in State.
	Undecided []uint64 `cbor:"6,keyasint,omitempty"`
	// Stale says that the channel is known to have lost records, so that a note is likelier to come.
	Stale bool `cbor:"7,keyasint,omitzero"`
	// Alias finds the rows of the Undecided pushes, if there are any.
	Alias ln.ShortID `cbor:"8,keyasint,omitzero"`
}

// Archive takes the txid of the funding that a final close has spent.
func (sp *Splicer) Archive(spent chainhash.Hash) *PushArchive {
	a := &PushArchive{Channel: sp.host.On().ID, Funding: sp.host.Funding().OutPoint, LastPush: sp.LastPush, Spent: spent, Undecided: sp.Undecided}
	a.Stale = sp.host.Condition().Freshness == recovery.Stale && format.Has(format.DebtNotesByFunding)
	if len(sp.Undecided) > 0 {
		a.Alias = sp.host.Alias()
	}
	for _, f := range sp.Forgotten {
		if f.HandedOver {
			a.Shown = append(a.Shown, f.Note.Request)
		}
	}
	return a
}

func (a *PushArchive) lacks(ring *keys.Ring, by Bearer, hash ln.Hash, n *lnwire.DebtNote) bool {
	// A stand-in's commitment may be the peer's forgery, on another output of the same transaction.
	if a.Funding.Hash == n.Funding.Hash && a.Funding != n.Funding {
		return false
	}
	open := n.Request > a.LastPush || slices.Contains(a.Undecided, n.Request)
	return open && !slices.Contains(a.Shown, n.Request) && by.mayShow(ring, a.Channel, hash, n)
}

// Redeem returns the debt of a note that no splice has paid, once. It returns nil for any other note.
func (a *PushArchive) Redeem(ring *keys.Ring, by Bearer, hash ln.Hash, n *lnwire.DebtNote) *events.Unpushed {
	if n.Funding.Hash != a.Spent || !a.lacks(ring, by, hash, n) {
		return nil
	}
	a.Shown = append(a.Shown, n.Request)
	return unpushed(hash, n)
}

func unpushed(hash ln.Hash, n *lnwire.DebtNote) *events.Unpushed {
	return &events.Unpushed{Push: lnwire.Push{Hash: hash, Amount: n.Amount}, ForgottenSince: int32(n.Height), Request: n.Request}
}

// Remember takes a note for which HasForgotten holds.
func (sp *Splicer) Remember(hash ln.Hash, n *lnwire.DebtNote) {
	sp.Forgotten = append(sp.Forgotten, &forgottenPush{Hash: hash, Note: *n})
}

// HandOverForgotten is told the funding that a final close has spent. It may be one that this state lacks.
func (sp *Splicer) HandOverForgotten(funding chainhash.Hash) {
	for _, f := range sp.Forgotten {
		if !f.HandedOver && f.Note.Funding.Hash == funding {
			f.HandedOver = true
			sp.host.Raise(unpushed(f.Hash, &f.Note))
		}
	}
}
