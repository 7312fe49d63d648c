package bolt3

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/sys/prefetch"
	"harborlane.example/spliced/internal/sys/slab"
)

const txVersion = 2

// Party is what one side fixed when the channel opened.
type Party struct {
	Basepoints `cbor:"1,keyasint"`
	DustLimit  ln.Sat `cbor:"2,keyasint"`
	// Delay is how many blocks this side waits for its own money after publishing.
	Delay uint16 `cbor:"3,keyasint"`
}

// Trims reports whether an amount is too small for an output in this side's commitment.
func (p *Party) Trims(amount ln.Msat) bool { return amount.Sat() < p.DustLimit }

// HTLC is a payment in a commitment.
type HTLC struct {
	Offered bool    `cbor:"1,keyasint"` // by the owner
	Amount  ln.Msat `cbor:"2,keyasint"`
	Hash    ln.Hash `cbor:"3,keyasint"`
	Expiry  uint32  `cbor:"4,keyasint"`
	// Windowed says that its timeout waits for the ClaimWindow.
	Windowed bool `cbor:"7,keyasint,omitzero"`
	// Bonded says that its payee can claim it alone on either commitment.
	Bonded bool `cbor:"8,keyasint,omitzero"`
	// RefundDelay, if the owner has offered it, is zero or the owner's Party.RefundDelay. See Delayed.
	RefundDelay uint16 `cbor:"9,keyasint,omitzero"`
	// Fee is that of its prepaid transaction, or zero if it has none.
	Fee ln.Sat `cbor:"5,keyasint,omitzero"`
	// ShortHash, if set, takes the place of Hash. It is its RIPEMD-160, which is all that the script holds.
	ShortHash *[20]byte `cbor:"6,keyasint,omitzero"`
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
	// Memo, if set, saves time too.
	Memo *ChannelMemo
	// Once says that the Template is for one signing or one check. Its lists then serve the next commitment
	// while it waits for the curve, and so stay in the cache.
	Once bool
}

// Funding is the part of a commitment that depends on the output it spends.
type Funding struct {
	OutPoint           wire.OutPoint
	Capacity           ln.Sat
	OwnerKey, OtherKey curve.Point
	// The balances leave out HTLCs, and come before the fee and anchors.
	ToOwner, ToOther ln.Msat
	// Memo, if set, saves time.
	Memo *FundingMemo
}

// Template is a commitment's keys and scripts, ready for any funding. It is not safe for concurrent use.
type Template struct {
	owner              *Party
	ownerOpened        bool
	keys               Keys // without the HTLC keys if there are no HTLC outputs
	otherHTLCBase      curve.Point
	otherHTLCTweak     curve.Scalar
	cost               ln.Sat
	sequence, lockTime uint32
	toOwner, toOther   scriptOutput
	htlcSigs           int
	once               bool
	*lists
	// valid is working memory, which Derive keeps.
	valid []bool
	// verifying is for the operations that fill it in.
	verifying curve.Ticket
}

// lists is the part of a Template that grows with the HTLCs.
type lists struct {
	htlcs        []htlcOutput // in transaction order
	scripts      script       // their witness scripts
	ranks        []rank
	layout       layout
	queue        hashes.Queue
	sequenceHash [32]byte
	sigs         slab.Of[curve.Signature] // those that Sign gives away
}

var spareLists = sync.Pool{New: func() any { return new(lists) }}

// releaseLists follows the queueing of the signatures.
func (t *Template) releaseLists() {
	if t.once {
		spareLists.Put(t.lists)
		t.lists = nil
	}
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
	index            int // in Spec.HTLCs
	expiry, lockTime uint32
	sequence         uint32
	witnessScript    []byte
	// These are the hashed outputs of the HTLC transaction and of the prepaid one.
	secondOutputs, prepaidOutputs [32]byte
	fee                           ln.Sat
	sig, prepaidSig               int
}

// NewTemplate derives the keys and scripts. It waits on b.
func NewTemplate(b *curve.Batch, s Spec) *Template {
	t := new(Template)
	t.Derive(b, s)
	return t
}

// Derive is NewTemplate in the memory of an earlier one.
func (t *Template) Derive(b *curve.Batch, s Spec) {
	*t = Template{owner: s.Owner, ownerOpened: s.OwnerOpened, once: s.Once, lists: t.lists, valid: t.valid[:0]}
	untrimmed := 0
	for i := range s.HTLCs {
		if !s.Owner.Trims(s.HTLCs[i].Amount) {
			untrimmed++
		}
	}
	if SchemeOf(s.Point).Fixed() {
		t.keys, t.otherHTLCBase = fixedKeys(b, &s.Owner.Basepoints, &s.Other.Basepoints, s.Point), s.Other.HTLC
	} else {
		t.deriveKeys(b, &s, untrimmed > 0)
	}
	if t.lists == nil {
		t.lists = spareLists.Get().(*lists)
	}
	t.htlcs, t.scripts = t.htlcs[:0], t.scripts[:0]
	memo := s.Memo
	if memo == nil {
		memo = new(ChannelMemo)
	}
	obscuring, toOther := memo.recall(&s)
	obscured := s.Number ^ obscuring
	t.sequence = sequenceTag<<24 | uint32(obscured>>24)&low24
	t.lockTime = lockTimeTag<<24 | uint32(obscured)&low24
	t.cost = Cost(s.FeeRate, untrimmed)
	q := &t.queue
	t.toOther = toOther
	queuePayTo(q, &t.toOwner, script(q.Text()).delayed(&t.keys, s.Owner.Delay))
	if untrimmed > 0 {
		t.addHTLCs(s.HTLCs, untrimmed, memo.revocationKeyHash(&t.keys, s.OwnerOpened))
	}
	q.Double(&t.sequenceHash, le.AppendUint32(q.Text(), t.sequence))
	q.Flush()
}

func (t *Template) deriveKeys(b *curve.Batch, s *Spec, forHTLCs bool) {
	queueRevocationKey(b, s.Other.Revocation, s.Point, s.RevocationSecret, s.PointSecret, &t.keys.Revocation)
	queueKey(b, s.Owner.Delayed, s.Point, &t.keys.Delayed)
	if forHTLCs {
		queueKey(b, s.Owner.HTLC, s.Point, &t.keys.OwnerHTLC)
		t.otherHTLCBase, t.otherHTLCTweak = s.Other.HTLC, queueKey(b, s.Other.HTLC, s.Point, &t.keys.OtherHTLC)
	}
	b.Wait()

	prefetch.Value(s.Memo)
	prefetch.Value(t)
	prefetch.Slice(s.HTLCs)
	prefetch.Room(t.valid)
}

// queueSecondOutputs hashes the one output of an HTLC transaction.
func (t *Template) queueSecondOutputs(out *[32]byte, amount ln.Sat) {
	t.queue.Double(out, appendOutput(t.queue.Text(), amount, t.toOwner[:]))
}

// addHTLCs leaves some hashes in the queue.
func (t *Template) addHTLCs(htlcs []HTLC, untrimmed int, revocationKeyHash [20]byte) {
	t.htlcs, t.scripts = slices.Grow(t.htlcs, untrimmed), slices.Grow(t.scripts, untrimmed*MaxScript)
	tied := t.rank(htlcs)
	for _, ranked := range t.ranks {
		h, start := &htlcs[ranked.index], len(t.scripts)
		t.scripts = t.scripts.htlc(&t.keys, revocationKeyHash, h)
		t.htlcs = append(t.htlcs, htlcOutput{
			output:        output{amount: ranked.amount},
			index:         ranked.index,
			expiry:        h.Expiry,
			lockTime:      h.LockTime(),
			sequence:      h.sequence(),
			witnessScript: t.scripts[start:],
			sig:           NoSig,
		})
		out := &t.htlcs[len(t.htlcs)-1]
		if h.HasSecondStage() {
			out.sig, out.fee = 0, h.Fee
		}
		queuePayTo(&t.queue, &out.script, append(t.queue.Text(), out.witnessScript...))
	}
	t.queue.Flush()
	if tied {
		slices.SortFunc(t.htlcs, func(a, b htlcOutput) int {
			return cmp.Or(a.compare(&b.output), cmp.Compare(a.expiry, b.expiry), cmp.Compare(a.sequence, b.sequence),
				cmp.Compare(a.fee, b.fee), cmp.Compare(a.index, b.index))
		})
	}
	t.numberSigs()
	t.numberPrepaid()
	for i := range t.htlcs {
		h := &t.htlcs[i]
		if h.sig != NoSig {
			t.queueSecondOutputs(&h.secondOutputs, h.amount)
		}
		if h.prepaidSig != 0 {
			t.queueSecondOutputs(&h.prepaidOutputs, h.amount-h.fee)
		}
	}
}

type rank struct {
	amount ln.Sat
	index  int // in Spec.HTLCs
}

// rank sorts the untrimmed HTLCs by amount, and reports whether any two have the same. If not, that is their order as outputs.
func (t *Template) rank(htlcs []HTLC) (tied bool) {
	t.ranks = t.ranks[:0]
	for i := range htlcs {
		if amount := htlcs[i].Amount; !t.owner.Trims(amount) {
			t.ranks = append(t.ranks, rank{amount.Sat(), i})
		}
	}
	slices.SortFunc(t.ranks, func(a, b rank) int { return cmp.Compare(a.amount, b.amount) })
	for i := 1; i < len(t.ranks); i++ {
		tied = tied || t.ranks[i-1].amount == t.ranks[i].amount
	}
	return tied
}

// NoSig is the index of the signature for an HTLC that has no second stage.
const NoSig = -1

func (t *Template) numberSigs() {
	t.htlcSigs = 0
	for i := range t.htlcs {
		if h := &t.htlcs[i]; h.sig != NoSig {
			h.sig = t.htlcSigs
			t.htlcSigs++
		}
	}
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
	prevouts [32]byte // hashed
	count    int
	outputs  []byte   // serialized, in order
	htlcAt   []uint32 // the position of each of the template's HTLC outputs
	// The rest is the working memory of digests.
	all     covered
	txid    [32]byte
	digests [][32]byte
}

const outputSize = int(FundingOutputWeight / 4)

// lay merges the outputs that depend on the funding with the sorted HTLC outputs. It reuses l's memory.
func (t *Template) lay(f *Funding, l *layout) {
	memo := f.Memo
	if memo == nil {
		memo = new(FundingMemo)
	}
	prevouts, ownerAnchor, otherAnchor := memo.recall(f)
	own := make([]output, 0, 4)
	side := func(balance ln.Sat, script, anchor scriptOutput) {
		if balance > 0 {
			own = append(own, output{balance, script})
		}
		if balance > 0 || len(t.htlcs) > 0 {
			own = append(own, output{AnchorAmount, anchor})
		}
	}
	toOwner, toOther := t.balances(f)
	side(toOwner, t.toOwner, ownerAnchor)
	side(toOther, t.toOther, otherAnchor)
	slices.SortFunc(own, func(a, b output) int { return a.compare(&b) })

	l.prevouts, l.count = prevouts, len(own)+len(t.htlcs)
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
	// Sig is the index of the signature for its HTLC transaction, or NoSig.
	Sig int
	// PrepaidSig is the index of the signature for its prepaid transaction, or zero if it has none.
	PrepaidSig int
}

// Unsigned returns the commitment transaction on one funding, and its HTLC outputs in order.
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
		htlcs[i] = HTLCOutput{HTLC: t.htlcs[i].index, Output: l.htlcAt[i], Sig: t.htlcs[i].sig, PrepaidSig: t.htlcs[i].prepaidSig}
	}
	return tx, htlcs
}
