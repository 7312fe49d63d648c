package bolt3

import (
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

const (
	// HTLCHashType is what the other side's signature covers of an HTLC transaction. It leaves the
	// owner free to add inputs and outputs, which is how the fee gets paid.
	HTLCHashType = txscript.SigHashSingle | txscript.SigHashAnyOneCanPay
	// HTLCSequence is the sequence of every input that spends an HTLC or to_remote output, but for a windowed timeout.
	HTLCSequence = 1
)

// Sigs are the other side's signatures for a commitment on one funding.
type Sigs struct {
	_      struct{} `cbor:",toarray"`
	Commit curve.Signature
	HTLCs  []curve.Signature // in output order, and then those of the prepaid transactions
}

// digests returns the hashes that the other side signs for one funding: that of the commitment, and one for each HTLC
// signature. They are valid until the next call. It builds no transaction.
func (t *Template) digests(f *Funding) (commitment [32]byte, htlcs [][32]byte) {
	l, q := &t.layout, &t.queue
	t.lay(f, l)
	l.all = covered{version: txVersion, prevouts: l.prevouts, lockTime: t.lockTime, hashType: txscript.SigHashAll}
	q.Double(&l.all.outputs, append(q.Text(), l.outputs...))
	if t.htlcSigs > 0 {
		tx := appendCount(le.AppendUint32(q.Text(), txVersion), 1)
		tx = le.AppendUint32(appendScript(appendOutPoint(tx, f.OutPoint), nil), t.sequence)
		q.Double(&l.txid, le.AppendUint32(append(appendCount(tx, l.count), l.outputs...), t.lockTime))
	}
	q.Flush()

	l.digests = slices.Grow(l.digests[:0], 1+t.htlcSigs)[:1+t.htlcSigs]
	l.all.sequences, htlcs = t.sequenceHash, l.digests[1:]
	var room scriptRoom
	q.Double(&l.digests[0], l.all.appendSigned(q.Text(), &f.OutPoint, t.sequence, room.start().funding(f.OwnerKey, f.OtherKey), f.Capacity))
	for i := range t.htlcs {
		h := &t.htlcs[i]
		if h.sig == NoSig {
			continue
		}
		at := wire.OutPoint{Hash: l.txid, Index: l.htlcAt[i]}
		second := covered{version: txVersion, outputs: h.secondOutputs, lockTime: h.lockTime, hashType: HTLCHashType}
		q.Double(&htlcs[h.sig], second.appendSigned(q.Text(), &at, h.sequence, h.witnessScript, h.amount))
		if h.prepaidSig != 0 {
			q.Double(&htlcs[h.prepaidSig], h.appendPrepaid(q.Text(), &at))
		}
	}
	q.Flush()
	return l.digests[0], htlcs
}

// Sign signs the commitment and its HTLC transactions on each funding, as the other side.
// fundingKeys[i] is the secret of fundings[i].OtherKey. It waits on b once.
func (t *Template) Sign(b *curve.Batch, fundings []Funding, fundingKeys []curve.Scalar, htlcBase curve.Scalar) []Sigs {
	sigs := make([]Sigs, len(fundings))
	t.QueueSign(b, fundings, fundingKeys, htlcBase, func(i int, htlcs []curve.Signature) *curve.Signature {
		sigs[i].HTLCs = htlcs
		return &sigs[i].Commit
	})
	b.Wait()
	return sigs
}

// QueueSign is Sign without the wait. For each funding in turn, place is given the list that will hold the signatures on
// the HTLC transactions, and returns where that on the commitment is to go. All are valid after b's next Wait.
func (t *Template) QueueSign(b *curve.Batch, fundings []Funding, fundingKeys []curve.Scalar, htlcBase curve.Scalar,
	place func(i int, htlcs []curve.Signature) *curve.Signature,
) {
	if t.Err() != nil {
		for i := range fundings {
			place(i, nil)
		}
		return
	}
	var htlcKey curve.Scalar
	if t.htlcSigs > 0 {
		htlcKey = curve.AddScalars(htlcBase, t.otherHTLCTweak)
	}
	for i := range fundings {
		var htlcs []curve.Signature
		if t.htlcSigs > 0 {
			htlcs = t.sigs.Make(t.htlcSigs)
		}
		commitment, digests := t.digests(&fundings[i])
		b.Sign(fundingKeys[i], commitment, place(i, htlcs))
		for n := range digests {
			b.Sign(htlcKey, digests[n], &htlcs[n])
		}
	}
	t.releaseLists()
}

// Verify checks the other side's signatures on each funding, as the owner. It waits on b once.
func (t *Template) Verify(b *curve.Batch, fundings []Funding, sigs []Sigs) error {
	if err := t.QueueVerify(b, fundings, sigs); err != nil {
		return err
	}
	b.Wait()
	return t.Verdict(fundings)
}

// QueueVerify is Verify without the wait. Unless it returns an error, Verdict has the result after b's next Wait.
func (t *Template) QueueVerify(b *curve.Batch, fundings []Funding, sigs []Sigs) error {
	if err := t.Err(); err != nil {
		return err
	}
	if len(sigs) != len(fundings) {
		return fmt.Errorf("got signatures for %d fundings, expected %d", len(sigs), len(fundings))
	}
	for i := range sigs {
		if got := len(sigs[i].HTLCs); got != t.htlcSigs {
			return fmt.Errorf("got %d HTLC signatures on funding %v, expected %d", got, fundings[i].OutPoint, t.htlcSigs)
		}
	}
	each := 1 + t.htlcSigs
	t.valid = append(t.valid[:0], make([]bool, each*len(fundings))...)
	for i := range fundings {
		commitment, digests := t.digests(&fundings[i])
		b.VerifyRecurring(fundings[i].OtherKey, commitment, sigs[i].Commit, &t.valid[i*each])
		for n := range digests {
			b.VerifyDerived(t.keys.OtherHTLC, t.otherHTLCBase, t.otherHTLCTweak, digests[n], sigs[i].HTLCs[n], &t.valid[i*each+1+n])
		}
	}
	t.verifying = b.Ticket()
	t.releaseLists()
	return nil
}

// Verdict must be given the fundings that QueueVerify was. It panics if the curve has yet to check them.
func (t *Template) Verdict(fundings []Funding) error {
	if t.verifying.Pending() {
		panic("a verdict on signatures is asked for before the curve has checked them")
	}
	each := 1 + t.htlcSigs
	for i, ok := range t.valid {
		switch {
		case ok:
		case i%each == 0:
			return fmt.Errorf("the commitment signature on funding %v is invalid", fundings[i/each].OutPoint)
		default:
			return fmt.Errorf("HTLC signature %d on funding %v is invalid", i%each-1, fundings[i/each].OutPoint)
		}
	}
	return nil
}

// Signed returns the owner's commitment, ready to publish, and the value of its to_local output.
// fundingKey is the secret of f.OwnerKey. It waits on b.
func (t *Template) Signed(b *curve.Batch, f Funding, fundingKey curve.Scalar, theirs curve.Signature) (tx *wire.MsgTx, toOwner ln.Sat) {
	tx, _ = t.Unsigned(f)
	var ours curve.Signature
	b.Sign(fundingKey, NewHasher(tx).SigHash(0, FundingScript(f.OwnerKey, f.OtherKey), f.Capacity), &ours)
	b.Wait()
	tx.TxIn[0].Witness = FundingWitness(f.OwnerKey, f.OtherKey, ours, theirs)
	toOwner, _ = t.balances(&f)
	return tx, toOwner
}

// HTLCTx returns the owner's unsigned transaction for the HTLC at that output: HTLC-timeout for one
// it offered, HTLC-success otherwise. It pays no fee until the owner adds an input.
func (k *Keys) HTLCTx(h HTLC, at wire.OutPoint, delay uint16) *wire.MsgTx {
	return &wire.MsgTx{
		Version:  txVersion,
		TxIn:     []*wire.TxIn{{PreviousOutPoint: at, Sequence: h.sequence()}},
		TxOut:    []*wire.TxOut{wire.NewTxOut(int64(h.Amount.Sat()), ScriptOutput(k.DelayedScript(delay)))},
		LockTime: h.LockTime(),
	}
}

// HTLCDigest returns what the other side signs of an HTLCTx.
func (k *Keys) HTLCDigest(h HTLC, at wire.OutPoint, delay uint16) [32]byte {
	all := NewHasher(k.HTLCTx(h, at, delay)).all
	second := covered{version: txVersion, outputs: all.outputs, lockTime: all.lockTime, hashType: HTLCHashType}
	return second.digest(at, h.sequence(), k.HTLCScript(h), h.Amount.Sat())
}

// HTLCWitness spends an HTLC output in an HTLC transaction. preimage is empty for a timeout.
func HTLCWitness(witnessScript []byte, other, owner curve.Signature, preimage []byte) wire.TxWitness {
	return htlcWitness(witnessScript, WitnessSignature(other, HTLCHashType), owner, preimage)
}

func htlcWitness(witnessScript, other []byte, owner curve.Signature, preimage []byte) wire.TxWitness {
	return wire.TxWitness{nil, other, WitnessSignature(owner, txscript.SigHashAll), preimage, witnessScript}
}
