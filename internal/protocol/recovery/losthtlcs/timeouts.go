package losthtlcs

import (
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// staleTimeout goes to every shard, since any may have the other HTLC of its forward. Each stores it.
type staleTimeout struct {
	onchain.Timeout `cbor:"1,keyasint"`
	Height          int32 `cbor:"2,keyasint"`
}

func (*staleTimeout) toRecovery() {}

func (t *staleTimeout) key() []byte {
	return binary.BigEndian.AppendUint32(append([]byte(keyspace.StaleTimeouts), t.Output.Hash[:]...), t.Output.Index)
}

// ShareTimeout takes an HTLC that has timed out in the close of a stale channel, once.
func (rec *Recovery) ShareTimeout(t onchain.Timeout) {
	rec.shard.TellAll(&staleTimeout{Timeout: t, Height: rec.shard.Height()})
}

// Timeouts lists those, from all shards. While the shard runs, the list only grows.
func (rec *Recovery) Timeouts() []onchain.Timeout { return rec.timeouts }

func (rec *Recovery) keepTimeout(t *staleTimeout) {
	if slices.Contains(rec.timeouts, t.Timeout) {
		return
	}
	rec.timeouts = append(rec.timeouts, t.Timeout)
	rec.env.Put(t.key(), codec.Marshal(t))
}

// timeoutMemory is about a year of blocks. A payee may stay away that long, and close only then.
const timeoutMemory = 52_560

func (rec *Recovery) loadTimeouts() {
	for _, t := range group.All[staleTimeout](rec.env, []byte(keyspace.StaleTimeouts)) {
		if t.Height+timeoutMemory > rec.shard.Height() {
			rec.timeouts = append(rec.timeouts, t.Timeout)
		} else {
			rec.env.Delete(t.key())
		}
	}
}
