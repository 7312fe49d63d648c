package op

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
)

// NewAddress asks the control group for an Address.
type NewAddress struct{}

// Address is an unused P2WPKH script of the wallet.
type Address struct{ Script []byte }

// GetWallet asks the control group for the Wallet.
type GetWallet struct{}

// Wallet is the node's money on chain. The three amounts do not overlap.
type Wallet struct {
	// Height is the last block that the wallet has seen.
	Height int32
	// Spendable coins are deep enough to use, Pending ones are not yet, and Reserved ones are
	// promised to a transaction.
	Spendable, Pending, Reserved ln.Sat
	// AnchorReserve is in none of those. Only the fees of a force-close may use it.
	AnchorReserve ln.Sat
	Coins         []Coin
	// Stale says why it may not be current.
	Stale string `cbor:",omitzero"`
	// FreeCoins counts those in Spendable that could pay the fee of a small settlement.
	FreeCoins int `cbor:",omitzero"`
	// Doubts are in addition to the shards'.
	Doubts Doubts `cbor:",omitzero"`
}

// Coin is one unspent output of the wallet.
type Coin struct {
	OutPoint      wire.OutPoint
	Amount        ln.Sat
	Confirmations int
	// ReservedBy says what holds the coin, or is empty.
	ReservedBy string
}

// Withdraw pays from the wallet, and answers Withdrawn once the transaction is stored.
type Withdraw struct {
	Key    string
	Script []byte
	Amount ln.Sat
	// FeeRate is the market's if zero.
	FeeRate ln.FeeRate
	// All sends every free coin, less the fee, in place of an Amount.
	All bool `cbor:",omitzero"`
}

// Withdrawn answers Withdraw.
type Withdrawn struct {
	TxID   chainhash.Hash
	Fee    ln.Sat
	Amount ln.Sat `cbor:",omitzero"`
}

// GetRelay asks what the chain server has said of one of the wallet's own transactions.
type GetRelay struct{ TxID chainhash.Hash }

// Relay answers GetRelay. It is empty for a transaction that the server or a block has taken, or that the wallet no longer sends.
type Relay struct {
	Unanswered bool
	Refusal    string
}

// BumpTx brings an unconfirmed withdrawal or funding transaction up to a fee rate. Repeating it does nothing more.
type BumpTx struct {
	TxID chainhash.Hash
	// FeeRate is the market's if zero.
	FeeRate ln.FeeRate
}

// Bumped names the transaction that pays for a bump, and its whole fee.
type Bumped struct {
	TxID chainhash.Hash
	Fee  ln.Sat
}

// ListWalletTxs asks the control group for Rows of WalletTx: the WalletTable's, and then the unconfirmed ones.
type ListWalletTxs struct {
	After []byte
	Limit int
}

// ListWithdrawals asks for Rows of Withdrawal, in order of key.
type ListWithdrawals struct {
	After []byte
	Limit int
}

// Withdrawal is the stored answer to a Withdraw, which makes repeating it safe. Its Amount is zero for All.
type Withdrawal struct {
	Script []byte
	Amount ln.Sat
	Answer Withdrawn
	// Lost says that the transaction can never be mined.
	Lost bool `cbor:",omitzero"`
}

// Deposit is the event that a coin on an address from NewAddress has three confirmations.
type Deposit struct {
	OutPoint wire.OutPoint
	Script   []byte
	Amount   ln.Sat
	Height   int32
}

func init() {
	codec.Register(200, &NewAddress{}, &Address{}, &GetWallet{}, &Wallet{}, &Withdraw{}, &Withdrawn{}, &BumpTx{}, &Bumped{},
		&ListWalletTxs{}, &Deposit{}, &GetRelay{}, &Relay{})
}
