package ln

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/curve"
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

// aliasHeight puts aliases at block heights that the chain will not reach for centuries.
const aliasHeight = 16_000_000

// MaxShards is the most shards that aliases can tell apart.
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

// NewAlias makes an alias that names its shard, so that forwarding needs no look-up.
func NewAlias(shard int, random uint64) ShortID {
	return ShortID(aliasHeight+shard)<<40 | ShortID(random&(1<<40-1))
}

// Shard returns the shard that an alias of ours names.
func (s ShortID) Shard() (shard int, ok bool) {
	shard = int(s>>40) - aliasHeight
	return shard, shard >= 0 && shard < MaxShards
}

// NewOrderID makes the id by which a payment names a channel that is yet to be opened. It is no alias, and names its shard too.
func NewOrderID(shard int, random uint64) ShortID { return NewAlias(MaxShards+shard, random) }

// OrderShard returns the shard that the id of an order names.
func (s ShortID) OrderShard() (shard int, ok bool) { return (s - MaxShards<<40).Shard() }

// IsOrder reports whether it has the form of an order's id.
func (s ShortID) IsOrder() bool {
	_, ok := s.OrderShard()
	return ok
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

// ShardOf spreads node ids, payment hashes and idempotency keys over a node's shards.
func ShardOf(key []byte, shards int) int {
	if shards == 1 {
		return 0
	}
	sum := sha256.Sum256(key)
	return int(binary.BigEndian.Uint32(sum[:]) % uint32(shards))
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
