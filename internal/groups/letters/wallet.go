package letters

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/wallet"
)

// Letters from the control group to a shard.
type (
	// Propose has the shard propose a channel. Opening answers it.
	Propose struct {
		Ticket  Ticket
		Channel op.NewChannel
	}
	// Fund gives a proposal its funding output. Opening answers it.
	Fund struct {
		Channel ln.ShortID
		At      wire.OutPoint
	}
	// Abandon ends a channel whose funding transaction will never be signed, or never mined.
	Abandon struct {
		Ticket Ticket
		Peer   ln.NodeID
		Reason string
	}
	// Granted answers NeedCoins.
	Granted struct {
		Channel ln.ShortID
		Grant   Grant
	}
	// CoinSpent says that a block has spent a coin that was granted for a channel's claims.
	CoinSpent struct {
		Channel ln.ShortID
		Coin    wire.OutPoint
		Height  int32
	}
)

// Letters from a shard to the control group.
type (
	// Opening reports that a proposal was accepted with an Output, has failed, or else is signed.
	Opening struct {
		Ticket  Ticket
		Channel ln.ShortID
		Output  *wire.TxOut
		Failure *op.Error
	}
	// NeedCoins asks the wallet to hold coins for a channel.
	NeedCoins struct {
		Channel ln.ShortID
		Need    CoinRequest
	}
	// ReleaseCoins ends a channel's reservations for its splice, or for its claims.
	ReleaseCoins struct {
		Channel ln.ShortID
		Claims  bool
		// Height is the last block that the shard had read.
		Height int32
		// Signed has those of the coins that a claim which was given up could still spend.
		Signed []wallet.Coin `cbor:",omitempty"`
		// Only, unless it is empty, has the coins of claims that go back. The others stay reserved.
		Only []wallet.Returned `cbor:",omitempty"`
	}
	// Lapse goes to the shard of a splice-in that the wallet admitted, once that can no longer take it, and is sent
	// back. Mail keeps its order, so the request's Earmark arrives first if there is one.
	Lapse struct {
		Owner string
		Until time.Time
	}
	// Earmark has the wallet keep an amount for a channel's queued splice-in, or with zero stop.
	Earmark struct {
		Channel ln.ShortID
		Amount  ln.Sat
	}
	// Publish has the wallet broadcast a transaction until it or a conflict confirms.
	// It supersedes any other that spends Funding.
	Publish struct {
		Tx      *wire.MsgTx
		Funding wire.OutPoint
		// Shared is set for a splice, and Close for a cooperative close.
		Shared *wallet.Shared `cbor:",omitempty"`
		Close  *wallet.Close  `cbor:",omitempty"`
	}
	// Forget names transactions that can never confirm. By, if set, has beaten them.
	Forget struct {
		TxIDs []chainhash.Hash
		By    chainhash.Hash `cbor:",omitzero"`
	}
	// FindClose asks for the wallet's unmined transaction on a funding. CloseFound answers, if there is one.
	FindClose struct {
		Channel ln.ShortID
		Funding wire.OutPoint
	}
	// CloseFound names it.
	CloseFound struct {
		Channel ln.ShortID
		TxID    chainhash.Hash
	}
)

// Ticket names one channel of a funding transaction that the control group is building.
type Ticket struct {
	Open  uint64
	Index int
}

// CoinRequest asks the wallet for a script and, if the amount is positive, coins.
type CoinRequest struct {
	Ticket uint64
	Need   wallet.Need
	// Script is false if the channel has one already.
	Script bool
	// Claims says that the coins pay the fees of a close. They are held apart from a splice's.
	Claims bool
	// Back, if set, asks for no coins but for leave to pay what that unconfirmed splice lacks. Only a yes is answered.
	Back chainhash.Hash `cbor:",omitzero"`
}

// Grant is the wallet's answer to a CoinRequest.
type Grant struct {
	Ticket  uint64
	Coins   []wallet.Coin
	Parents [][]byte
	Script  []byte
	Refusal string
	// Passing says that the wallet will have the coins once some that it has are deep enough, or free.
	Passing bool `cbor:",omitzero"`
	Claims  bool
	Back    chainhash.Hash `cbor:",omitzero"`
}

func init() {
	codec.Register(420, &Propose{}, &Fund{}, &Abandon{}, &Granted{}, &Opening{}, &NeedCoins{}, &ReleaseCoins{}, &Publish{}, &Forget{}, &Earmark{}, &CoinSpent{}, &FindClose{}, &CloseFound{}, &Lapse{})
}
