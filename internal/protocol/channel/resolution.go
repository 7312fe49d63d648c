package channel

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// resolution is the stored state that only a channel on chain has.
type resolution struct {
	// Forfeited adds up what the peer has been paid outside our commitments: forwards that we failed, and doubted offers.
	Forfeited ln.Msat `cbor:"14,keyasint,omitzero"`
	// WrittenOff has the incoming HTLCs that are a loss in the books even if they count as paid.
	WrittenOff []uint64 `cbor:"15,keyasint,omitempty"`
	// Shortfalls are in the order of their blocks.
	Shortfalls []shortfall `cbor:"16,keyasint,omitempty"`
	// Expected is our share, less all splices and a penalty's offers, from when a close was mined that may pay more. It stays as it was, and so do the rows that rest on it.
	Expected *ln.Msat `cbor:"17,keyasint,omitempty"`
	// Progress is the Monitor's last word.
	Progress onchain.Status `cbor:"18,keyasint"`
	// SettledAt is zero unless that is Settled.
	SettledAt time.Time `cbor:"19,keyasint"`
	// Closures outlasts Settled, so that money which is claimed after all changes no row of the past.
	Closures []op.Closure `cbor:"20,keyasint,omitempty"`
	// Rescan is the block after which a channel from Recover began to follow the shard's. Others have none.
	Rescan *chain.Cursor `cbor:"21,keyasint"`
}

// unresolved stands for that of any other channel. It is never written.
var unresolved resolution

// resolved is what the chain has made of the channel so far. It is for reading only.
func (c *Channel) resolved() *resolution { return cmp.Or(c.Resolution, &unresolved) }

// spent reports whether a block has closed the channel.
func (c *Channel) spent() bool { return c.Progress().Kind != onchain.Unspent }

// taken adds up the shortfalls.
func (r *resolution) taken() (sum ln.Msat) {
	for _, s := range r.Shortfalls {
		sum += s.Amount
	}
	return sum
}

// unrecorded reports whether the channel closed in a state that this disk has lost.
func (r *resolution) unrecorded() bool {
	return r.Progress.Kind == onchain.Unknown || r.Progress.Kind == onchain.Lost ||
		slices.ContainsFunc(r.Shortfalls, func(s shortfall) bool { return s.Unrecorded })
}

// Progress is the last word of the channel's onchain.Monitor, or the zero Status. The caller must not change it.
func (c *Channel) Progress() *onchain.Status { return &c.resolved().Progress }
