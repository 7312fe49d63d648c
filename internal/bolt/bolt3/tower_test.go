package bolt3

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
)

func secretsFrom(first byte) *Secrets {
	key := func(n byte) curve.Scalar { return curve.Scalar{first, n} }
	return &Secrets{Revocation: key(1), Payment: key(2), Delayed: key(3), HTLC: key(4), Seed: key(5)}
}

// Every key, with every witness of up to three items, at every boundary.
func TestOnlyTheIntendedKeysSpendAnOutputWithATowersBranch(t *testing.T) {
	const delay, amount = 2016, 100_000
	b, hub, phone := curve.NewBatch(), secretsFrom(1), secretsFrom(2)
	hubs, phones, revealed := hub.Basepoints(b), phone.Basepoints(b), CommitmentSecret(hub.Seed, 7)
	keys := DeriveKeys(b, &hubs, &phones, TowerKeys.Point(revealed))
	script := keys.DelayedScript(delay)
	towers := RevokedKeys(phones.Revocation, hubs.Delayed, curve.Public(phone.Tower(&phones)), revealed)
	require.Equal(t, script, towers.DelayedScript(delay))

	spends := func(key curve.Scalar, sequence uint32, items [][]byte) bool {
		tx := &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{{Sequence: sequence}}, TxOut: []*wire.TxOut{{}}}
		var sig curve.Signature
		b.Sign(key, NewHasher(tx).SigHash(0, script, amount), &sig)
		b.Wait()
		tx.TxIn[0].Witness = append(append(wire.TxWitness{WitnessSignature(sig, txscript.SigHashAll)}, items...), script)
		spent := txscript.NewCannedPrevOutputFetcher(ScriptOutput(script), amount)
		engine, err := txscript.NewEngine(ScriptOutput(script), tx, 0, txscript.StandardVerifyFlags, nil, txscript.NewTxSigHashes(tx, spent), amount, spent)
		return err == nil && engine.Execute() == nil
	}
	witnesses := [][][]byte{nil}
	for i := 0; len(witnesses[i]) < 3; i++ {
		for _, item := range [][]byte{{}, {1}, revealed[:], make([]byte, 32)} {
			witnesses = append(witnesses, append([][]byte{item}, witnesses[i]...))
		}
	}
	var got []string
	for name, key := range map[string]curve.Scalar{"phone": phone.Revocation, "tower": phone.Tower(&phones), "hub": hub.Delayed} {
		for _, items := range witnesses {
			for _, sequence := range []uint32{1<<31 | delay, 1<<22 | delay, 0, 1511, 1512, 2015, 2016} {
				if spends(key, sequence, items) {
					got = append(got, fmt.Sprintf("%s %x from %d", name, items, sequence))
					break
				}
			}
		}
	}
	require.ElementsMatch(t, []string{
		fmt.Sprintf("phone %x from %d", keys.DelayedPenalty(revealed, delay)[:3], uint32(1<<31|delay)),
		fmt.Sprintf("tower %x from 1512", keys.TowerPenalty(revealed, delay)[:3]),
		"hub [] from 2016",
	}, got)
}

// Such an owner could otherwise spend every HTLC of its commitment, with the tower's help.
func TestAPointThatCopiesThePaymentBasepointDoesNotGiveTheTowersKey(t *testing.T) {
	b := curve.NewBatch()
	hubs, phones := secretsFrom(1).Basepoints(b), secretsFrom(2).Basepoints(b)
	require.NotEqual(t, phones.TowerKey(b), DeriveKeys(b, &hubs, &phones, phones.Payment).Revocation)
}

func TestAnHTLCsScriptShowsItsScheme(t *testing.T) {
	b := curve.NewBatch()
	hubs, phones := secretsFrom(1).Basepoints(b), secretsFrom(2).Basepoints(b)
	for _, scheme := range Schemes {
		keys := DeriveKeys(b, &hubs, &phones, scheme.Point(curve.Scalar{9}))
		for _, offered := range []bool{false, true} {
			shown, ok := ReadHTLCScript(keys.HTLCScript(HTLC{Offered: offered, Expiry: 900_000}))
			require.True(t, ok)
			require.Equal(t, scheme, shown.Scheme)
		}
	}
}

func TestRevocationsExtendOnlyTheirOwnPast(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	history := []Revocations{{}}
	for n := range uint64(130) {
		next := history[n].Clone()
		_, err := next.Add(n, CommitmentSecret([32]byte{1}, n))
		require.NoError(t, err)
		history = append(history, next)
	}
	for i := range history {
		for j := range history {
			require.Equal(t, i >= j, history[i].Extends(&history[j]), "%d and %d", i, j)
		}
		if i > 0 {
			forged := history[i].Clone()
			forged.Slots[random.IntN(len(forged.Slots))].Secret[0]++
			require.False(t, forged.Extends(&history[i]))
			forged = history[i].Clone()
			forged.Slots = forged.Slots[1:]
			require.False(t, forged.Extends(&history[i]))
		}
	}
}

// BenchmarkTemplate is the part of a commitment's cost that depends on its scheme: the point and the scripts.
func BenchmarkTemplate(b *testing.B) {
	for name, scheme := range map[string]Scheme{"fixed": FixedKeys, "tower": TowerKeys} {
		r := newRound(1, 1, 1)
		r.spec.Other.Tower, r.spec.Memo = r.spec.Other.TowerKey(r.b), new(ChannelMemo)
		b.Run(name, func(b *testing.B) {
			for template := new(Template); b.Loop(); {
				r.spec.Point = scheme.Point(r.pointSecret)
				template.Derive(r.b, r.spec)
			}
		})
	}
}
