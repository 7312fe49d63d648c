package channels

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// A doubted part comes to light only when its payer is back, which may be long after its payee has claimed it.
// So a shard that may get one keeps the preimages that blocks show, for as long as an HTLC can last. It leaves out
// the closes of its own channels, which know whose HTLC each claim is, or report it as a payout.

func shownKey(height int32) []byte {
	return binary.BigEndian.AppendUint32([]byte(keyspace.ShownPreimages), uint32(max(height, 0)))
}

// ownClaim tells every shard that we claim an HTLC with that hash ourselves, so that a block which shows it proves no payout.
type ownClaim struct {
	Slots slot.Set `cbor:"1,keyasint"`
	Hash  ln.Hash  `cbor:"2,keyasint"`
}

func (l *ownClaim) Addressees(*slot.Directory) slot.Set { return l.Slots }

func (l *ownClaim) For(slots slot.Set, _ *slot.Directory) slot.Divisible {
	return &ownClaim{l.Slots.Intersect(slots), l.Hash}
}

func init() { codec.Register(codec.Messages{823: &ownClaim{}}) }

// ownMark comes before such a hash in its key, and is its whole value.
const ownMark = "!"

func (s *DoubtedParts) shareOwnClaim(hash ln.Hash) {
	for _, shard := range s.Slots.Owners() {
		s.Post(shard, &ownClaim{s.Slots.Slots(shard), hash})
	}
}

func (s *DoubtedParts) hearOwnClaim(l *ownClaim) {
	s.Env.Put(slices.Concat(shownKey(max(s.Shared.Height, s.Shared.Tip)), []byte(ownMark), l.Hash[:]), []byte(ownMark))
}

// keepShown takes a block, and reports whether it has stored anything.
func (s *DoubtedParts) keepShown(b *chain.Block) (changed bool) {
	if len(s.parts) == 0 && (!s.Sells && s.Gate.Alone || !s.Gate.MayHaveLostRecords()) {
		return false
	}
	expired := group.DeleteBelow(s.Env, []byte(keyspace.ShownPreimages), shownKey(b.Height-switchkit.MaxExpiry))
	watched := sync.OnceValue(func() map[wire.OutPoint]bool {
		outputs := map[wire.OutPoint]bool{}
		for _, e := range s.Active() {
			for _, at := range channel.ClosingOutputs(e.Channel) {
				outputs[at] = true
			}
		}
		return outputs
	})
	for _, tx := range b.Txs {
		for _, in := range tx.TxIn {
			if preimage, ok := claimsWith(in.Witness); ok && !watched()[in.PreviousOutPoint] {
				hash := preimage.Hash()
				s.Env.Put(append(shownKey(b.Height), hash[:]...), preimage[:])
				changed = true
			}
		}
	}
	return changed || expired > 0
}

// claimsWith reads the witness of either kind of claim of an HTLC, which ends with the preimage and the script.
func claimsWith(witness [][]byte) (preimage ln.Preimage, ok bool) {
	n := len(witness)
	if n < 2 || len(witness[n-2]) != len(preimage) {
		return preimage, false
	}
	preimage = ln.Preimage(witness[n-2])
	short := hashes.RIPEMD160(preimage.Hash())
	return preimage, bytes.Contains(witness[n-1], short[:])
}

func (s *DoubtedParts) shownPreimages() map[ln.Hash]ln.Preimage {
	shown := map[ln.Hash]ln.Preimage{}
	if len(s.parts) == 0 {
		return shown
	}
	var own []ln.Hash
	s.Env.Scan([]byte(keyspace.ShownPreimages), nil, func(key, value []byte) bool {
		if hash := ln.Hash(key[len(key)-len(ln.Hash{}):]); string(value) == ownMark {
			own = append(own, hash)
		} else {
			shown[hash] = ln.Preimage(value)
		}
		return true
	})
	for _, hash := range own {
		delete(shown, hash)
	}
	return shown
}
