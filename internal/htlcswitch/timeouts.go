package htlcswitch

import (
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/onchain"
)

// staleTimeout goes to every shard, since any may have the other HTLC of its forward. Each stores it.
type staleTimeout struct {
	onchain.Timeout `cbor:"1,keyasint"`
	Height          int32 `cbor:"2,keyasint"`
}

func (*staleTimeout) betweenSwitches() {}

func (t *staleTimeout) key() []byte {
	return binary.BigEndian.AppendUint32(append([]byte(keyspace.StaleTimeouts), t.Output.Hash[:]...), t.Output.Index)
}

// ShareTimeout takes an HTLC that has timed out in the close of a stale channel, once.
func (sw *Switch) ShareTimeout(t onchain.Timeout) {
	sw.tellAll(&staleTimeout{Timeout: t, Height: sw.channels.Height()})
}

// Timeouts lists those, from all shards. While the Switch lives, the list only grows.
func (sw *Switch) Timeouts() []onchain.Timeout { return sw.timeouts }

func (sw *Switch) keepTimeout(t *staleTimeout) {
	if slices.Contains(sw.timeouts, t.Timeout) {
		return
	}
	sw.timeouts = append(sw.timeouts, t.Timeout)
	sw.env.Put(t.key(), codec.Marshal(t))
}

// timeoutMemory is about a year of blocks. A payee may stay away that long, and close only then.
const timeoutMemory = 52_560

func (sw *Switch) loadTimeouts() {
	for _, t := range group.All[staleTimeout](sw.env, []byte(keyspace.StaleTimeouts)) {
		if t.Height+timeoutMemory > sw.channels.Height() {
			sw.timeouts = append(sw.timeouts, t.Timeout)
		} else {
			sw.env.Delete(t.key())
		}
	}
}
