package letters

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// These letters let a close be paid for while the control group is silent.
type (
	// ReserveCoins lists the free coins of the anchor reserve.
	ReserveCoins struct {
		Coins []wallet.Coin `cbor:"1,keyasint,omitzero"`
		// Size is that of a new one. Change that fits it is in the reserve again.
		Size ln.Sat `cbor:"2,keyasint,omitzero"`
		// Change has such coins. Only the shard's stored copy has any.
		Change []wallet.Coin `cbor:"3,keyasint,omitzero"`
		// Empty says that the whole wallet could not time out one forward at the market's feerate.
		Empty bool `cbor:"4,keyasint,omitzero"`
	}
	// CoinTaken says that a close has taken one of those at a height, without an answer to its NeedCoins.
	CoinTaken struct {
		Channel ln.ShortID    `cbor:"1,keyasint"`
		Coin    wire.OutPoint `cbor:"2,keyasint"`
		Height  int32         `cbor:"3,keyasint"`
	}
)

func (*ReserveCoins) toShard() {}
func (*CoinTaken) toControl()  {}

// ToEveryOwner implements slot.Broadcast.
func (*ReserveCoins) ToEveryOwner() {}

func init() { codec.Register(codec.Messages{471: &ReserveCoins{}, 472: &CoinTaken{}}) }
