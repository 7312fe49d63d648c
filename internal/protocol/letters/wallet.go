package letters

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Letters from the control group to a shard.
type (
	// Propose has the shard propose a channel. Opening answers it.
	Propose struct {
		Ticket  Ticket        `cbor:"1,keyasint"`
		Channel op.NewChannel `cbor:"2,keyasint"`
	}
	// Fund gives a proposal its funding output. Opening answers it.
	Fund struct {
		Channel ln.ShortID    `cbor:"1,keyasint"`
		At      wire.OutPoint `cbor:"2,keyasint"`
	}
	// Abandon ends a channel whose funding transaction will never be signed, or never mined.
	Abandon struct {
		Ticket Ticket    `cbor:"1,keyasint"`
		Peer   ln.NodeID `cbor:"2,keyasint"`
		Reason string    `cbor:"3,keyasint"`
	}
	// Granted answers NeedCoins.
	Granted struct {
		Channel ln.ShortID `cbor:"1,keyasint"`
		Grant   Grant      `cbor:"2,keyasint"`
	}
	// RecallCoins asks for the coins that a close has reported as Stalled. ReleaseCoins answers it, unless the close is mined.
	RecallCoins struct {
		Channel ln.ShortID `cbor:"1,keyasint"`
	}
	// CoinSpent says that a block has spent a coin that was granted for a channel's claims.
	CoinSpent struct {
		Channel ln.ShortID    `cbor:"1,keyasint"`
		Coin    wire.OutPoint `cbor:"2,keyasint"`
		Height  int32         `cbor:"3,keyasint"`
	}
)

// Letters from a shard to the control group.
type (
	// Opening reports that a proposal was accepted with an Output, has failed, or else is signed.
	Opening struct {
		Ticket  Ticket      `cbor:"1,keyasint"`
		Channel ln.ShortID  `cbor:"2,keyasint"`
		Output  *wire.TxOut `cbor:"3,keyasint"`
		Failure *op.Error   `cbor:"4,keyasint"`
	}
	// NeedCoins asks the wallet to hold coins for a channel.
	NeedCoins struct {
		Channel ln.ShortID  `cbor:"1,keyasint"`
		Need    CoinRequest `cbor:"2,keyasint"`
	}
	// Stalled reports that blocks pass over the CPFP child of a channel's close.
	Stalled struct {
		Channel ln.ShortID   `cbor:"1,keyasint"`
		Stall   wallet.Stall `cbor:"2,keyasint"`
	}
	// ReleaseCoins ends a channel's reservations for its splice, or for its claims.
	ReleaseCoins struct {
		Channel ln.ShortID `cbor:"1,keyasint"`
		Claims  bool       `cbor:"2,keyasint"`
		// Height is the last block that the shard had read.
		Height int32 `cbor:"3,keyasint"`
		// Signed has those of the coins that a claim which was given up could still spend.
		Signed []wallet.Coin `cbor:"4,keyasint,omitempty"`
		// Only, unless it is empty, has the coins of claims that go back. The others stay reserved.
		Only []wallet.Returned `cbor:"5,keyasint,omitempty"`
		// FeeLimit, if set, is the most that the return of Signed may pay.
		FeeLimit ln.Sat `cbor:"6,keyasint,omitzero"`
		// Heir, if set, is the close that now has the coins of Only.
		Heir ln.ShortID `cbor:"7,keyasint,omitzero"`
	}
	// Lapse goes to the shard of a splice-in that the wallet admitted, once that can no longer take it, and is sent
	// back. Mail keeps its order, so the request's Earmark arrives first if there is one.
	Lapse struct {
		Owner   string     `cbor:"1,keyasint"`
		Until   time.Time  `cbor:"2,keyasint"`
		Channel ln.ShortID `cbor:"3,keyasint,omitzero"`
	}
	// SpliceOut has the wallet count a splice-out to it as pending, or stop.
	SpliceOut wallet.SpliceOut
	// Earmark has the wallet keep an amount for a channel's queued splice-in, or with zero stop.
	Earmark struct {
		Channel ln.ShortID `cbor:"1,keyasint"`
		Amount  ln.Sat     `cbor:"2,keyasint"`
		// Declined says that the request was a swap-in, and has been cancelled.
		Declined bool `cbor:"3,keyasint,omitzero"`
	}
	// Publish has the wallet broadcast a transaction until it or a conflict confirms.
	// It supersedes any other that spends Funding.
	Publish struct {
		Tx      *wire.MsgTx   `cbor:"1,keyasint"`
		Funding wire.OutPoint `cbor:"2,keyasint"`
		// Shared is set for a splice, and Close for a cooperative close.
		Shared *wallet.Shared `cbor:"3,keyasint,omitempty"`
		Close  *wallet.Close  `cbor:"4,keyasint,omitempty"`
	}
	// Forget names transactions that can never confirm. By, if set, has beaten them.
	Forget struct {
		TxIDs []chainhash.Hash `cbor:"1,keyasint"`
		By    chainhash.Hash   `cbor:"2,keyasint,omitzero"`
	}
	// FindClose asks for the wallet's unmined transaction on a funding. CloseFound answers, if there is one.
	FindClose struct {
		Channel ln.ShortID    `cbor:"1,keyasint"`
		Funding wire.OutPoint `cbor:"2,keyasint"`
	}
	// CloseFound names it.
	CloseFound struct {
		Channel ln.ShortID     `cbor:"1,keyasint"`
		TxID    chainhash.Hash `cbor:"2,keyasint"`
	}
)

// Ticket names one channel of a funding transaction that the control group is building.
type Ticket struct {
	Open  uint64 `cbor:"1,keyasint"`
	Index int    `cbor:"2,keyasint"`
}

// CoinRequest asks the wallet for a script and, if the amount is positive, coins.
type CoinRequest struct {
	Ticket uint64      `cbor:"1,keyasint"`
	Need   wallet.Need `cbor:"2,keyasint"`
	// Script is false if the channel has one already.
	Script bool `cbor:"3,keyasint"`
	// Claims says that the coins pay the fees of a close. They are held apart from a splice's.
	Claims bool `cbor:"4,keyasint"`
	// Back, if set, asks for no coins but for leave to pay what that unconfirmed splice lacks. Only a yes is answered.
	Back chainhash.Hash `cbor:"5,keyasint,omitzero"`
}

// Grant is the wallet's answer to a CoinRequest.
type Grant struct {
	Ticket  uint64        `cbor:"1,keyasint"`
	Coins   []wallet.Coin `cbor:"2,keyasint"`
	Parents [][]byte      `cbor:"3,keyasint"`
	Script  []byte        `cbor:"4,keyasint"`
	// Refusal may be empty with no Coins, if a gift for Claims is confirming.
	Refusal string `cbor:"5,keyasint"`
	// Passing says that the wallet will have the coins once some that it has are deep enough, or free. For Claims it says that it has blocks to read.
	Passing bool           `cbor:"6,keyasint,omitzero"`
	Claims  bool           `cbor:"7,keyasint"`
	Back    chainhash.Hash `cbor:"8,keyasint,omitzero"`
	// Contested is as in wallet.Loan.
	Contested []wallet.Returned `cbor:"9,keyasint,omitzero"`
}

func init() {
	codec.Register(codec.Messages{
		420: &Propose{},
		421: &Fund{},
		422: &Abandon{},
		423: &Granted{},
		424: &Opening{},
		425: &NeedCoins{},
		426: &ReleaseCoins{},
		427: &Publish{},
		428: &Forget{},
		429: &Earmark{},
		430: &CoinSpent{},
		431: &FindClose{},
		432: &CloseFound{},
		433: &Lapse{},
		434: &Stalled{},
		435: &RecallCoins{},

		2350: &SpliceOut{},
	})
}
