package lnwire

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// ArrivalID names one ArrivalOffer.
type ArrivalID struct {
	// Order is the bLIP 52 order that the payment names.
	Order ln.ShortID `cbor:"1,keyasint"`
	// Number is random, and new whenever the offer differs.
	Number uint64  `cbor:"2,keyasint"`
	Hash   ln.Hash `cbor:"3,keyasint"`
}

func (id *ArrivalID) code(c *Coder) {
	c.ShortID(&id.Order)
	c.U64(&id.Number)
	c.Fixed(id.Hash[:])
}

// ArrivalOffer proposes to deliver a payment as the push of a splice, since no channel has room for it.
type ArrivalOffer struct {
	ArrivalID
	// The splice would add Added to the channel Via, and Push of that to the receiver's balance.
	Via         ln.ChannelID
	Added, Push ln.Sat
	Parts       []ArrivalPart
	// Sources is empty, or has a tag for each of the Parts.
	Sources []ln.SourceTag
	Extension
}

// ArrivalPart is an HTLC that the sender holds for the receiver.
type ArrivalPart struct {
	Expiry uint32
	Onion  []byte
}

func (m *ArrivalOffer) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.Via[:])
	c.Sat("added", &m.Added)
	c.Sat("push", &m.Push)
	List(c, &m.Parts, 4+2, func(c *Coder, p *ArrivalPart) {
		c.U32(&p.Expiry)
		c.Var(&p.Onion)
	})
	codeSources(c, sourceRecord, &m.Sources)
}

// ArrivalAnswer accepts an ArrivalOffer with a Preimage, or fails its payment with Failures. With neither it
// asks for the payment in HTLCs, over a new channel.
type ArrivalAnswer struct {
	ArrivalID
	// Failures has the reason of an update_fail_htlc for each part. It is empty for one that may go on waiting.
	Failures [][]byte
	Preimage *ln.Preimage
	// Note is set if the result has come, and the push has not.
	Note *DebtNote
	// Others are as in the result.
	Others []DebtNote
	// Sources are those of the offer.
	Sources []ln.SourceTag
	Extension
}

func (m *ArrivalAnswer) layout(c *Coder) {
	m.code(c)
	List(c, &m.Failures, 2, (*Coder).Var)
	if Optional(c, extensionRecord, &m.Preimage) {
		c.Fixed(m.Preimage[:])
	}
	codeNotes(c, &m.Note, &m.Others)
	codeSources(c, sourceRecord, &m.Sources)
}

// ArrivalResult follows an ArrivalAnswer that has a preimage.
type ArrivalResult struct {
	ArrivalID
	// Collected says that the sender has settled with the payer, and owes the push. Otherwise it never will on that offer.
	Collected bool
	Note      *DebtNote
	// Others are notes of the same debt, on the other fundings that the channel could close on.
	Others []DebtNote
	Extension
}

func (m *ArrivalResult) layout(c *Coder) {
	m.code(c)
	c.Bool(&m.Collected)
	codeNotes(c, &m.Note, &m.Others)
}

// DebtNote is a hub's record that it owes a push. The payee keeps it for the hub, which may lose its own.
type DebtNote struct {
	// Funding is the channel's when the note was written, and Height the hub's block then.
	Funding wire.OutPoint `cbor:"1,keyasint"`
	Height  uint32        `cbor:"2,keyasint"`
	// Request is the channel's number for the splice that is to deliver it.
	Request uint64 `cbor:"3,keyasint"`
	Amount  ln.Sat `cbor:"4,keyasint"`
	// Seal can be made and checked only with the hub's seed.
	Seal [32]byte `cbor:"5,keyasint"`
}

const (
	debtNoteRecord   = 41007
	otherNotesRecord = 41009
	debtNoteSize     = 32 + 4 + 4 + 8 + 8 + 32
)

func codeNotes(c *Coder, note **DebtNote, others *[]DebtNote) {
	if Optional(c, debtNoteRecord, note) {
		codeNote(c, *note)
	}
	if c.Record(otherNotesRecord, len(*others) > 0) {
		List(c, others, debtNoteSize, codeNote)
	}
}

func codeNote(c *Coder, n *DebtNote) {
	c.Fixed(n.Funding.Hash[:])
	c.U32(&n.Funding.Index)
	c.U32(&n.Height)
	c.U64(&n.Request)
	c.Sat("amount", &n.Amount)
	c.Fixed(n.Seal[:])
}

// IsReceipt reports whether it has no seal, and so only says that the push was delivered. It takes a nil note.
func (n *DebtNote) IsReceipt() bool { return n != nil && n.Seal == [32]byte{} }
