package lnwire

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Stfu asks for, or agrees to, a pause in updates.
type Stfu struct {
	On
	Initiator bool
	Extension
}

func (m *Stfu) layout(c *Coder) {
	m.code(c)
	c.Bool(&m.Initiator)
}

// SpliceInit proposes a splice on a quiet channel.
type SpliceInit struct {
	On
	Contribution     ln.Sat
	FeeRate          ln.FeeRate
	LockTime         uint32
	FundingKey       curve.Point
	RequireConfirmed bool
	Extension
}

func (m *SpliceInit) layout(c *Coder) {
	m.code(c)
	c.SignedSat("funding_contribution_satoshis", &m.Contribution)
	c.FeeRate(&m.FeeRate)
	c.U32(&m.LockTime)
	c.Fixed(m.FundingKey[:])
	c.Flag(2, &m.RequireConfirmed)
}

// SpliceAck agrees to a SpliceInit.
type SpliceAck struct {
	On
	Contribution     ln.Sat
	FundingKey       curve.Point
	RequireConfirmed bool
	Extension
}

func (m *SpliceAck) layout(c *Coder) {
	m.code(c)
	c.SignedSat("funding_contribution_satoshis", &m.Contribution)
	c.Fixed(m.FundingKey[:])
	c.Flag(2, &m.RequireConfirmed)
}

// SpliceLocked says that a splice is deep enough.
type SpliceLocked struct {
	On
	TxID chainhash.Hash
	Extension
}

func (m *SpliceLocked) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.TxID[:])
}

// TxAddInput adds an input to the shared transaction.
type TxAddInput struct {
	On
	Serial     uint64
	PrevTx     []byte // empty for the channel's own funding
	PrevIndex  uint32
	Sequence   uint32
	SharedTxID *chainhash.Hash
	Extension
}

func (m *TxAddInput) layout(c *Coder) {
	m.code(c)
	c.U64(&m.Serial)
	c.Var(&m.PrevTx)
	c.U32(&m.PrevIndex)
	c.U32(&m.Sequence)
	if Optional(c, 0, &m.SharedTxID) {
		c.Fixed(m.SharedTxID[:])
	}
}

// TxAddOutput adds an output to the shared transaction.
type TxAddOutput struct {
	On
	Serial uint64
	Amount ln.Sat
	Script []byte
	Extension
}

func (m *TxAddOutput) layout(c *Coder) {
	m.code(c)
	c.U64(&m.Serial)
	c.Sat("sats", &m.Amount)
	c.Var(&m.Script)
}

// TxRemoveInput withdraws one of the sender's inputs.
type TxRemoveInput struct {
	On
	Serial uint64
	Extension
}

func (m *TxRemoveInput) layout(c *Coder) {
	m.code(c)
	c.U64(&m.Serial)
}

// TxRemoveOutput withdraws one of the sender's outputs.
type TxRemoveOutput struct {
	On
	Serial uint64
	Extension
}

func (m *TxRemoveOutput) layout(c *Coder) {
	m.code(c)
	c.U64(&m.Serial)
}

// TxComplete says that the sender has nothing to add.
type TxComplete struct {
	On
	Extension
}

func (m *TxComplete) layout(c *Coder) { m.code(c) }

// TxSignatures signs the sender's inputs, in order of serial id.
type TxSignatures struct {
	On              `cbor:"1,keyasint"`
	TxID            chainhash.Hash   `cbor:"2,keyasint"`
	Witnesses       []wire.TxWitness `cbor:"3,keyasint"`
	SharedSignature *curve.Signature `cbor:"4,keyasint"`
	Extension       `cbor:"5,keyasint"`
}

func (m *TxSignatures) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.TxID[:])
	List(c, &m.Witnesses, 3, codeWitness)
	if Optional(c, 0, &m.SharedSignature) {
		c.Fixed(m.SharedSignature[:])
	}
}

// TxInitRBF proposes to replace a splice with one that pays more.
type TxInitRBF struct {
	On
	LockTime         uint32
	FeeRate          ln.FeeRate
	Contribution     *ln.Sat
	RequireConfirmed bool
	Extension
}

func (m *TxInitRBF) layout(c *Coder) {
	m.code(c)
	c.U32(&m.LockTime)
	c.FeeRate(&m.FeeRate)
	if Optional(c, 0, &m.Contribution) {
		c.SignedSat("funding_output_contribution", m.Contribution)
	}
	c.Flag(2, &m.RequireConfirmed)
}

// TxAckRBF agrees to a TxInitRBF.
type TxAckRBF struct {
	On
	Contribution     *ln.Sat
	RequireConfirmed bool
	Extension
}

func (m *TxAckRBF) layout(c *Coder) {
	m.code(c)
	if Optional(c, 0, &m.Contribution) {
		c.SignedSat("funding_output_contribution", m.Contribution)
	}
	c.Flag(2, &m.RequireConfirmed)
}

// TxAbort abandons a negotiation, or confirms that the peer did.
type TxAbort struct {
	On
	Data []byte
	Code AbortCode
	Extension
}

func (m *TxAbort) layout(c *Coder) {
	m.code(c)
	c.Var(&m.Data)
	m.Code.code(c)
}

// codeWitness codes a stack in Bitcoin's own form, after a 16-bit length.
func codeWitness(c *Coder, w *wire.TxWitness) {
	var data []byte
	if !c.reading {
		buf := bytes.NewBuffer(make([]byte, 0, w.SerializeSize()))
		// Writes to a buffer cannot fail.
		_ = wire.WriteVarInt(buf, 0, uint64(len(*w)))
		for _, item := range *w {
			_ = wire.WriteVarBytes(buf, 0, item)
		}
		data = buf.Bytes()
	}
	c.Var(&data)
	if c.reading && c.err == nil {
		var err error
		*w, err = parseWitness(c, data)
		if err != nil {
			c.Fail(fmt.Errorf("witness_data: %w", err))
		}
	}
}

func parseWitness(c *Coder, data []byte) (stack wire.TxWitness, err error) {
	r := bytes.NewReader(data)
	count, err := wire.ReadVarInt(r, 0)
	if err != nil {
		return nil, err
	}
	if hold[[]byte](c, int(min(count, uint64(r.Len())))); c.err != nil {
		return nil, c.err
	}
	stack = slices.Grow(stack, int(min(count, uint64(r.Len()))))
	for range count {
		item, err := wire.ReadVarBytes(r, 0, uint32(r.Len()), "item")
		if err != nil {
			return nil, err
		}
		stack = append(stack, item)
	}
	if r.Len() > 0 {
		return nil, errors.New("too long")
	}
	return stack, nil
}
