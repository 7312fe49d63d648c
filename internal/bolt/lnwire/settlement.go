package lnwire

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// extensionRecord is the odd TLV type that our extension adds to standard messages.
const extensionRecord = 41001

// Redirect comes in place of Init, and names the machine that leads the receiver's shard. It is also a
// link's last message once that is another machine, and is then empty if the sender does not know which.
type Redirect struct {
	Addr string
	Extension
}

func (m *Redirect) layout(c *Coder) { c.Text(&m.Addr) }

// Addresses lists where a hub's machines are now.
type Addresses struct {
	Addrs []string
	Extension
}

func (m *Addresses) layout(c *Coder) { List(c, &m.Addrs, 2, (*Coder).Text) }

// Heirs lists the machines that would take over the receiver's shard, the likelier first.
type Heirs struct {
	// CutOff says that the sender has just lost touch with them, so that they may be doing so now.
	CutOff bool
	Addrs  []string
	// SpreadMs, if set, is how long they would need for all the sender's peers, besides their payments.
	SpreadMs *uint16
	Extension
}

func (m *Heirs) layout(c *Coder) {
	c.Bool(&m.CutOff)
	List(c, &m.Addrs, 2, (*Coder).Text)
	if Optional(c, extensionRecord, &m.SpreadMs) {
		c.U16(m.SpreadMs)
	}
}

// Relay comes in place of Init from another machine of the same node. What follows is Peer's.
type Relay struct {
	Peer ln.NodeID
	// Onward asks the receiver to relay it in turn, since the sender has no link to the leader's machine.
	Onward bool
	// Stranded says that the peer follows redirects, and does not seem to get through.
	Stranded bool
	// Stranger is for the leader's answers, which say whether the peer lacks a channel.
	Stranger bool
	Extension
}

func (m *Relay) layout(c *Coder) {
	c.Fixed(m.Peer[:])
	c.Flag(0, &m.Onward)
	c.Flag(1, &m.Stranded)
	c.Flag(3, &m.Stranger)
}

// SpliceRequest asks the coordinator for a place in a settlement. A negative Amount takes money out.
type SpliceRequest struct {
	On
	Request  uint64
	Amount   ln.Sat
	FeeLimit ln.Sat
	// Inbound, if not zero, asks the hub to add that much. What Amount takes out is then its price, and goes to the hub.
	Inbound ln.Sat
	Extension
}

func (m *SpliceRequest) layout(c *Coder) {
	m.code(c)
	c.U64(&m.Request)
	c.SignedSat("amount", &m.Amount)
	c.Sat("fee_limit", &m.FeeLimit)
	if c.Record(extensionRecord, m.Inbound != 0) {
		c.Sat("inbound", &m.Inbound)
		if m.Inbound == 0 {
			c.Fail(errNotCanonical)
		}
	}
}

// SpliceCancel withdraws a SpliceRequest.
type SpliceCancel struct {
	On
	Request uint64
	Extension
}

func (m *SpliceCancel) layout(c *Coder) {
	m.code(c)
	c.U64(&m.Request)
}

// SettlementNotice says which request of the member's the hub holds, or 0. The hub settles at Unix
// time Offset and every Period from it, both in nanoseconds, or only on command if Period is 0.
type SettlementNotice struct {
	On
	Request, Period, Offset uint64
	// Refusal, if not empty, says why the hub would never carry out the request.
	Refusal string
	// Behind says that the request must wait for a splice of the hub's own.
	Behind bool
	Extension
}

func (m *SettlementNotice) layout(c *Coder) {
	m.code(c)
	c.U64(&m.Request)
	c.U64(&m.Period)
	c.U64(&m.Offset)
	c.Text(&m.Refusal)
	c.Flag(41001, &m.Behind)
}

// RollCall invites a channel into a settlement.
type RollCall struct {
	On
	Settlement uint64
	FeeRate    ln.FeeRate
	Request    uint64
	HubDelta   ln.Sat
	FundingKey curve.Point
	// Push is the part of HubDelta that goes to the member, or zero.
	Push Push
	// Joined has the further payments in Push. The rest of its amount is for its own hash.
	Joined []Push
	Extension
}

func (m *RollCall) layout(c *Coder) {
	m.code(c)
	c.U64(&m.Settlement)
	c.FeeRate(&m.FeeRate)
	c.U64(&m.Request)
	c.SignedSat("hub_delta", &m.HubDelta)
	c.Fixed(m.FundingKey[:])
	m.Push.code(c)
	codeJoined(c, &m.Joined)
}

// ProvenInput is a P2WPKH coin, with a signature that shows the sender can spend it.
type ProvenInput struct {
	OutPoint wire.OutPoint
	Amount   ln.Sat
	Key      curve.Point
	Proof    curve.Signature
}

// The fewest bytes that a RollAnswer's inputs and outputs take.
const (
	provenInputSize = 32 + 4 + 8 + 33 + 64
	leastOutputSize = 8 + 2
)

func codeProvenInput(c *Coder, in *ProvenInput) {
	c.Fixed(in.OutPoint.Hash[:])
	c.U32(&in.OutPoint.Index)
	c.Sat("input amount", &in.Amount)
	c.Fixed(in.Key[:])
	c.Fixed(in.Proof[:])
}

func codeOutput(c *Coder, out *wire.TxOut) {
	c.Sat("output amount", (*ln.Sat)(&out.Value))
	c.Var(&out.PkScript)
}

// RollAnswer accepts a RollCall with all that the member adds to the transaction.
type RollAnswer struct {
	On
	Settlement uint64
	Delta      ln.Sat
	FundingKey curve.Point
	Inputs     []ProvenInput
	Outputs    []wire.TxOut
	// Call is the FundingKey of the RollCall that it answers. An answer without it is ignored.
	Call *curve.Point
	Extension
}

func (m *RollAnswer) layout(c *Coder) {
	m.code(c)
	c.U64(&m.Settlement)
	c.SignedSat("delta", &m.Delta)
	c.Fixed(m.FundingKey[:])
	List(c, &m.Inputs, provenInputSize, codeProvenInput)
	List(c, &m.Outputs, leastOutputSize, codeOutput)
	if Optional(c, extensionRecord, &m.Call) {
		c.Fixed(m.Call[:])
	}
}

// RollEnd says that the channel is not, or no longer, in a settlement.
type RollEnd struct {
	On
	Settlement uint64
	Reason     string
	Code       AbortCode
	Extension
}

func (m *RollEnd) layout(c *Coder) {
	m.code(c)
	c.U64(&m.Settlement)
	c.Text(&m.Reason)
	m.Code.code(c)
}

// Draft carries a settlement's unsigned transaction, to be checked before any pause.
type Draft struct {
	On
	Settlement uint64
	Tx         []byte
	Extension
}

func (m *Draft) layout(c *Coder) {
	m.code(c)
	c.U64(&m.Settlement)
	c.Var(&m.Tx)
}

// MaxDraftTx is the longest transaction that fits in a Draft.
const MaxDraftTx = MaxSize - 2 - 32 - 8 - 2

// DraftAck accepts a Draft, or says why not.
type DraftAck struct {
	On
	TxID    chainhash.Hash
	Refusal string
	Extension
}

func (m *DraftAck) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.TxID[:])
	c.Text(&m.Refusal)
}

// AttemptStart asks the member to pause and sign a draft that spends the funding Spends.
type AttemptStart struct {
	On
	Attempt uint32
	Spends  chainhash.Hash
	TxID    chainhash.Hash
	Extension
}

func (m *AttemptStart) layout(c *Coder) {
	m.code(c)
	c.U32(&m.Attempt)
	c.Fixed(m.Spends[:])
	c.Fixed(m.TxID[:])
}

// AttemptQuiet says that the sender has paused and adopts the draft.
type AttemptQuiet struct {
	On
	Attempt uint32
	Extension
}

func (m *AttemptQuiet) layout(c *Coder) {
	m.code(c)
	c.U32(&m.Attempt)
}

// AttemptSigned signs the receiver's commitment on the draft's funding.
type AttemptSigned struct {
	On
	Attempt        uint32
	Signature      curve.Signature
	HTLCSignatures []curve.Signature
	Extension
}

func (m *AttemptSigned) layout(c *Coder) {
	m.code(c)
	c.U32(&m.Attempt)
	c.Fixed(m.Signature[:])
	signatures(c, &m.HTLCSignatures)
}

// AttemptAbort ends an attempt and its pause.
type AttemptAbort struct {
	On
	Attempt uint32
	Reason  string
	Code    AbortCode
	Extension
}

func (m *AttemptAbort) layout(c *Coder) {
	m.code(c)
	c.U32(&m.Attempt)
	c.Text(&m.Reason)
	m.Code.code(c)
}

// AskSignatures asks for the member's TxSignatures.
type AskSignatures struct {
	On
	TxID chainhash.Hash
	Extension
}

func (m *AskSignatures) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.TxID[:])
}

// CandidateSent says that the coordinator has broadcast a transaction.
type CandidateSent struct {
	On
	TxID chainhash.Hash
	Extension
}

func (m *CandidateSent) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.TxID[:])
}

// CandidateDead says that, on the sender's chain, a conflict with the transaction is final.
type CandidateDead struct {
	On
	TxID chainhash.Hash
	Extension
}

func (m *CandidateDead) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.TxID[:])
}
