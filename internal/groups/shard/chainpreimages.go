package shard

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/hashes"
	"harborlane.example/spliced/internal/htlcswitch"
	"harborlane.example/spliced/internal/ln"
)

// A doubted part comes to light only when its payer is back, which may be long after its payee has claimed it.
// So a shard that may get one keeps the preimages that blocks show, for as long as an HTLC can last. It leaves out
// the closes of its own channels, which know whose HTLC each claim is, or report it as a payout.

func shownKey(height int32) []byte {
	return binary.BigEndian.AppendUint32([]byte(keyspace.ShownPreimages), uint32(max(height, 0)))
}

// keepShown takes a block, and reports whether it has stored anything.
func (s *doubtedParts) keepShown(b *chain.Block) (changed bool) {
	if len(s.parts) == 0 && (s.Sell == nil && s.trust.Alone || !s.trust.MayHaveLostRecords()) {
		return false
	}
	expired := group.DeleteBelow(s.env, []byte(keyspace.ShownPreimages), shownKey(b.Height-htlcswitch.MaxExpiry))
	watched := sync.OnceValue(func() map[wire.OutPoint]bool {
		outputs := map[wire.OutPoint]bool{}
		for _, e := range s.table.Active() {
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
				s.env.Put(append(shownKey(b.Height), hash[:]...), preimage[:])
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

func (s *doubtedParts) shownPreimages() map[ln.Hash]ln.Preimage {
	shown := map[ln.Hash]ln.Preimage{}
	if len(s.parts) == 0 {
		return shown
	}
	s.env.Scan([]byte(keyspace.ShownPreimages), nil, func(key, value []byte) bool {
		shown[ln.Hash(key[len(key)-len(ln.Hash{}):])] = ln.Preimage(value)
		return true
	})
	return shown
}
