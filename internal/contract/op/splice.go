package op

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// SpliceMode says which transaction carries a splice.
type SpliceMode string

// The modes.
const (
	// SpliceAuto waits for a settlement if one end of the channel coordinates them and the other
	// takes part, and is SpliceNow otherwise.
	SpliceAuto SpliceMode = ""
	// SpliceNow starts a standard splice.
	SpliceNow SpliceMode = "now"
	// SpliceJoin waits for the peer's next standard splice or replacement, and contributes to it.
	SpliceJoin SpliceMode = "join"
)

// RequestSplice answers with the Splice as soon as it is stored. A channel has at most one
// unfinished request from each end, besides a member's splice-outs for a settlement.
type RequestSplice struct {
	Key     string     `cbor:"1,keyasint"`
	Channel ln.ShortID `cbor:"2,keyasint"`
	// Amount is added to our balance from the wallet, which also pays the fee. If negative, it is
	// paid to Script, and our balance also pays the fee.
	Amount ln.Sat `cbor:"3,keyasint"`
	// Script is a new address of our wallet if empty.
	Script []byte `cbor:"4,keyasint"`
	// FeeLimit is the most that we pay. Zero means a default that follows the amount.
	FeeLimit ln.Sat `cbor:"5,keyasint"`
	// FeeRate, for SpliceNow, is the market's if zero.
	FeeRate ln.FeeRate `cbor:"6,keyasint"`
	Mode    SpliceMode `cbor:"7,keyasint"`
	// All splices out the most that the channel can pay, in place of an Amount.
	All bool `cbor:"8,keyasint,omitzero"`
	// Inbound, if not zero, has the hub add that much to its side. Amount is then paid to the hub.
	Inbound ln.Sat `cbor:"9,keyasint,omitzero"`
	// AllIn splices in all that the wallet can give. A quote turns it into a Total, before a channel takes the request.
	AllIn bool `cbor:"14,keyasint,omitzero"`
	// Total, if set, is what a splice-in takes from the wallet, fee included. Amount is then an estimate.
	Total ln.Sat `cbor:"15,keyasint,omitzero"`
	// SwapIn takes only deposits to swap-in addresses.
	SwapIn bool `cbor:"16,keyasint,omitzero"`
	// ByRule says that a treasury rule, a renewal or the rebalancing of a routing peer has made it, and no caller.
	ByRule bool `cbor:"17,keyasint,omitzero"`
	// Description is for the history.
	Description string `cbor:"30,keyasint,omitzero"`
}

// QuoteSplice asks a channel's shard to check a request, and answers with a PriceSplice.
type QuoteSplice struct {
	Request RequestSplice `cbor:"1,keyasint"`
	// Admit applies the default fee limit too, as making the request would.
	Admit bool `cbor:"2,keyasint,omitzero"`
}

// PriceSplice has the control group complete a Quote, and answers with that.
type PriceSplice struct {
	// Admit has the wallet keep the money for the request that follows.
	Admit  bool        `cbor:"1,keyasint,omitzero"`
	Quote  SpliceQuote `cbor:"2,keyasint"`
	Amount ln.Sat      `cbor:"3,keyasint"`
	Script []byte      `cbor:"4,keyasint"`
	// Common is the weight that we pay for besides our own inputs and outputs.
	Common ln.Weight `cbor:"5,keyasint"`
	// FeeLimit, if set, refuses a higher fee.
	FeeLimit ln.Sat     `cbor:"6,keyasint,omitzero"`
	Channel  ln.ShortID `cbor:"7,keyasint,omitzero"`
	// At is when the channel admitted the request, by its shard's clock.
	At time.Time `cbor:"8,keyasint,omitzero"`
	// AllIn and Total are the request's.
	AllIn bool   `cbor:"14,keyasint,omitzero"`
	Total ln.Sat `cbor:"15,keyasint,omitzero"`
}

// A wallet that admits a splice-in keeps the money, and after PromiseFor asks the channel's shard whether it must still.
// The channel takes the request only for AdmittedFor from just before the wallet's yes, so that answer is final.
const (
	PromiseFor  = 15 * time.Second
	AdmittedFor = 10 * time.Second
)

// SpliceQuote is what a request would cost now.
type SpliceQuote struct {
	InSettlement bool       `cbor:"1,keyasint"`
	FeeRate      ln.FeeRate `cbor:"2,keyasint"`
	// Delta is the change in our balance.
	Fee   ln.Sat `cbor:"3,keyasint"`
	Delta ln.Sat `cbor:"4,keyasint"`
}

// CancelSplice withdraws the channel's request, unless inputs have been signed for it, and answers
// with the Splice.
type CancelSplice struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	// Key, if set, is that of the only request that may be withdrawn. A copy of this call that comes
	// late then leaves a newer request alone.
	Key string `cbor:"2,keyasint"`
}

// BumpSplice replaces the channel's standard splice, whichever end began it. It answers with the
// Channel once the replacement is signed.
type BumpSplice struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	FeeRate ln.FeeRate `cbor:"2,keyasint"`
	// FeeLimit, if set, replaces that of our request.
	FeeLimit ln.Sat `cbor:"3,keyasint,omitzero"`
}

// ListSplices asks one shard for its Splices, the finished ones first. A zero Channel matches all.
type ListSplices struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	// ResizedSince, if set, also asks for the splices of either end that have locked on the Channel from then on.
	ResizedSince time.Time `cbor:"5,keyasint,omitzero"`
}

// Splices answers ListSplices.
type Splices struct {
	Splices []Splice  `cbor:"1,keyasint"`
	Resizes []Resized `cbor:"5,keyasint,omitempty"`
}

// SpliceStatus is where a request is in its life.
type SpliceStatus string

// The statuses. A request whose negotiation aborts or whose candidates die is queued again.
const (
	SpliceQueued      SpliceStatus = "queued"
	SpliceNegotiating SpliceStatus = "negotiating"
	SplicePending     SpliceStatus = "pending"
	SpliceLocked      SpliceStatus = "locked"
	SpliceCancelled   SpliceStatus = "cancelled"
	SpliceFailed      SpliceStatus = "failed"
	// SpliceUnknown is for a request that a state which the node has lost may have carried out.
	SpliceUnknown SpliceStatus = "unknown"
)

// Splice is one request of ours.
type Splice struct {
	Key      string       `cbor:"1,keyasint"`
	Channel  ln.ShortID   `cbor:"2,keyasint"`
	Amount   ln.Sat       `cbor:"3,keyasint"`
	FeeLimit ln.Sat       `cbor:"4,keyasint"`
	Status   SpliceStatus `cbor:"5,keyasint"`
	// Fee and TxID are the newest candidate's, and once locked the confirmed one's.
	Fee  ln.Sat         `cbor:"6,keyasint"`
	TxID chainhash.Hash `cbor:"7,keyasint"`
	// Reason says why it failed or last went back to the queue.
	Reason  string    `cbor:"8,keyasint"`
	Created time.Time `cbor:"9,keyasint"`
	// Inbound is the capacity that it buys, for what Amount takes out.
	Inbound ln.Sat `cbor:"10,keyasint,omitzero"`
	// To is the Script of its request. The rows of format 8 have none.
	To          []byte `cbor:"30,keyasint,omitempty"`
	Description string `cbor:"31,keyasint,omitzero"`
}

// PeerSplice is a member's request as its hub holds it.
type PeerSplice struct {
	Amount   ln.Sat       `cbor:"1,keyasint"`
	FeeLimit ln.Sat       `cbor:"2,keyasint"`
	Inbound  ln.Sat       `cbor:"3,keyasint,omitzero"`
	Received time.Time    `cbor:"4,keyasint"`
	Status   SpliceStatus `cbor:"5,keyasint"`
	// Settlement is the one that called it, unless it is queued.
	Settlement uint64 `cbor:"6,keyasint"`
	// LeftOut says why its last settlement or replacement went on without it.
	LeftOut string `cbor:"7,keyasint"`
	// Missed counts the settlements that the member has slept through since it was last heard.
	Missed int `cbor:"8,keyasint"`
}

// Settle asks the control group to settle every waiting request, and answers with the Settlements
// that it began.
type Settle struct {
	Key string `cbor:"1,keyasint"`
	// FeeRate is the market's if zero.
	FeeRate ln.FeeRate `cbor:"2,keyasint"`
	// FeeBudget is the most that each may cost the hub. Zero means the node's default.
	FeeBudget ln.Sat `cbor:"3,keyasint,omitempty"`
}

// BumpSettlement orders a higher fee and answers at once with the Settlement. Ordering a rate that
// has been ordered already changes nothing.
type BumpSettlement struct {
	ID      uint64     `cbor:"1,keyasint"`
	FeeRate ln.FeeRate `cbor:"2,keyasint"`
	Method  BumpMethod `cbor:"3,keyasint"`
	// FeeBudget, if set, replaces the settlement's.
	FeeBudget ln.Sat `cbor:"4,keyasint"`
}

// BumpMethod is how a settlement's fee is raised.
type BumpMethod uint8

const (
	// BumpReplace makes a new transaction, which pauses each member once more.
	BumpReplace BumpMethod = iota
	// BumpChild spends the hub's change, and needs no member.
	BumpChild
)

// ListSettlements answers with Settlements, oldest first. A zero ID matches all.
type ListSettlements struct {
	ID       uint64 `cbor:"1,keyasint"`
	OpenOnly bool   `cbor:"2,keyasint"`
	// Limit, if set, asks for a page of those whose ID is above After.
	After uint64 `cbor:"3,keyasint"`
	Limit int    `cbor:"4,keyasint"`
	// Newest, if set, leaves out all but that many.
	Newest uint64 `cbor:"5,keyasint"`
}

// Settlements answers Settle and ListSettlements.
type Settlements struct {
	Settlements []Settlement `cbor:"1,keyasint"`
	// Waiting counts the channels with a request that no settlement holds.
	Waiting int `cbor:"2,keyasint"`
	// Next is when the timer next fires, if there is one.
	Next time.Time `cbor:"3,keyasint,omitzero"`
	// More says that the page is not the last.
	More bool `cbor:"4,keyasint"`
}

// SettlementStatus is the step that a settlement has reached. A bump goes back to drafting.
type SettlementStatus string

// The statuses, in order.
const (
	SettlementRollCall   SettlementStatus = "roll_call"
	SettlementDrafting   SettlementStatus = "drafting"
	SettlementCommitting SettlementStatus = "committing"
	SettlementSigning    SettlementStatus = "signing"
	SettlementBroadcast  SettlementStatus = "broadcast"
	SettlementLocked     SettlementStatus = "locked"
	SettlementAbandoned  SettlementStatus = "abandoned"
	// SettlementUnknown is for one that was open in a stale backup, unless a transaction that the backup has is mined.
	SettlementUnknown SettlementStatus = "unknown"
)

// Settlement is one batch of splices.
type Settlement struct {
	ID      uint64           `cbor:"1,keyasint"`
	Status  SettlementStatus `cbor:"2,keyasint"`
	Created time.Time        `cbor:"3,keyasint"`
	// FeeRate is the highest ordered.
	FeeRate ln.FeeRate `cbor:"4,keyasint"`
	// FeeBudget bounds what it costs the hub, unless it is zero.
	FeeBudget ln.Sat   `cbor:"5,keyasint"`
	Members   []Member `cbor:"6,keyasint"`
	// Released lists the complete transactions, oldest first.
	Released []SettlementTx `cbor:"7,keyasint"`
	// Confirmed is the one that is in a block, if any.
	Confirmed     chainhash.Hash `cbor:"8,keyasint"`
	Confirmations int            `cbor:"9,keyasint"`
	Reason        string         `cbor:"10,keyasint"`
}

// Member is a channel that was called to a settlement.
type Member struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	Peer    ln.NodeID  `cbor:"2,keyasint"`
	// LeftOut says why it is not in the newest transaction, or is empty.
	LeftOut string `cbor:"3,keyasint"`
}

// SettlementTx is one released candidate of a settlement.
type SettlementTx struct {
	TxID    chainhash.Hash `cbor:"1,keyasint"`
	Members int            `cbor:"2,keyasint"`
	FeeRate ln.FeeRate     `cbor:"3,keyasint"`
	// HubFee is the part of Fee that no splice pays for.
	Fee    ln.Sat    `cbor:"4,keyasint"`
	HubFee ln.Sat    `cbor:"5,keyasint"`
	Weight ln.Weight `cbor:"6,keyasint"`
	At     time.Time `cbor:"7,keyasint"`
	// Child is the hub's latest transaction that pays for this one, if there is one.
	Child    chainhash.Hash `cbor:"8,keyasint"`
	ChildFee ln.Sat         `cbor:"9,keyasint"`
}

func init() {
	codec.Register(codec.Messages{
		140: &RequestSplice{},
		141: &CancelSplice{},
		142: &BumpSplice{},
		143: &ListSplices{},
		144: &Splices{},
		145: &Splice{},
		146: &Settle{},
		147: &BumpSettlement{},
		148: &ListSettlements{},
		149: &Settlements{},
		150: &Settlement{},
	})
}
