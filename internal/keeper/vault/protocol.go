// Package vault is the service that keeps a wallet's encrypted state, and a hub's freshness marks, off their hosts.
//
// A wallet has one chain of entries. A write appends one only if it names the head, so of two devices with one seed
// only one can go on. The vault cannot read or forge an entry. It can only lose some, or refuse to serve.
package vault

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"harborlane.example/spliced/internal/keeper/link"
)

// The limits on one message.
const (
	MaxHeader = 1 << 10
	MaxBody   = 1 << 20
	MaxMark   = 8 << 10
	// MaxMachines bounds the machine numbers of marks.
	MaxMachines = 1 << 10
)

// Protocol lists the vault's messages. A caller's key names its account.
var Protocol = &link.Protocol{Name: "vault", MaxMessage: MaxBody + 64<<10, Answers: []uint16{18, 21, 24}, Messages: map[uint16]any{
	16: (*Enrol)(nil), 17: (*GetHead)(nil), 18: (*Head)(nil), 19: (*Write)(nil), 20: (*Read)(nil), 21: (*Entries)(nil),
	22: (*AskToSeal)(nil), 23: (*GetMark)(nil), 24: (*Mark)(nil), 25: (*PutMark)(nil),
}}

// Position names an entry. The zero Position is the head of an empty chain, and the first entry has the Number 1.
type Position struct {
	Number uint64   `cbor:"1,keyasint"`
	Hash   [32]byte `cbor:"2,keyasint"`
}

// Entry is one link of a wallet's chain. The wallet encrypts and authenticates Header and Body.
type Entry struct {
	// After is its predecessor.
	After Position `cbor:"1,keyasint"`
	// Header is returned with the Head, so that a wallet can judge that without fetching the Body.
	Header []byte `cbor:"2,keyasint"`
	Body   []byte `cbor:"3,keyasint"`
	// Open tells the vault that the wallet has yet to seal its state. A wallet trusts only its own copy of this, in the Header.
	Open bool `cbor:"4,keyasint"`
}

// Position is where the entry stands once it is written.
func (e *Entry) Position() Position {
	return e.After.Next(e.Header, sha256.Sum256(e.Body))
}

// Next is the Position of the entry that follows p, and has that header and a body with that SHA-256.
func (p Position) Next(header []byte, body [32]byte) Position {
	hashed := binary.BigEndian.AppendUint64(nil, p.Number)
	hashed = append(append(append(hashed, p.Hash[:]...), body[:]...), header...)
	return Position{p.Number + 1, sha256.Sum256(hashed)}
}

// Head is where a wallet's chain ends. A Head that answers anything but a Write may not be durable yet.
type Head struct {
	Position `cbor:"1,keyasint"`
	// After, Header and Open are the last entry's.
	After  Position `cbor:"2,keyasint"`
	Header []byte   `cbor:"3,keyasint"`
	Open   bool     `cbor:"4,keyasint"`
	// First is the number of the oldest entry that is kept.
	First uint64 `cbor:"5,keyasint"`
	// RolledBack says that the vault may have lost later entries, so that this one counts as open. The next entry clears it.
	RolledBack bool `cbor:"6,keyasint"`
	// Bytes is what the kept entries count toward the Quota.
	Bytes int64 `cbor:"7,keyasint"`
	Quota int64 `cbor:"8,keyasint"`
	// Moved goes with RolledBack, if the only reason is that the files of an embedded store have been copied.
	Moved bool `cbor:"9,keyasint,omitzero"`
}

// Enrol opens the caller's account, unless it has one, and is answered with its Head.
type Enrol struct {
	Token string `cbor:"1,keyasint"`
}

// GetHead is answered with the Head.
type GetHead struct{}

// Write appends an entry if its After is the head, and is answered with the Head. The entry is durable if that has its
// Position, and otherwise another has taken its place. A Write whose answer was lost is repeated unchanged.
type Write struct {
	Entry `cbor:"1,keyasint"`
	// KeepFrom, if set, has the entries with lower numbers deleted in the same transaction. It is at most this entry's number.
	KeepFrom uint64 `cbor:"2,keyasint,omitzero"`
	// Unaware has a head that is RolledBack turn the entry away, so that no writer clears that without having seen it.
	Unaware bool `cbor:"3,keyasint,omitzero"`
	// Claims marks a new device's first entry, which has no rows. It ends a hold, and a full quota does not keep it out.
	Claims bool `cbor:"4,keyasint,omitzero"`
}

// Read is answered with Entries.
type Read struct {
	From uint64 `cbor:"1,keyasint"`
	// Count, if set, is the most entries that are wanted.
	Count uint32 `cbor:"2,keyasint,omitzero"`
}

// Entries are those from the number asked for, in order, up to about MaxBody bytes. There are none if that entry is not kept.
type Entries struct {
	Entries []Entry `cbor:"1,keyasint"`
}

// AskToSeal is a new device's call, which is answered with the Head. If that is open, the vault passes the message on as a
// notice to the wallet's connections, and raises a wake.
type AskToSeal struct {
	// Hold has writes refused as busy for HoldFor, but for a claim and for the seal of an open head. A claim must name the
	// head, so a device that keeps writing could otherwise keep its successor out.
	Hold bool `cbor:"1,keyasint,omitzero"`
}

// HoldFor lets a new device wait for a seal, read the last entries and claim, over a slow link.
const HoldFor = 10 * time.Second

// GetMark is answered with one machine's Mark.
type GetMark struct {
	Machine uint32 `cbor:"1,keyasint"`
}

// Mark is a freshness mark, which its machine has authenticated. It is empty if there is none.
type Mark struct {
	Data []byte `cbor:"1,keyasint"`
}

// PutMark replaces a machine's mark. It is answered with an empty Mark once that is durable.
type PutMark struct {
	Machine uint32 `cbor:"1,keyasint"`
	Data    []byte `cbor:"2,keyasint"`
}
