package op

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// NewAddress asks the control group for an Address.
type NewAddress struct {
	// SwapIn has what is paid to it spliced into a channel.
	SwapIn bool `cbor:"1,keyasint,omitzero"`
	// Current gives the last address of that kind again, unless a block has paid it or a later one.
	Current bool `cbor:"30,keyasint,omitzero"`
}

// Address is an unused P2WPKH script of the wallet.
type Address struct {
	Script []byte `cbor:"1,keyasint"`
}

// GetWallet asks the control group for the Wallet.
type GetWallet struct {
	WithAddresses bool `cbor:"1,keyasint,omitzero"`
	WithKept      bool `cbor:"17,keyasint,omitzero"`
}

// Wallet is the node's money on chain. The three amounts do not overlap.
type Wallet struct {
	// Height is the last block that the wallet has seen.
	Height int32 `cbor:"1,keyasint"`
	// Spendable coins are deep enough to use, Pending ones are not yet, and Reserved ones are
	// promised to a transaction.
	Spendable ln.Sat `cbor:"2,keyasint"`
	Pending   ln.Sat `cbor:"3,keyasint"`
	Reserved  ln.Sat `cbor:"4,keyasint"`
	// AnchorReserve is in none of those. Only the fees of a force-close may use it.
	AnchorReserve ln.Sat `cbor:"5,keyasint"`
	Coins         []Coin `cbor:"6,keyasint"`
	// Stale says why it may not be current.
	Stale string `cbor:"7,keyasint,omitzero"`
	// FreeCoins counts those in Spendable that could pay the fee of a small settlement.
	FreeCoins int `cbor:"8,keyasint,omitzero"`
	// Doubts are in addition to the shards'.
	Doubts Doubts `cbor:"9,keyasint,omitzero"`
	// Addresses, if they were asked for, are the scripts that NewAddress has given out most lately.
	Addresses [][]byte `cbor:"15,keyasint,omitzero"`
	// Sent comes with those. It has the wallet's own unconfirmed transactions, whose outputs are no deposits.
	Sent []chainhash.Hash `cbor:"24,keyasint,omitzero"`
	// SwapInWaiting is the part of Spendable that was paid to swap-in addresses, and SwapInReason why it has not joined a channel.
	SwapInWaiting ln.Sat `cbor:"35,keyasint,omitzero"`
	SwapInReason  string `cbor:"36,keyasint,omitzero"`
	Cut           Cut    `cbor:"45,keyasint,omitzero"`
	// Kept, if it was asked for, is the part of Spendable that a withdrawal must leave for queued splices, debts and closes.
	Kept ln.Sat `cbor:"57,keyasint,omitzero"`
}

// Coin is one unspent output of the wallet.
type Coin struct {
	OutPoint      wire.OutPoint `cbor:"1,keyasint"`
	Amount        ln.Sat        `cbor:"2,keyasint"`
	Confirmations int           `cbor:"3,keyasint"`
	// ReservedBy says what holds the coin, or is empty.
	ReservedBy string `cbor:"4,keyasint"`
}

// Withdraw pays from the wallet, and answers Withdrawn once the transaction is stored.
type Withdraw struct {
	Key    string `cbor:"1,keyasint"`
	Script []byte `cbor:"2,keyasint"`
	Amount ln.Sat `cbor:"3,keyasint"`
	// FeeRate is the market's if zero.
	FeeRate ln.FeeRate `cbor:"4,keyasint"`
	// All sends every free coin, less the fee, in place of an Amount.
	All bool `cbor:"5,keyasint,omitzero"`
	// FeeLimit refuses a higher fee. Zero means DefaultChainFeeLimit. A key is not bound to it.
	FeeLimit ln.Sat `cbor:"15,keyasint,omitzero"`
	// Description is for the history.
	Description string `cbor:"30,keyasint,omitzero"`
}

// DefaultChainFeeLimit is the most that a splice, a withdrawal or an opening of that amount pays unless its request says otherwise:
// 2,500 sat and 5%, and from 500,000 sat on only 0.5% of the rest. It is never over half the amount.
func DefaultChainFeeLimit(amount ln.Sat) ln.Sat {
	amount = max(amount, -amount)
	return min(amount/2, 2_500+amount/20, 25_000+amount/200)
}

// CheckFeeLimit refuses the fee of a withdrawal or an opening that is over its limit.
func CheckFeeLimit(fee, limit ln.Sat) *Error {
	if fee > limit {
		return BadField("fee_limit_sat", "the fee would be %d sat, and the limit is %d", fee, limit)
	}
	return nil
}

// Withdrawn answers Withdraw.
type Withdrawn struct {
	TxID   chainhash.Hash `cbor:"1,keyasint"`
	Fee    ln.Sat         `cbor:"2,keyasint"`
	Amount ln.Sat         `cbor:"3,keyasint,omitzero"`
	// LeftOut is the sum of the coins that a withdrawal of everything had no room for, in its fee limit or its size.
	LeftOut ln.Sat `cbor:"4,keyasint,omitzero"`
}

// GetRelay asks what the chain server has said of one of the wallet's own transactions.
type GetRelay struct {
	TxID chainhash.Hash `cbor:"1,keyasint"`
}

// Relay answers GetRelay. It is empty for a transaction that the server or a block has taken, or that the wallet no longer sends.
type Relay struct {
	Unanswered bool   `cbor:"1,keyasint"`
	Refusal    string `cbor:"2,keyasint"`
}

// BumpTx brings an unconfirmed withdrawal or funding transaction up to a fee rate. Repeating it does nothing more.
type BumpTx struct {
	TxID chainhash.Hash `cbor:"1,keyasint"`
	// FeeRate is the market's if zero.
	FeeRate ln.FeeRate `cbor:"2,keyasint"`
}

// Bumped names the transaction that pays for a bump, and its whole fee.
type Bumped struct {
	TxID chainhash.Hash `cbor:"1,keyasint"`
	Fee  ln.Sat         `cbor:"2,keyasint"`
}

// ListWalletTxs asks the control group for Rows of WalletTx: the WalletTable's, and then the unconfirmed ones.
type ListWalletTxs struct {
	After []byte `cbor:"1,keyasint"`
	Limit int    `cbor:"2,keyasint"`
}

// ListWithdrawals asks for Rows of Withdrawal, in order of key.
type ListWithdrawals struct {
	After []byte `cbor:"1,keyasint"`
	Limit int    `cbor:"2,keyasint"`
}

// Withdrawal is the stored answer to a Withdraw, which makes repeating it safe. Its Amount is zero for All.
type Withdrawal struct {
	Script []byte    `cbor:"1,keyasint"`
	Amount ln.Sat    `cbor:"2,keyasint"`
	Answer Withdrawn `cbor:"3,keyasint"`
	// Lost says that the transaction can never be mined.
	Lost bool `cbor:"4,keyasint,omitzero"`
	// Withheld says that the wallet has given it up while it waited for the vault. It may have left, or another device's may have.
	Withheld bool `cbor:"32,keyasint,omitzero"`
	// The rows of format 8 have neither of these.
	Created     time.Time `cbor:"30,keyasint,omitzero"`
	Description string    `cbor:"31,keyasint,omitzero"`
}

// ErrWithheld answers the key of a Withdrawal that is Withheld.
var ErrWithheld = Errorf(OutcomeUnknown, "the vault lost entries while this withdrawal waited for it, so another device may have had the wallet and made it; "+
	"this one does not send it. Look at the wallet's history before you withdraw under a new key")

// Deposit is the event that a coin on an address from NewAddress has three confirmations.
type Deposit struct {
	OutPoint wire.OutPoint `cbor:"1,keyasint"`
	Script   []byte        `cbor:"2,keyasint"`
	Amount   ln.Sat        `cbor:"3,keyasint"`
	Height   int32         `cbor:"4,keyasint"`
}

func init() {
	codec.Register(codec.Messages{
		200: &NewAddress{},
		201: &Address{},
		202: &GetWallet{},
		203: &Wallet{},
		204: &Withdraw{},
		205: &Withdrawn{},
		206: &BumpTx{},
		207: &Bumped{},
		208: &ListWalletTxs{},
		209: &Deposit{},
		210: &GetRelay{},
		211: &Relay{},
	})
}
