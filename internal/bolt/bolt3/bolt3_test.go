package bolt3

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2/txsort"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/curve/curvetest"
)

// round is a random commitment, with the secrets of both sides.
type round struct {
	b                    *curve.Batch
	owner, other         Secrets
	pointSecret          curve.Scalar
	spec                 Spec
	fundings             []Funding
	ownerKeys, otherKeys []curve.Scalar
	preimages            map[ln.Hash]ln.Preimage
}

func newRound(seed byte, htlcs, fundings int) *round {
	source := rand.NewChaCha8([32]byte{seed})
	random := rand.New(source)
	draw := func() curve.Scalar { return curve.NewSecret(source) }
	r := &round{b: curve.NewBatch(), pointSecret: draw(), preimages: map[ln.Hash]ln.Preimage{}}
	party := func(s *Secrets) *Party {
		*s = Secrets{Revocation: draw(), Payment: draw(), Delayed: draw(), HTLC: draw()}
		return &Party{Basepoints: s.Basepoints(r.b), DustLimit: 330, Delay: 1 << random.IntN(16)}
	}
	r.spec = Spec{Owner: party(&r.owner), Other: party(&r.other), OwnerOpened: seed%2 == 0,
		Number: random.Uint64N(MaxNumber), Point: curve.Public(r.pointSecret), FeeRate: 1000}
	for range htlcs {
		// Few hashes and amounts, so that outputs tie with each other and with the anchors.
		preimage := ln.Preimage{byte(random.IntN(3))}
		r.preimages[preimage.Hash()] = preimage
		r.spec.HTLCs = append(r.spec.HTLCs, HTLC{Offered: random.IntN(2) == 0, Amount: ln.Msat(330_000 + random.IntN(2000)), Hash: preimage.Hash(), Expiry: 1 << random.IntN(28)})
	}
	for range fundings {
		ownerKey, otherKey := draw(), draw()
		r.ownerKeys, r.otherKeys = append(r.ownerKeys, ownerKey), append(r.otherKeys, otherKey)
		opener, accepter := ln.Msat(1e9), ln.Msat(random.IntN(600_000))
		f := Funding{wire.OutPoint{Hash: chainhash.Hash(draw()), Index: random.Uint32N(600)}, 2e6, curve.Public(ownerKey), curve.Public(otherKey), opener, accepter, nil}
		if !r.spec.OwnerOpened {
			f.ToOwner, f.ToOther = accepter, opener
		}
		r.fundings = append(r.fundings, f)
	}
	return r
}

func (r *round) sign() []Sigs {
	spec := r.spec
	spec.RevocationSecret = &r.other.Revocation
	return NewTemplate(r.b, spec).Sign(r.b, r.fundings, r.otherKeys, r.other.HTLC)
}

func (r *round) verify(sigs []Sigs) error {
	spec := r.spec
	spec.PointSecret = &r.pointSecret
	return NewTemplate(r.b, spec).Verify(r.b, r.fundings, sigs)
}

// execute runs the first input through btcd's script engine, with its relay rules.
func execute(t *testing.T, tx *wire.MsgTx, spent *wire.TxOut) {
	t.Helper()
	prev := txscript.NewCannedPrevOutputFetcher(spent.PkScript, spent.Value)
	engine, err := txscript.NewEngine(spent.PkScript, tx, 0, txscript.StandardVerifyFlags, nil, txscript.NewTxSigHashes(tx, prev), spent.Value, prev)
	require.NoError(t, err)
	require.NoError(t, engine.Execute())
}

func weight(tx *wire.MsgTx) ln.Weight {
	return ln.Weight(3*tx.SerializeSizeStripped() + tx.SerializeSize())
}

func TestCommitmentsPassTheScriptEngine(t *testing.T) {
	for seed, htlcs := range []int{0, 0, 0, 0, 1, 2, 3, 5, 8, 13, 21, 260} {
		r := newRound(byte(seed), htlcs, 2)
		r.spec.HTLCs = append(r.spec.HTLCs, HTLC{Amount: 329_999}) // trimmed
		sigs := r.sign()
		require.NoError(t, r.verify(sigs))
		template := NewTemplate(r.b, r.spec)
		keys := DeriveKeys(r.b, &r.spec.Owner.Basepoints, &r.spec.Other.Basepoints, r.spec.Point)
		htlcKey := DeriveSecret(r.owner.HTLC, r.spec.Owner.HTLC, r.spec.Point)
		for i, f := range r.fundings {
			tx, toOwner := template.Signed(r.b, f, r.ownerKeys[i], sigs[i].Commit)
			execute(t, tx, wire.NewTxOut(int64(f.Capacity), FundingOutput(f.OwnerKey, f.OtherKey)))
			require.True(t, txsort.IsSorted(tx))
			if toOwner > 0 {
				require.Contains(t, tx.TxOut, wire.NewTxOut(int64(toOwner), ScriptOutput(keys.DelayedScript(r.spec.Owner.Delay))))
			}
			_, outputs := template.Unsigned(f)
			require.Len(t, outputs, htlcs)
			txid := tx.TxHash()
			for j, out := range outputs {
				h := r.spec.HTLCs[out.HTLC]
				var preimage []byte
				if !h.Offered {
					preimage = new(r.preimages[h.Hash])[:]
				}
				second := keys.HTLCTx(h, wire.OutPoint{Hash: txid, Index: out.Output}, r.spec.Owner.Delay)
				second.AddTxIn(&wire.TxIn{}) // the fee
				second.AddTxOut(wire.NewTxOut(1000, KeyOutput(f.OwnerKey)))
				ours := curvetest.Sign(htlcKey, NewHasher(second).SigHash(0, keys.HTLCScript(h), h.Amount.Sat()))
				second.TxIn[0].Witness = HTLCWitness(keys.HTLCScript(h), sigs[i].HTLCs[j], ours, preimage)
				execute(t, second, tx.TxOut[out.Output])
			}
		}
	}
}

func TestHazard42VerifyRefusesEachBadSignature(t *testing.T) {
	r := newRound(1, 2, 2)
	highS := func(sig *curve.Signature) {
		var s btcec.ModNScalar
		s.SetByteSlice(sig[32:])
		s.Negate().PutBytesUnchecked(sig[32:])
	}
	for _, c := range []struct {
		want  string
		spoil func(s []Sigs)
	}{
		{"commitment signature on funding " + r.fundings[1].OutPoint.String(), func(s []Sigs) { highS(&s[1].Commit) }},
		{"HTLC signature 1 on funding " + r.fundings[1].OutPoint.String(), func(s []Sigs) { highS(&s[1].HTLCs[1]) }},
		{"HTLC signature 0", func(s []Sigs) { s[0].HTLCs = s[1].HTLCs }},
		{"commitment signature", slices.Reverse[[]Sigs]},
		{"got 1 HTLC signatures", func(s []Sigs) { s[0].HTLCs = s[0].HTLCs[1:] }},
	} {
		sigs := r.sign()
		c.spoil(sigs)
		require.ErrorContains(t, r.verify(sigs), c.want)
	}
	require.ErrorContains(t, r.verify(r.sign()[:1]), "1 fundings")
}

func TestPointOffTheCurveIsNeverSignedFor(t *testing.T) {
	r := newRound(1, 1, 1)
	r.spec.Point = curve.Point{0: 2, 32: 5}
	require.Equal(t, []Sigs{{}}, r.sign())
	require.Error(t, NewTemplate(r.b, r.spec).Err())
}

func TestHasherAgreesWithTxscript(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{1, 2, 300} {
		tx := &wire.MsgTx{Version: random.Int32(), LockTime: random.Uint32()}
		for i := range size {
			tx.AddTxIn(&wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: chainhash.Hash{byte(i)}, Index: random.Uint32()}, Sequence: random.Uint32()})
			tx.AddTxOut(wire.NewTxOut(random.Int64N(1e15), make([]byte, i)))
		}
		tx.AddTxOut(wire.NewTxOut(0, make([]byte, 70_000)))
		ours, theirs := NewHasher(tx), txscript.NewTxSigHashes(tx, txscript.NewCannedPrevOutputFetcher(nil, 0))
		for i := range size {
			code := slices.Repeat([]byte{txscript.OP_NOP}, 2*i)
			want, err := txscript.CalcWitnessSigHash(code, theirs, txscript.SigHashAll, tx, i, 12345)
			require.NoError(t, err)
			require.Equal(t, [32]byte(want), ours.SigHash(i, code, 12345))
		}
	}
}

func TestSpendsAreValidAndWithinTheirWeights(t *testing.T) {
	r := newRound(1, 0, 1)
	f := r.fundings[0]
	outputs := []*wire.TxOut{wire.NewTxOut(900, KeyOutput(f.OwnerKey)), wire.NewTxOut(800, FundingOutput(f.OwnerKey, f.OtherKey))}
	tx := ClosingTx(f.OutPoint, outputs...)
	require.Equal(t, []*wire.TxOut{outputs[1], outputs[0]}, tx.TxOut)
	base := TxBaseWeight + OutputWeight(outputs[0].PkScript) + FundingOutputWeight

	hash := NewHasher(tx).SigHash(0, FundingScript(f.OwnerKey, f.OtherKey), f.Capacity)
	tx.TxIn[0].Witness = FundingWitness(f.OwnerKey, f.OtherKey, curvetest.Sign(r.ownerKeys[0], hash), curvetest.Sign(r.otherKeys[0], hash))
	execute(t, tx, wire.NewTxOut(int64(f.Capacity), outputs[1].PkScript))
	require.Equal(t, base+FundingInputWeight, weight(tx)+ln.Weight(2*73-len(tx.TxIn[0].Witness[1])-len(tx.TxIn[0].Witness[2])))

	hash = NewHasher(tx).SigHash(0, KeyScriptCode(f.OwnerKey), 5000)
	tx.TxIn[0].Witness = KeyWitness(f.OwnerKey, curvetest.Sign(r.ownerKeys[0], hash))
	execute(t, tx, wire.NewTxOut(5000, outputs[0].PkScript))
	require.Equal(t, base+KeyInputWeight, weight(tx)+ln.Weight(73-len(tx.TxIn[0].Witness[0])))

	_, isCommitment := Number(tx, r.spec.Owner, r.spec.Other, true)
	require.False(t, isCommitment)
}

func TestDustLimitsOfBOLT3(t *testing.T) {
	for want, s := range map[ln.Sat]script{
		546: KeyScriptCode(curve.Point{}),
		540: script{txscript.OP_HASH160}.push(make([]byte, 20)).op(txscript.OP_EQUAL),
		294: KeyOutput(curve.Point{}),
		330: ScriptOutput(nil),
		240: script{txscript.OP_1}.push([]byte{0x4e, 0x73}),
		354: script{txscript.OP_2}.push(make([]byte, 40)),
		0:   script{txscript.OP_RETURN}.push([]byte("note")),
	} {
		require.Equal(t, want, DustLimit(s))
	}
}

func TestScriptNumbersAreMinimal(t *testing.T) {
	for shift := range 33 {
		for _, n := range []uint32{1<<shift - 1, 1 << shift, 1<<shift + 1} {
			want, err := txscript.NewScriptBuilder().AddInt64(int64(n)).Script()
			require.NoError(t, err)
			require.EqualValues(t, want, script{}.number(n))
		}
	}
}

func TestRevocationsKeepEverySecretAndRefuseWrongOnes(t *testing.T) {
	const count = 300
	seed := [32]byte{7}
	var r, copied Revocations
	for n := range uint64(count) {
		_, known := r.Secret(n)
		require.False(t, known)
		_, err := r.Add(n+1, CommitmentSecret(seed, n+1))
		require.Error(t, err)
		if n%2 == 1 {
			_, err = r.Add(n, curve.Scalar{1})
			require.Error(t, err)
		}
		slot, err := r.Add(n, CommitmentSecret(seed, n))
		require.NoError(t, err)
		if slot == len(copied.Slots) {
			copied.Slots = append(copied.Slots, Slot{})
		}
		copied.Slots[slot] = r.Slots[slot]
		require.Equal(t, r, copied)
	}
	require.Len(t, r.Slots, 9)
	for n := range uint64(count) {
		secret, known := r.Secret(n)
		require.True(t, known)
		require.Equal(t, CommitmentSecret(seed, n), secret)
	}
}

// BenchmarkRound covers one commitment from its keys to its signatures, on each side.
func BenchmarkRound(b *testing.B) {
	for _, size := range [][2]int{{0, 1}, {1, 1}, {5, 1}, {1, 4}, {5, 4}} {
		r := newRound(1, size[0], size[1])
		sigs, template := r.sign(), NewTemplate(r.b, r.spec)
		run := func(name string, f func()) {
			b.Run(fmt.Sprintf("%s/htlcs=%d/fundings=%d", name, size[0], size[1]), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					f()
				}
			})
		}
		run("sign", func() { r.sign() })
		run("verify", func() { _ = r.verify(sigs) })
		run("digests", func() {
			for i := range r.fundings {
				template.digests(&r.fundings[i])
			}
		})
	}
}

func TestPrepaidTransactionsPassTheScriptEngineAndCannotBeChanged(t *testing.T) {
	for seed, htlcs := range []int{1, 8, 21, 966} {
		r := newRound(byte(seed), htlcs, 2)
		for i := range r.spec.HTLCs {
			r.spec.HTLCs[i].Fee = ln.Sat((i + 1) % 3 * 10)
		}
		sigs := r.sign()
		require.LessOrEqual(t, len(sigs[1].HTLCs), MaxHTLCSigs)
		slices.Reverse(r.spec.HTLCs) // the two ends may list them in different orders
		require.NoError(t, r.verify(sigs))

		keys := DeriveKeys(r.b, &r.spec.Owner.Basepoints, &r.spec.Other.Basepoints, r.spec.Point)
		htlcKey := DeriveSecret(r.owner.HTLC, r.spec.Owner.HTLC, r.spec.Point)
		tx, outputs := NewTemplate(r.b, r.spec).Unsigned(r.fundings[1])
		outputs = slices.DeleteFunc(outputs, func(out HTLCOutput) bool { return out.PrepaidSig == 0 })
		require.Len(t, outputs, min(htlcs-htlcs/3, MaxHTLCSigs-htlcs))
		for _, out := range outputs {
			h := r.spec.HTLCs[out.HTLC]
			var preimage []byte
			if !h.Offered {
				preimage = new(r.preimages[h.Hash])[:]
			}
			prepaid := keys.PrepaidTx(h, wire.OutPoint{Hash: tx.TxHash(), Index: out.Output}, r.spec.Owner.Delay)
			ours := curvetest.Sign(htlcKey, NewHasher(prepaid).SigHash(0, keys.HTLCScript(h), h.Amount.Sat()))
			prepaid.TxIn[0].Witness = PrepaidWitness(keys.HTLCScript(h), sigs[1].HTLCs[out.PrepaidSig], ours, preimage)
			execute(t, prepaid, tx.TxOut[out.Output])
			require.EqualValues(t, h.Amount.Sat()-h.Fee, prepaid.TxOut[0].Value)
			require.LessOrEqual(t, weight(prepaid), map[bool]ln.Weight{true: TimeoutWeight, false: SuccessWeight}[h.Offered]+3)
			theirs := prepaid.TxIn[0].Witness[1]
			require.EqualValues(t, txscript.SigHashAll, theirs[len(theirs)-1])
		}
		sigs[1].HTLCs[len(sigs[1].HTLCs)-1] = sigs[0].HTLCs[len(sigs[0].HTLCs)-1]
		require.Error(t, r.verify(sigs))
	}
}
