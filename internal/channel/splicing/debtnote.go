package splicing

import (
	"crypto/hmac"
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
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

// DebtNote returns a note for the push that we owe for a payment, or nil.
func (sp *Splicer) DebtNote(hash ln.Hash) *lnwire.DebtNote {
	push := sp.Owed()
	if push.Amount == 0 || push.Hash != hash || sp.Request.ID != sp.LastPush {
		return nil
	}
	n := &lnwire.DebtNote{Funding: sp.host.Funding().OutPoint, Height: uint32(sp.node.Height), Request: sp.Request.ID, Amount: push.Amount}
	n.Seal = sp.seal(hash, n)
	return n
}

// seal covers the channel's id, so a note is good on no other channel.
func (sp *Splicer) seal(hash ln.Hash, n *lnwire.DebtNote) [32]byte {
	var numbers []byte
	for _, number := range []uint64{uint64(n.Funding.Index), uint64(n.Height), n.Request, uint64(n.Amount)} {
		numbers = binary.BigEndian.AppendUint64(numbers, number)
	}
	id := sp.host.On().ID
	return sp.node.Ring.Secret("arrival/debt", id[:], hash[:], n.Funding.Hash[:], numbers)
}

// HasForgotten reports whether a note is this channel's, and for a push of which its state has never known.
// A push changes no commitment, so the note may be the only sign that the channel has gone back.
func (sp *Splicer) HasForgotten(hash ln.Hash, n *lnwire.DebtNote) bool {
	// A stand-in's commitment may be the peer's forgery, on another output of the same transaction.
	if at := sp.host.Funding().OutPoint; at.Hash == n.Funding.Hash && at != n.Funding {
		return false
	}
	seal := sp.seal(hash, n)
	return format.Active() >= 8 && hmac.Equal(seal[:], n.Seal[:]) && n.Request > sp.LastPush &&
		!slices.ContainsFunc(sp.Forgotten, func(f *forgottenPush) bool { return f.Note.Request == n.Request })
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
			sp.host.Raise(&events.Unpushed{Push: lnwire.Push{Hash: f.Hash, Amount: f.Note.Amount}, ForgottenSince: int32(f.Note.Height)})
		}
	}
}
