package ln

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/crypto/curve"
)

// NodeID is a node's public key.
type NodeID = curve.Point

// Hash is a payment hash.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Preimage is the proof of a payment.
type Preimage [32]byte

// Hash returns the payment hash that p unlocks.
func (p Preimage) Hash() Hash { return sha256.Sum256(p[:]) }

// ChannelID names a channel on the wire. Splices do not change it.
type ChannelID [32]byte

// NewChannelID derives a channel's id from its first funding output.
func NewChannelID(funding wire.OutPoint) ChannelID {
	id := ChannelID(funding.Hash)
	id[30] ^= byte(funding.Index >> 8)
	id[31] ^= byte(funding.Index)
	return id
}

func (c ChannelID) String() string { return hex.EncodeToString(c[:]) }

// ShortID names a channel in onions and invoices: a position in the chain, or an alias.
type ShortID uint64

// The ids that a node makes up have block heights that the chain will not reach for centuries, within the range that
// lnd takes for aliases. The height of each is one of these plus its slot, so that forwarding needs no search.
const (
	aliasHeight = 16_100_000
	orderHeight = 16_170_000
)

// Up to format 6, an id had the number of its shard in place of a slot.
const (
	shardAliasHeight = 16_000_000
	shardOrderHeight = shardAliasHeight + MaxShards
)

// MaxShards is the most shards that a node can be founded with.
const MaxShards = 4096

// NewShortID packs a position in the chain.
func NewShortID(height, tx uint32, output uint16) ShortID {
	return ShortID(height)<<40 | ShortID(tx&0xffffff)<<16 | ShortID(output)
}

// Height is that of the block that a position names.
func (s ShortID) Height() int32 { return int32(s >> 40) }

// TxIndex is the place of a position's transaction in its block.
func (s ShortID) TxIndex() int { return int(s >> 16 & 0xffffff) }

// OutputIndex is the place of a position's output in its transaction.
func (s ShortID) OutputIndex() uint32 { return uint32(s & 0xffff) }

func madeUp(height int, random uint64) ShortID {
	return ShortID(height)<<40 | ShortID(random&(1<<40-1))
}

// above returns how far an id's height is above a base, and whether that is less than a limit.
func (s ShortID) above(base, limit int) (n int, ok bool) {
	n = int(s.Height()) - base
	return n, n >= 0 && n < limit
}

// SlotAlias makes the alias of a channel in a slot.
func SlotAlias(slot uint16, random uint64) ShortID { return madeUp(aliasHeight+int(slot), random) }

// SlotOrderID makes the id by which a payment names a channel that is yet to be opened. It is no alias.
func SlotOrderID(slot uint16, random uint64) ShortID { return madeUp(orderHeight+int(slot), random) }

// ShardAlias makes an alias as format 6 did, which names only its founding shard.
func ShardAlias(shard int, random uint64) ShortID { return madeUp(shardAliasHeight+shard, random) }

// ShardOrderID is the same for an order's id.
func ShardOrderID(shard int, random uint64) ShortID { return madeUp(shardOrderHeight+shard, random) }

// Slot returns the slot that an alias or an order's id names. It returns false for those of format 6.
func (s ShortID) Slot() (uint16, bool) {
	slot, ok := s.above(aliasHeight, 1<<16)
	if !ok {
		slot, ok = s.above(orderHeight, 1<<16)
	}
	return uint16(slot), ok
}

// FoundingShard returns the shard that an alias or an order's id of format 6 names.
func (s ShortID) FoundingShard() (shard int, ok bool) {
	shard, ok = s.above(shardAliasHeight, 2*MaxShards)
	return shard % MaxShards, ok
}

// IsAlias reports whether it has the form of a spliced node's alias.
func (s ShortID) IsAlias() bool {
	_, bySlot := s.above(aliasHeight, 1<<16)
	_, byShard := s.above(shardAliasHeight, MaxShards)
	return bySlot || byShard
}

// IsOrder reports whether it has the form of an order's id.
func (s ShortID) IsOrder() bool {
	_, bySlot := s.above(orderHeight, 1<<16)
	_, byShard := s.above(shardOrderHeight, MaxShards)
	return bySlot || byShard
}

// ParseShortID reads what String writes, in either case and with spaces around it.
func ParseShortID(value string) (ShortID, bool) {
	parts := strings.SplitN(strings.ToLower(strings.TrimSpace(value)), "x", 3)
	if len(parts) != 3 {
		return 0, false
	}
	var id uint64
	for i, bits := range []int{24, 24, 16} {
		part, err := strconv.ParseUint(parts[i], 10, bits)
		if err != nil {
			return 0, false
		}
		id = id<<bits | part
	}
	return ShortID(id), id != 0
}

func (s ShortID) String() string {
	return fmt.Sprintf("%dx%dx%d", s.Height(), s.TxIndex(), s.OutputIndex())
}

// Policy is what a node charges to forward over a channel.
type Policy struct {
	BaseFee     Msat   `cbor:"1,keyasint"`
	FeePPM      uint32 `cbor:"2,keyasint"`
	ExpiryDelta uint16 `cbor:"3,keyasint"`
}

// Fee is the charge for forwarding amount.
func (p Policy) Fee(amount Msat) Msat {
	// Two terms, because amount times the rate can overflow.
	ppm := Msat(p.FeePPM)
	return p.BaseFee + amount/1e6*ppm + amount%1e6*ppm/1e6
}

// Hop is one step of a route hint: Node forwards over Channel.
type Hop struct {
	Node    NodeID  `cbor:"1,keyasint"`
	Channel ShortID `cbor:"2,keyasint"`
	Policy  Policy  `cbor:"3,keyasint"`
}

// SourceTag is a hub's sealed note of the incoming HTLC behind one that it offers. Zero is none.
type SourceTag [16]byte
