package shipping

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"golang.org/x/crypto/chacha20poly1305"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/keeper/vault"
)

// groups counts those of a phone: the control group and one shard.
const groups = 2

var shard = group.Shard(0)

// flag says what an entry promises about the effects that have left its device.
type flag uint8

const (
	// open: a payment's effects may have left ahead of their records, within the window.
	open flag = iota
	// sealed: the vault has the record behind every effect that has left, but for the free ones.
	sealed
	// left: the wallet has gone on without this vault.
	left
)

// header is the authenticated part of an entry by which a device judges the head. It also holds the progress of the
// pass, so a device stores none of that.
type header struct {
	After vault.Position `cbor:"1,keyasint"`
	Body  [32]byte       `cbor:"2,keyasint"`
	Claim ClaimID        `cbor:"3,keyasint"`
	Flag  flag           `cbor:"4,keyasint"`
	// Positions has each group's last record that the entries hold whole. A claim begins them anew.
	Positions [groups]position `cbor:"5,keyasint"`
	Pass      pass             `cbor:"6,keyasint"`
	Lineage   Lineage          `cbor:"7,keyasint"`
	// Written is in Unix seconds by the device's clock. It is only shown.
	Written int64 `cbor:"8,keyasint"`
	// Ancestors are the Claim's.
	Ancestors []Ancestor `cbor:"9,keyasint,omitempty"`
}

// lastRecord stands for all the Positions, since the records of both groups are numbered and sent in one order.
func (h *header) lastRecord() uint64 {
	return max(h.Positions[group.Control].Seq, h.Positions[shard].Seq)
}

// Lineage is what a device knows about earlier restores, outside its rows. A successor takes it over, so that it
// trusts each channel exactly as far as its predecessor would have after a restart.
type Lineage struct {
	// Imprint is as in recovery.Disk, and Rollbacks as in group.Env.
	Imprint   uint64 `cbor:"1,keyasint"`
	Rollbacks uint32 `cbor:"2,keyasint"`
	// Birth is the height from which a node that was restored from its seed looks for its money.
	Birth int32 `cbor:"3,keyasint"`
}

// piece is part of one item of an entry's body. An item that does not fit goes on in the next entry.
type piece struct {
	Group group.Index `cbor:"1,keyasint"`
	// Offset is where Data lies in its item, and More says that the item goes on.
	Offset int    `cbor:"2,keyasint,omitzero"`
	More   bool   `cbor:"3,keyasint,omitzero"`
	Data   []byte `cbor:"4,keyasint"`
}

// ErrNotAuthentic is for an entry that this seed did not write in that place.
var ErrNotAuthentic = errors.New("the vault has given an entry that this wallet did not write")

var errLaterRelease = errors.New("a later release has written this wallet's state")

// The associated data keep a header from passing for a body.
var asHeader, asBody = []byte("header"), []byte("body")

// crypt encrypts and authenticates entries. Nonces are random, since no counter survives a restore.
type crypt struct{ aead cipher.AEAD }

func newCrypt(ring *keys.Ring) crypt {
	key := ring.Secret("vault entries")
	aead, _ := chacha20poly1305.NewX(key[:]) // Only a key of another size fails.
	return crypt{aead}
}

// encrypt puts the format first, so that a reader knows it before it decodes anything.
func (c crypt) encrypt(value any, role []byte, random io.Reader) []byte {
	nonce := make([]byte, c.aead.NonceSize())
	_, _ = io.ReadFull(random, nonce) // Neither source of ours can fail.
	plain := append(binary.BigEndian.AppendUint32(nil, uint32(format.Active())), codec.Marshal(value)...)
	return c.aead.Seal(nonce, nonce, plain, role)
}

func (c crypt) decrypt(text, role []byte, into any) error {
	n := min(c.aead.NonceSize(), len(text))
	if n < c.aead.NonceSize() {
		return ErrNotAuthentic
	}
	plain, err := c.aead.Open(nil, text[:n], text[n:], role)
	if err != nil {
		return ErrNotAuthentic
	}
	if written := format.Number(binary.BigEndian.Uint32(plain)); written > format.Newest {
		return fmt.Errorf("%w, in format %d; upgrade this program", errLaterRelease, written)
	}
	return codec.Unmarshal(plain[4:], into)
}

// write returns the call that appends an entry, and fills in the header's Body.
func (c crypt) write(h *header, pieces []piece, random io.Reader) *vault.Write {
	body := c.encrypt(&pieces, asBody, random)
	h.Body = sha256.Sum256(body)
	header := c.encrypt(h, asHeader, random)
	for len(header) > vault.MaxHeader && len(h.Ancestors) > 0 { // A long cursor takes the place of the oldest.
		h.Ancestors = h.Ancestors[:len(h.Ancestors)-1]
		header = c.encrypt(h, asHeader, random)
	}
	return &vault.Write{
		Entry:    vault.Entry{After: h.After, Header: header, Body: body, Open: h.Flag == open},
		KeepFrom: h.Pass.keepFrom(h.After.Number + 1),
	}
}

// headerOf authenticates a head that is not that of an empty chain. Its hash then vouches for all earlier entries.
func (c crypt) headerOf(head *vault.Head) (h header, err error) {
	if err := c.decrypt(head.Header, asHeader, &h); err != nil {
		return h, err
	}
	if h.After.Next(head.Header, h.Body) != head.Position {
		return h, ErrNotAuthentic
	}
	return h, nil
}
