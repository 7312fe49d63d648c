package commit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/ln"
)

const txVersion = 2

// Party is what one side fixed when the channel opened.
type Party struct {
	Basepoints
	DustLimit ln.Sat
	// Delay is how many blocks this side waits for its own money after publishing.
	Delay uint16
}

// Trims reports whether an amount is too small for an output in this side's commitment.
func (p *Party) Trims(amount ln.Msat) bool { return amount.Sat() < p.DustLimit }

// HTLC is a payment in a commitment.
type HTLC struct {
	Offered bool // by the owner
	Amount  ln.Msat
	Hash    ln.Hash
	Expiry  uint32
	// Fee is that of its prepaid transaction, or zero if it has none.
	Fee ln.Sat `cbor:",omitzero"`
}

// Spec is the part of a commitment that is the same on every funding.
type Spec struct {
	Owner, Other *Party
	OwnerOpened  bool
	Number       uint64
	Point        curve.Point
	FeeRate      ln.FeeRate
	HTLCs        []HTLC

	// Each side knows one of these: the secret of Point, or that of Other's revocation basepoint.
	// Giving it changes no result and saves time.
	PointSecret, RevocationSecret *curve.Scalar
}

// Funding is the part of a commitment that depends on the output it spends.
type Funding struct {
	OutPoint           wire.OutPoint
	Capacity           ln.Sat
	OwnerKey, OtherKey curve.Point
	// The balances leave out HTLCs, and come before the fee and anchors.
	ToOwner, ToOther ln.Msat
}

// Template is a commitment's keys and scripts, ready for any funding.
type Template struct {
	owner, other       *Party
	ownerOpened        bool
	point              curve.Point
	keys               Keys // without the HTLC keys if there are no HTLC outputs
	cost               ln.Sat
	sequence, lockTime uint32
	toOwner, toOther   scriptOutput
	htlcs              []htlcOutput // in transaction order
	htlcSigs           int
}

type output struct {
	amount ln.Sat
	script scriptOutput
}

func (o *output) compare(other *output) int {
	if o.amount != other.amount {
		return cmp.Compare(o.amount, other.amount)
	}
	return bytes.Compare(o.script[:], other.script[:])
}

type htlcOutput struct {
	output
	index         int // in Spec.HTLCs
	expiry        uint32
	witnessScript []byte
	second        covered // what the other side signs of the HTLC transaction
	fee           ln.Sat
	prepaidSig    int
}

// NewTemplate derives the keys and scripts. It waits on b.
func NewTemplate(b *curve.Batch, s Spec) *Template {
	t := &Template{owner: s.Owner, other: s.Other, ownerOpened: s.OwnerOpened, point: s.Point}
	untrimmed := 0
	for i := range s.HTLCs {
		if !s.Owner.Trims(s.HTLCs[i].Amount) {
			untrimmed++
		}
	}
	queueRevocationKey(b, s.Other.Revocation, s.Point, s.RevocationSecret, s.PointSecret, &t.keys.Revocation)
	queueKey(b, s.Owner.Delayed, s.Point, &t.keys.Delayed)
	if untrimmed > 0 {
		queueKey(b, s.Owner.HTLC, s.Point, &t.keys.OwnerHTLC)
		queueKey(b, s.Other.HTLC, s.Point, &t.keys.OtherHTLC)
	}
	b.Wait()

	obscured := s.Number ^ obscurer(s.Owner, s.Other, s.OwnerOpened)
	t.sequence = sequenceTag<<24 | uint32(obscured>>24)&low24
	t.lockTime = lockTimeTag<<24 | uint32(obscured)&low24
	t.cost = Cost(s.FeeRate, untrimmed)
	t.toOwner = payTo(t.keys.DelayedScript(s.Owner.Delay))
	t.toOther = payTo(RemoteScript(s.Other.Payment))
	if untrimmed > 0 {
		t.addHTLCs(s.HTLCs, untrimmed)
	}
	return t
}

func (t *Template) addHTLCs(htlcs []HTLC, untrimmed int) {
	t.htlcs = make([]htlcOutput, 0, untrimmed)
	revocationHash := keyHash(t.keys.Revocation)
	for i, h := range htlcs {
		if t.owner.Trims(h.Amount) {
			continue
		}
		witnessScript := t.keys.htlcScript(revocationHash, h)
		t.htlcs = append(t.htlcs, htlcOutput{
			output:        output{h.Amount.Sat(), payTo(witnessScript)},
			index:         i,
			expiry:        h.Expiry,
			fee:           h.Fee,
			witnessScript: witnessScript,
			second: covered{
				version:  txVersion,
				outputs:  doubleSHA(appendOutput(make([]byte, 0, 43), h.Amount.Sat(), t.toOwner[:])),
				lockTime: h.LockTime(),
				hashType: HTLCHashType,
			},
		})
	}
	slices.SortFunc(t.htlcs, func(a, b htlcOutput) int {
		return cmp.Or(a.compare(&b.output), cmp.Compare(a.expiry, b.expiry), cmp.Compare(a.fee, b.fee), cmp.Compare(a.index, b.index))
	})
	t.numberPrepaid()
}

// LockTime is that of the owner's HTLC transaction: the expiry for a timeout, zero for a success.
func (h HTLC) LockTime() uint32 {
	if h.Offered {
		return h.Expiry
	}
	return 0
}

// Err reports a per-commitment point or basepoint that is not on the curve. Such a commitment
// could never be revoked, so Sign gives only zero signatures for it, and Verify refuses it.
func (t *Template) Err() error {
	var zero curve.Point
	k := &t.keys
	if k.Revocation == zero || k.Delayed == zero || len(t.htlcs) > 0 && (k.OwnerHTLC == zero || k.OtherHTLC == zero) {
		return errors.New("the per-commitment point or a basepoint is not on the curve")
	}
	return nil
}

// A commitment hides its number in the low bytes of its sequence and lock time.
const (
	sequenceTag = 0x80
	lockTimeTag = 0x20
	low24       = 1<<24 - 1
)

func obscurer(opener, accepter *Party, inOrder bool) uint64 {
	if !inOrder {
		opener, accepter = accepter, opener
	}
	sum := tweak(opener.Payment, accepter.Payment)
	return binary.BigEndian.Uint64(sum[24:]) & MaxNumber
}

// balances returns the values of to_local and to_remote, or zero for one that is left out.
func (t *Template) balances(f *Funding) (toOwner, toOther ln.Sat) {
	toOwner, toOther = f.ToOwner.Sat(), f.ToOther.Sat()
	if t.ownerOpened {
		toOwner, toOther = toOwner-t.cost, toOther-Shortfall(toOwner, len(t.htlcs))
	} else {
		toOwner, toOther = toOwner-Shortfall(toOther, len(t.htlcs)), toOther-t.cost
	}
	if toOwner < t.owner.DustLimit {
		toOwner = 0
	}
	if toOther < t.owner.DustLimit {
		toOther = 0
	}
	return toOwner, toOther
}

// layout is a commitment's outputs on one funding.
type layout struct {
	count   int
	outputs []byte   // serialized, in order
	htlcAt  []uint32 // the position of each of the template's HTLC outputs
}

const outputSize = int(FundingOutputWeight / 4)

// lay merges the outputs that depend on the funding with the sorted HTLC outputs. It reuses l's memory.
func (t *Template) lay(f *Funding, l *layout) {
	own := make([]output, 0, 4)
	side := func(balance ln.Sat, script scriptOutput, fundingKey curve.Point) {
		if balance > 0 {
			own = append(own, output{balance, script})
		}
		if balance > 0 || len(t.htlcs) > 0 {
			own = append(own, output{AnchorAmount, payTo(AnchorScript(fundingKey))})
		}
	}
	toOwner, toOther := t.balances(f)
	side(toOwner, t.toOwner, f.OwnerKey)
	side(toOther, t.toOther, f.OtherKey)
	slices.SortFunc(own, func(a, b output) int { return a.compare(&b) })

	l.count = len(own) + len(t.htlcs)
	l.outputs = slices.Grow(l.outputs[:0], l.count*outputSize)
	l.htlcAt = slices.Grow(l.htlcAt[:0], len(t.htlcs))
	for at := range uint32(l.count) {
		var next *output
		if h := len(l.htlcAt); h < len(t.htlcs) && (len(own) == 0 || t.htlcs[h].compare(&own[0]) < 0) {
			next, l.htlcAt = &t.htlcs[h].output, append(l.htlcAt, at)
		} else {
			next, own = &own[0], own[1:]
		}
		l.outputs = appendOutput(l.outputs, next.amount, next.script[:])
	}
}

// HTLCOutput locates an HTLC in a commitment transaction.
type HTLCOutput struct {
	HTLC   int // index in Spec.HTLCs
	Output uint32
	// PrepaidSig is the index of the signature for its prepaid transaction, or zero if it has none.
	PrepaidSig int
}

// Unsigned returns the commitment transaction on one funding, and its HTLC outputs in the order of
// their signatures.
func (t *Template) Unsigned(f Funding) (*wire.MsgTx, []HTLCOutput) {
	var l layout
	t.lay(&f, &l)
	tx := &wire.MsgTx{
		Version:  txVersion,
		TxIn:     []*wire.TxIn{{PreviousOutPoint: f.OutPoint, Sequence: t.sequence}},
		LockTime: t.lockTime,
	}
	for out := range slices.Chunk(l.outputs, outputSize) {
		tx.AddTxOut(wire.NewTxOut(int64(le.Uint64(out)), out[outputSize-len(scriptOutput{}):]))
	}
	htlcs := make([]HTLCOutput, len(t.htlcs))
	for i := range htlcs {
		htlcs[i] = HTLCOutput{HTLC: t.htlcs[i].index, Output: l.htlcAt[i], PrepaidSig: t.htlcs[i].prepaidSig}
	}
	return tx, htlcs
}
