package lnwire

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// ChannelKeys are the keys that each side announces when a channel opens.
type ChannelKeys struct {
	FundingKey          curve.Point
	RevocationBasepoint curve.Point
	PaymentBasepoint    curve.Point
	DelayedBasepoint    curve.Point
	HTLCBasepoint       curve.Point
	FirstPoint          curve.Point
}

func (k *ChannelKeys) codeKeys(c *Coder) {
	c.Fixed(k.FundingKey[:])
	c.Fixed(k.RevocationBasepoint[:])
	c.Fixed(k.PaymentBasepoint[:])
	c.Fixed(k.DelayedBasepoint[:])
	c.Fixed(k.HTLCBasepoint[:])
	c.Fixed(k.FirstPoint[:])
}

// ChannelTerms are the sender's own dust limit and the limits that it sets for the other side.
type ChannelTerms struct {
	DustLimit        ln.Sat
	MaxInFlight      uint64 // millisatoshis; often all ones
	Reserve          ln.Sat
	HTLCMinimum      ln.Msat
	ToSelfDelay      uint16
	MaxAcceptedHTLCs uint16
	UpfrontShutdown  *[]byte
	ChannelType      *Features
}

func (t *ChannelTerms) codeAmounts(c *Coder) {
	c.Sat("dust_limit_satoshis", &t.DustLimit)
	c.U64(&t.MaxInFlight)
	c.Sat("channel_reserve_satoshis", &t.Reserve)
	c.Msat("htlc_minimum_msat", &t.HTLCMinimum)
}

func (t *ChannelTerms) codeRecords(c *Coder) {
	if Optional(c, 0, &t.UpfrontShutdown) {
		c.Rest(t.UpfrontShutdown)
	}
	if Optional(c, 1, &t.ChannelType) {
		c.Rest((*[]byte)(t.ChannelType))
	}
}

// OpenChannel proposes a channel that the sender funds.
type OpenChannel struct {
	On
	Chain   chainhash.Hash
	Funding ln.Sat
	Push    ln.Msat
	FeeRate ln.FeeRate
	Flags   uint8 // bit 0 asks to announce the channel
	ChannelTerms
	ChannelKeys
	Repays []Repayment
	Extension
}

func (m *OpenChannel) layout(c *Coder) {
	c.Fixed(m.Chain[:])
	m.code(c)
	c.Sat("funding_satoshis", &m.Funding)
	c.Msat("push_msat", &m.Push)
	m.codeAmounts(c)
	c.FeeRate(&m.FeeRate)
	c.U16(&m.ToSelfDelay)
	c.U16(&m.MaxAcceptedHTLCs)
	m.codeKeys(c)
	c.U8(&m.Flags)
	m.codeRecords(c)
	codeRepayments(c, &m.Repays)
}

// AcceptChannel agrees to an OpenChannel.
type AcceptChannel struct {
	On
	MinimumDepth uint32
	ChannelTerms
	ChannelKeys
	Extension
}

func (m *AcceptChannel) layout(c *Coder) {
	m.code(c)
	m.codeAmounts(c)
	c.U32(&m.MinimumDepth)
	c.U16(&m.ToSelfDelay)
	c.U16(&m.MaxAcceptedHTLCs)
	m.codeKeys(c)
	m.codeRecords(c)
}

// FundingCreated names the funding output and signs the acceptor's first commitment.
type FundingCreated struct {
	On
	TxID      chainhash.Hash
	Index     uint16
	Signature curve.Signature
	Extension
}

func (m *FundingCreated) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.TxID[:])
	c.U16(&m.Index)
	c.Fixed(m.Signature[:])
}

// FundingSigned signs the opener's first commitment.
type FundingSigned struct {
	On
	Signature curve.Signature
	Extension
}

func (m *FundingSigned) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.Signature[:])
}

// ChannelReady says that the funding is deep enough.
type ChannelReady struct {
	On
	NextPoint curve.Point
	Alias     *ln.ShortID
	// Estimate is the market's fee rate as the sender sees it. Only one that may have no coin gives it.
	Estimate ln.FeeRate
	Extension
}

func (m *ChannelReady) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.NextPoint[:])
	if Optional(c, 1, &m.Alias) {
		c.ShortID(m.Alias)
	}
	nonZero(c, estimateRecord, &m.Estimate)
}

// Shutdown starts a cooperative close.
type Shutdown struct {
	On
	Script []byte
	Extension
}

func (m *Shutdown) layout(c *Coder) {
	m.code(c)
	c.Var(&m.Script)
}

// FeeRange is the closing fees that the sender accepts.
type FeeRange struct{ Min, Max ln.Sat }

// ClosingSigned proposes a closing fee.
type ClosingSigned struct {
	On
	Fee       ln.Sat
	Signature curve.Signature
	FeeRange  *FeeRange
	Extension
}

func (m *ClosingSigned) layout(c *Coder) {
	m.code(c)
	c.Sat("fee_satoshis", &m.Fee)
	c.Fixed(m.Signature[:])
	if Optional(c, 1, &m.FeeRange) {
		c.Sat("min_fee_satoshis", &m.FeeRange.Min)
		c.Sat("max_fee_satoshis", &m.FeeRange.Max)
	}
}
