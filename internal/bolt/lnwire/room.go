package lnwire

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/sys/poison"
)

// Room holds the commonest of the messages that arrive together, so that they make no garbage. Nobody may keep a
// CommitmentSigned, its FundingTxID, a RevokeAndAck or a Ping past Clear. A signature's HTLCSignatures may be kept,
// and so may any other message. The zero Room is empty, and a nil one is always full.
type Room struct {
	pings, revocations, signatures uint8 // in use

	ping       [1]Ping
	revocation [1]RevokeAndAck
	signature  [4]signature // of a funding and three candidates
}

// signature has the place of its own FundingTxID.
type signature struct {
	CommitmentSigned
	funding chainhash.Hash
}

func take[T any](places []T, used *uint8) *T {
	if int(*used) == len(places) {
		return new(T)
	}
	*used++
	return &places[*used-1]
}

// blank returns an empty message, or nil for a type that we must not ignore and do not know.
func (r *Room) blank(t Type, c *Coder) Message {
	switch {
	case t == TypeUpdateAddShort: // A payment's messages need not wait for the map's memory.
		return new(UpdateAddShort)
	case t == TypeUpdateFulfillHTLC:
		return new(UpdateFulfillHTLC)
	case r == nil:
	case t == TypeCommitmentSigned:
		s := take(r.signature[:], &r.signatures)
		c.funding = &s.funding
		return &s.CommitmentSigned
	case t == TypeRevokeAndAck:
		return take(r.revocation[:], &r.revocations)
	case t == TypePing:
		return take(r.ping[:], &r.pings)
	}
	if kind, known := kinds[t]; known {
		return kind.make()
	}
	if t%2 == 1 {
		return &Unknown{Kind: t}
	}
	return nil
}

// Clear empties the Room.
func (r *Room) Clear() {
	clear(r.ping[:r.pings])
	clear(r.revocation[:r.revocations])
	clear(r.signature[:r.signatures])
	if poison.Enabled { // Decoding overwrites each of these fields.
		for i := range r.signature {
			s := &r.signature[i]
			spoil(s.ID[:], s.Signature[:], s.funding[:])
		}
		m := &r.revocation[0]
		spoil(m.ID[:], m.Secret[:], m.NextPoint[:])
	}
	r.pings, r.revocations, r.signatures = 0, 0, 0
}

func spoil(fields ...[]byte) {
	for _, field := range fields {
		poison.Bytes(field)
	}
}
