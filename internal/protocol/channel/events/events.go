// Package events lists what a channel can tell its shard, or ask of it. The channel and its parts all raise them.
package events

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Event is something that a channel needs its shard to do or know. The shard acts on it in the Step that
// stores its cause.
//
//sumtype:decl
type Event interface{ event() }

// The events of payments, openings and splices.
type (
	// Committed says that an incoming HTLC is irrevocably in both commitments.
	Committed htlc.Incoming
	// Reversed says that a close has taken back a part of a paid invoice.
	Reversed htlc.Reversal
	// Unclaimable says that a close would not bring us the money of an unanswered HTLC.
	Unclaimable htlc.Unclaimable
	// Ended says what became of an HTLC that we offered: once, or again after op.OutcomeUnknown.
	Ended struct {
		Origin  []byte
		Hash    ln.Hash
		Outcome htlc.Outcome
		// Unsigned is set if a disconnection took it back, so that it may be offered again instead.
		Unsigned *htlc.Outgoing
		// Expiry is set only if the peer has settled it off chain.
		Expiry uint32
		// Paid is the amount of a settled one, before any opening fee.
		Paid ln.Msat
	}
	// Returned says that the peer has given back an HTLC whose preimage it had shown.
	Returned struct {
		Origin []byte
		Hash   ln.Hash
		Amount ln.Msat
		// OnChain says that it has timed out there. A peer that forwarded it has then paid its payee all the same.
		OnChain bool
	}
	// Refunded is Reversed for the incoming HTLC of a forward.
	Refunded htlc.Reversal
	// NeedCoins asks the wallet for a script and, if the amount is positive, coins. Granted answers it.
	NeedCoins letters.CoinRequest
	// ReleaseCoins gives back all that the wallet holds for the channel's splice, or some coins of its claims.
	ReleaseCoins struct {
		Claims bool
		Only   []wallet.Returned
		// Signed has the coins of a splice that must be spent back first.
		Signed []wallet.Coin
		// FeeLimit is the most that this may cost.
		FeeLimit ln.Sat
	}
	// Stalled tells the wallet that blocks pass over the CPFP child of the close.
	Stalled wallet.Stall
	// SpliceOut has the wallet count a splice-out to it as pending, or stop.
	SpliceOut wallet.SpliceOut
	// Earmark has the wallet keep an amount for the channel's splice-in, or with zero stop. Declined is as in letters.Earmark.
	Earmark struct {
		Amount   ln.Sat
		Declined bool
	}
	// CheckInputs asks the chain about a draft's inputs. InputsChecked answers it.
	CheckInputs struct {
		TxID   chainhash.Hash
		Inputs []wire.OutPoint
	}
	// CheckMempool asks whether an unconfirmed transaction spends a coin. MempoolChecked answers it.
	CheckMempool struct{ Coin wire.OutPoint }
	// Publish hands over a complete transaction, to be broadcast until it or a conflict confirms.
	// Funding is the channel's output that it spends.
	Publish struct {
		Tx      *wire.MsgTx
		Funding wire.OutPoint
		Shared  *wallet.Shared
		Close   *wallet.Close
	}
	// Accepted says that the peer agreed to our proposal, and gives the output to fund.
	Accepted struct{ Output wire.TxOut }
	// OpenFailed says that our proposal came to nothing.
	OpenFailed struct{ Err *op.Error }
	// FundingSigned says that we hold our first commitment, so the funding may be broadcast.
	FundingSigned struct{}
	// Placed says that payments may name the channel by this place in the chain, as well as by its alias.
	Placed struct{ ShortID ln.ShortID }
	// Announced has a public channel's gossip, of which something is new.
	Announced struct {
		Messages []lnwire.Message
		// Fresh says that the channel_announcement is.
		Fresh bool
		Terms htlc.Terms
	}
	// Bumped ends a BumpSplice. Err is nil if the replacement is signed.
	Bumped struct{ Err *op.Error }
	// Report is for the coordinator of a settlement.
	Report letters.Report
	// SettleNow asks that coordinator for a settlement.
	SettleNow letters.SettleNow
	// Unpushed says that no splice of the channel will deliver a payment that we owe the peer.
	Unpushed struct {
		lnwire.Push
		// ForgottenSince is set if only a lost state knew of the debt, and is the height at which that still owed it.
		ForgottenSince int32
		// Request is then the number of the push in its channel.
		Request uint64
	}
	// Wake asks for the peer's app to be woken.
	Wake op.Wake
	// Paused tells of a pause that has ended.
	Paused op.Pause
	// SpliceChanged gives a request's new state.
	SpliceChanged op.Splice
	// Resized says that a splice has locked.
	Resized op.Resized
	// Funded is the ledger's row for the opening.
	Funded op.Opening
	// Booked is a movement of money for the ledger.
	Booked ledger.Posting
)

// The events of a channel that is closing on chain.
type (
	// Broadcast hands over transactions to be sent once, in order, by a replica that still leads.
	Broadcast struct{ Txs []*wire.MsgTx }
	// Peek asks the mempool who spends some outputs. Overheard answers it.
	Peek struct{ Outputs []wire.OutPoint }
	// Lost names published transactions that another has beaten. By is that one, if it has closed the channel.
	Lost struct {
		TxIDs []chainhash.Hash
		By    chainhash.Hash
	}
	// Spent says that a block has closed the channel.
	Spent struct {
		Kind onchain.Kind
		TxID chainhash.Hash
	}
)

// The events of a close that has forwards which are younger than the disk.
type (
	// PaidOut says that the peer has claimed the outgoing HTLC of one.
	PaidOut struct{ onchain.LostPayout }
	// Receipt is the peer's word that it was paid for an HTLC which has left the commitments, beyond those that its channel keeps.
	Receipt onchain.LostPayout
	// OwnClaim has the hash of an incoming HTLC that a stale channel was already claiming on its disk.
	OwnClaim ln.Hash
	// PayerAbsent names an incoming HTLC that was given a preimage, and that the lost state had removed.
	PayerAbsent htlc.Unclaimable
	// TimedOut says that an HTLC of a stale channel has gone back on chain.
	TimedOut onchain.Timeout
	// Awaited asks to hear of the payment of an incoming HTLC, on any channel.
	Awaited htlc.PaymentID
	// Collected says that an incoming HTLC has been paid for good.
	Collected onchain.Collection
	// KeptForward says that the peer of a stale channel is owed a forward.
	KeptForward onchain.KeptForward
	// FoundPayer names an incoming HTLC with the hash of one. Resolve answers it, if it is to be collected.
	FoundPayer struct {
		ID     uint64
		Hash   ln.Hash
		Amount ln.Sat
	}
	// SettledUnseen has the preimage of an incoming HTLC that only a lost state had locked in. Another shard has kept its records.
	SettledUnseen struct {
		ID       uint64
		Preimage ln.Preimage
	}
)

// CameBack is raised when a channel sends channel_reestablish on a connection that is not new.
type CameBack struct{}

// Outran is raised when a channel signs a commitment only to have the peer revoke one that a lost state may have signed.
type Outran struct{}

// Tell hands over a message for the peer of a closing channel, if that is connected and has our extension.
type Tell struct{ Message lnwire.Message }

// FindClose asks the wallet for it. CloseFound answers, if there is one.
type FindClose struct{ Funding wire.OutPoint }

// Owes says that the close has left us money of the peer's.
type Owes struct{ Parts []lnwire.Repayment }

// Outdated says that the channel has turned out to have had a later state than this disk's.
type Outdated struct{}

// Cleared gives back a doubted offer, now that the peer's numbers show that it was never signed.
type Cleared htlc.Outgoing

// Untold names an incoming HTLC that a state which we have lost may have answered.
type Untold htlc.Unclaimable

// Amount is the sum of the parts.
func (o *Owes) Amount() (sum ln.Msat) {
	for _, part := range o.Parts {
		sum += part.Amount
	}
	return sum
}

func (*Accepted) event()      {}
func (*Funded) event()        {}
func (*Booked) event()        {}
func (*Broadcast) event()     {}
func (*Bumped) event()        {}
func (*CameBack) event()      {}
func (*CheckInputs) event()   {}
func (*CheckMempool) event()  {}
func (*Cleared) event()       {}
func (*Committed) event()     {}
func (*Earmark) event()       {}
func (*SpliceOut) event()     {}
func (*Ended) event()         {}
func (*FindClose) event()     {}
func (*SettledUnseen) event() {}
func (*FoundPayer) event()    {}
func (*FundingSigned) event() {}
func (*Lost) event()          {}
func (*NeedCoins) event()     {}
func (*OpenFailed) event()    {}
func (*Outdated) event()      {}
func (*Outran) event()        {}
func (*OwnClaim) event()      {}
func (*Owes) event()          {}
func (*PayerAbsent) event()   {}
func (*Receipt) event()       {}
func (*TimedOut) event()      {}
func (*Awaited) event()       {}
func (*Collected) event()     {}
func (*KeptForward) event()   {}
func (*PaidOut) event()       {}
func (*Paused) event()        {}
func (*Peek) event()          {}
func (*Announced) event()     {}
func (*Placed) event()        {}
func (*Publish) event()       {}
func (*ReleaseCoins) event()  {}
func (*Report) event()        {}
func (*Resized) event()       {}
func (*Returned) event()      {}
func (*Reversed) event()      {}
func (*Refunded) event()      {}
func (*SettleNow) event()     {}
func (*Spent) event()         {}
func (*SpliceChanged) event() {}
func (*Stalled) event()       {}
func (*Tell) event()          {}
func (*Unclaimable) event()   {}
func (*Unpushed) event()      {}
func (*Untold) event()        {}
func (*Wake) event()          {}

// LateWord has a preimage for a forward whose incoming HTLC has expired. channel.ConcedeLate answers it, if that can be collected.
type LateWord onchain.Outcome

func (*LateWord) event() {}
