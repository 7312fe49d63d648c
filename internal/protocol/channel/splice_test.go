package channel_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

// worth is all that a node owns, in its wallet and in the channel.
func worth(e *rig.End) ln.Sat {
	coins := e.Wallet()
	return coins.Spendable + coins.Reserved + coins.Pending + e.View().Local.Sat()
}

func TestSpliceInAndOutFromEitherEnd(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	for _, e := range []*rig.End{alice, bob} {
		for _, amount := range []ln.Sat{300_000, -200_000, rig.Coin + 1, -1100} {
			before, had, other := e.View(), worth(e), worth(e.Far)
			id := spliceNow(w, e, amount)
			fee := e.Splice().Fee
			delta := amount - fee
			if amount > 0 {
				delta = amount
			}
			w.Mine(2)
			v := e.View()
			w.Must(v.Local == before.Local && v.Pending == delta && v.Funding == before.Funding, "the change is only pending", v)
			w.Mine(1)
			e.Agree(0)
			e.Owns(before.Local + delta.Msat())
			record, _ := w.Chain.Lookup(id)
			rig.Equal(w, "fee on chain", record.Fee, fee)
			rig.Equal(w, "status", e.Splice().Status, op.SpliceLocked)
			rig.Equal(w, "worth of each", [2]ln.Sat{worth(e), worth(e.Far)}, [2]ln.Sat{had - fee, other})
			rig.Equal(w, "reserved coins", e.Wallet().Reserved, 0)
			paysBothWays(e)
		}
	}
	alice.Wire.Civil()
}

func TestSpliceOutPaysTheGivenAddress(t *testing.T) {
	w, alice, _ := standardPair(t)
	request := &op.RequestSplice{Key: "out", Channel: alice.Alias, Amount: -70_000, Script: chaintest.Anyone}
	rig.Ask[op.Splice](alice.Node, request)
	w.Run()
	w.Mine(3)
	done := rig.Ask[op.Splice](alice.Node, request)
	w.Advance(rest)
	rig.Equal(w, "status when the key is repeated", done.Status, op.SpliceLocked)
	alice.Agree(0)
	record, _ := w.Chain.Lookup(done.TxID)
	w.Must(slices.ContainsFunc(record.Tx.TxOut, func(out *wire.TxOut) bool {
		return out.Value == 70_000 && bytes.Equal(out.PkScript, chaintest.Anyone)
	}), "the address is paid in full")
}

func TestBothSidesContribute(t *testing.T) {
	t.Parallel()
	for _, amounts := range [][2]ln.Sat{{300_000, 400_000}, {300_000, -400_000}, {-300_000, 400_000}, {-300_000, -400_000}} {
		w, alice, bob := standardPair(t)
		aliceHad, bobHad := worth(alice), worth(bob)
		bob.Request(amounts[1], op.SpliceJoin)
		w.Advance(time.Minute)
		bob.Out.Said()
		id := spliceNow(w, alice, amounts[0])
		w.Mine(3)
		alice.Agree(0)
		a, b := alice.Splice(), bob.Splice()
		w.Must(a.Status == op.SpliceLocked && b.Status == op.SpliceLocked && b.TxID == id, "one transaction did both", a, b)
		w.Must(b.Fee < a.Fee, "the initiator pays for the channel's input and output", a, b)
		rig.Equal(w, "worth of each", [2]ln.Sat{worth(alice), worth(bob)}, [2]ln.Sat{aliceHad - a.Fee, bobHad - b.Fee})
	}
}

func TestARequestThatCannotWorkPausesNothing(t *testing.T) {
	w, alice, _ := standardPair(t)
	for _, bad := range []op.RequestSplice{{Amount: 0}, {Amount: -500}, {Amount: -rig.Half}, {Amount: -5000, Script: []byte{0x6a}}, {Amount: 50_000, FeeLimit: 100}} {
		bad.Key, bad.Channel = w.Key(), alice.Alias
		w.Must(rig.Ask[op.Error](alice.Node, &bad).Field != "", "the error names a field", bad)
	}
	for reason, doomed := range map[string]op.RequestSplice{"wallet": {Amount: 4 * rig.Coin}, "limit": {Amount: 50_000, FeeLimit: 1100}} {
		doomed.Key, doomed.Channel = w.Key(), alice.Alias
		rig.Ask[op.Splice](alice.Node, &doomed)
		w.Advance(rest)
		s := alice.Splice()
		w.Must(s.Status == op.SpliceFailed && strings.Contains(s.Reason, reason), "it fails, and says why", s)
		rig.Equal(w, "reserved coins", alice.Wallet().Reserved, 0)
	}
	alice.Out.Said()
}

func TestHazard24ASpliceSurvivesAMishapAnywhere(t *testing.T) {
	everywhere(t, 20, func(t *testing.T, strike func(*rig.World, *rig.End)) {
		w, alice, bob := standardPair(t)
		aliceHad, bobHad := worth(alice), worth(bob)
		there, back := alice.Hold(bob, some), bob.Hold(alice, 2*some)
		bob.Request(-200_000, op.SpliceJoin)
		w.Run()
		strike(w, alice)
		alice.Request(300_000, op.SpliceNow)
		for range 3 {
			w.Advance(rest)
			alice.Safe()
			there.Settle()
			back.Settle()
		}
		w.Mine(3)
		calm(w)
		alice.Agree(0)
		alice.Wire.Civil()
		a, b := alice.Splice(), bob.Splice()
		w.Must(a.Status == op.SpliceLocked && b.Status == op.SpliceLocked, "both requests are carried out", a, b)
		rig.Equal(w, "capacity", alice.View().Capacity, rig.Capacity+100_000-b.Fee)
		rig.Equal(w, "worth of each", [2]ln.Sat{worth(alice), worth(bob)}, [2]ln.Sat{aliceHad + some.Sat() - a.Fee, bobHad - some.Sat() - b.Fee})
		rig.Equal(w, "reserved coins", alice.Wallet().Reserved, 0)
	})
}

func TestASpliceOutlastsAPeerThatIsBehindTheChain(t *testing.T) {
	w, alice, bob := standardPair(t)
	bob.Unsync()
	w.Mine(10)
	alice.Request(300_000, op.SpliceNow)
	w.Advance(2 * rest)
	rig.Equal(w, "status", alice.Splice().Status, op.SplicePending)
	bob.See()
	w.Mine(3)
	rig.Equal(w, "status", alice.Splice().Status, op.SpliceLocked)
	alice.Agree(0)
}

func TestHazard04WhoeverAddedLessSignsFirst(t *testing.T) {
	// Bob's coin is worth more than the channel, all of which counts as Alice's.
	for _, bobJoins := range []bool{false, true} {
		w, alice, bob := openWith(t, rig.Capacity, rig.Capacity.Msat()*9/10, nil)
		first := bob
		if bobJoins {
			first = alice
			bob.Request(100_000, op.SpliceJoin)
		}
		first.Out.HoldAt(lnwire.TypeTxSignatures)
		alice.Request(-10_000, op.SpliceNow)
		w.Run()
		rig.Last[*lnwire.TxSignatures](first.Out)
		rig.Equal(w, "signatures from the other", len(rig.Sent[*lnwire.TxSignatures](first.Far.Out)), 0)
	}
}

func TestHazard05OurCommitmentSignedIsThePointOfNoReturn(t *testing.T) {
	w, alice, bob := standardPair(t)
	bob.Out.HoldAt(lnwire.TypeCommitmentSigned)
	alice.Request(300_000, op.SpliceNow)
	w.Run()
	_ = rig.Ask[op.Error](alice.Node, &op.CancelSplice{Channel: alice.Alias})
	w.Advance(2 * time.Second)
	w.Must(!alice.Wire.Up() && len(rig.Sent[*lnwire.TxAbort](alice.Out)) == 0, "alice hangs up instead of aborting")
	w.Heal()
	alice.Agree(1)
}

func TestHazard12ACommitmentSignedThatCrossesOurAbort(t *testing.T) {
	w, alice, bob := standardPair(t)
	alice.Out.HoldAt(lnwire.TypeTxComplete)
	bob.Request(100_000, op.SpliceJoin)
	alice.Request(300_000, op.SpliceNow)
	w.Run()
	rig.Last[*lnwire.CommitmentSigned](alice.Out)
	rig.Ask[op.Splice](bob.Node, &op.CancelSplice{Channel: bob.Alias})
	w.Heal()
	alice.Agree(0)
	alice.Wire.Civil()
	paysBothWays(alice)
}

func TestLateCancelLeavesANewerRequestAlone(t *testing.T) {
	w, alice, _ := standardPair(t)
	request := func(key string) *op.Splice {
		return rig.Ask[op.Splice](alice.Node, &op.RequestSplice{Key: key, Channel: alice.Alias, Amount: -10_000, Mode: op.SpliceJoin})
	}
	cancel := &op.CancelSplice{Channel: alice.Alias, Key: "first"}
	request("first")
	rig.Ask[op.Splice](alice.Node, cancel)
	request("second")
	again := rig.Ask[op.Splice](alice.Node, cancel)
	w.Must(again.Key == "first" && again.Status == op.SpliceCancelled, "the copy gets the same answer", again)
	rig.Equal(w, "an unknown key", rig.Ask[op.Error](alice.Node, &op.CancelSplice{Channel: alice.Alias, Key: "third"}).Code, op.NotFound)
	rig.Equal(w, "the newer request", request("second").Status, op.SpliceQueued)
}

func TestARepeatedCancelIsAnsweredAfterTheClose(t *testing.T) {
	w, alice, _ := standardPair(t)
	rig.Ask[op.Splice](alice.Node, &op.RequestSplice{Key: "k", Channel: alice.Alias, Amount: -10_000, Mode: op.SpliceJoin})
	cancel := &op.CancelSplice{Channel: alice.Alias, Key: "k"}
	rig.Ask[op.Splice](alice.Node, cancel)
	alice.Call(&op.Close{Channel: alice.Alias})
	w.Run()
	for _, blocks := range []int{6, 110} { // closed, and then no longer in memory
		w.Mine(blocks)
		rig.Equal(w, "the channel", alice.View().Status, op.ChannelClosed)
		rig.Equal(w, "the repeat", rig.Ask[op.Splice](alice.Node, cancel).Status, op.SpliceCancelled)
	}
}

func TestHazard13CoinsOfAnAbandonedNegotiationAreFreed(t *testing.T) {
	w, alice, bob := standardPair(t)
	// The wallet's answer to the first request comes after the second has begun.
	alice.Control().Stalled = true
	alice.Request(rig.Coin+100_000, op.SpliceNow)
	rig.Ask[op.Splice](alice.Node, &op.CancelSplice{Channel: alice.Alias})
	alice.Request(100_000, op.SpliceNow)
	alice.Control().Stalled = false
	bob.Out.HoldAt(lnwire.TypeTxComplete)
	w.Run()
	bob.Out.Pass(2)
	rig.Equal(w, "inputs sent", len(rig.Sent[*lnwire.TxAddInput](alice.Out)), 2)
	w.Must(alice.Wallet().Reserved > 0 && alice.Wallet().Reserved <= rig.Coin, "one coin is held", alice.Wallet())

	alice.Crash()
	w.Run()
	rig.Equal(w, "reserved after a restart", alice.Wallet().Reserved, 0)
}

func TestHazard14WhatWeHaveSignedStaysWatched(t *testing.T) {
	for name, misbehave := range map[string]func(*lnwire.TxSignatures) []lnwire.Message{
		"invalid": func(m *lnwire.TxSignatures) []lnwire.Message { m.Witnesses = nil; return []lnwire.Message{m} },
		"twice":   func(m *lnwire.TxSignatures) []lnwire.Message { return []lnwire.Message{m, m} },
		"abort":   func(m *lnwire.TxSignatures) []lnwire.Message { return []lnwire.Message{&lnwire.TxAbort{On: m.On}} },
		"silent":  func(*lnwire.TxSignatures) []lnwire.Message { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := standardPair(t)
			rig.Replace(alice.Out, misbehave)
			id := spliceNow(w, alice, 300_000)
			w.Advance(time.Minute)
			rig.Equal(w, "bob's tx_signatures", len(rig.Sent[*lnwire.TxSignatures](bob.Out)), 1)
			w.Must(len(bob.Broadcast) <= 1, "a repeat costs no work")
			bob.Crash()
			alice.Safe()
			w.Mine(3)
			w.Heal()
			alice.Agree(0)
			rig.Equal(w, "funding", bob.View().Funding.Hash, id)
		})
	}
}

func TestHazard15NewKeysAndAnotherIndex(t *testing.T) {
	w, alice, bob := standardPair(t)
	before := alice.Commitments()[0]
	bob.Request(-50_000, op.SpliceJoin)
	spliceNow(w, alice, 300_000)
	bumpNow(w, bob, 2*market)
	all := alice.Commitments()
	w.Must(!bytes.Equal(all[1].FundingOutput.PkScript, before.FundingOutput.PkScript), "the splice has new keys")
	rig.Equal(w, "the replacement's script", all[2].FundingOutput.PkScript, all[1].FundingOutput.PkScript)
	w.Must(all[1].Funding.Index != before.Funding.Index, "the output has moved", all[1].Funding)
	confirm(w, all[1].Funding.Hash)
	after := alice.Commitments()[0]
	rig.Equal(w, "funding", after.Funding, all[1].Funding)
	for _, out := range before.Tx.TxOut[2:] { // after the anchors, which use the funding keys
		w.Must(slices.ContainsFunc(after.Tx.TxOut, func(o *wire.TxOut) bool { return bytes.Equal(o.PkScript, out.PkScript) }), "other keys are unchanged")
	}
	paysBothWays(alice)
	w.Must(w.Chain.Submit(alice.Commitments()[0].Tx) == nil, "the chain accepts the commitment")
}

func TestHazard16HTLCsPendingAcrossASplice(t *testing.T) {
	w, alice, bob := standardPair(t)
	there, back := alice.Hold(bob, some), bob.Hold(alice, 2*some)
	w.Run()
	alice.Wire.Sent = nil
	spliceNow(w, alice, -300_000)
	for _, e := range []*rig.End{alice, bob} {
		rig.Equal(w, "HTLC signatures", len(rig.Last[*lnwire.CommitmentSigned](e.Out).HTLCSignatures), 2)
		rig.Equal(w, "revocations", len(rig.Sent[*lnwire.RevokeAndAck](e.Out)), 0)
		rig.Equal(w, "outputs of the new commitment", len(e.Commitments()[1].Tx.TxOut), 6)
	}
	rig.Equal(w, "bob's output", bob.Commitments()[1].ToLocal, rig.Half-2*some.Sat())
	w.Mine(3)
	there.Settle()
	back.Cancel()
	there.Succeeds()
	back.Fails(op.Rejected)
	bob.Owns(half + some)
}

func TestHazard21PaymentsMustFitEveryCandidate(t *testing.T) {
	w, alice, bob := standardPair(t)
	bob.Request(-600_000, op.SpliceJoin)
	spliceNow(w, alice, 3_000_000)
	alice.Pay(bob, half).Fails(op.InsufficientFunds)
	bob.Pay(alice, 400_000_000).Fails(op.InsufficientFunds)
	for e, amount := range map[*rig.End]ln.Msat{alice: half, bob: 400_000_000} {
		e.Out.Inject(add(e, 0, amount))
		warned(w, e.Far)
		w.Heal()
	}
	bob.Pay(alice, bob.View().Spendable).Succeeds()
	alice.Agree(1)
	w.Mine(3)
	alice.Pay(bob, 3*half).Succeeds()
}

func TestHazard22ALargeSpliceInLeavesTheOpenerAbleToReceive(t *testing.T) {
	w, alice, bob := standardPair(t)
	alice.Pay(bob, alice.View().Spendable).Succeeds()
	spliceNow(w, bob, 2*rig.Coin)
	bob.Pay(alice, some).Succeeds()
	w.Mine(3)
	rig.Equal(w, "what alice can spend below the new reserve", alice.View().Spendable, 0)
	bob.Pay(alice, some).Succeeds()
	alice.Agree(0)
}

func TestHazard23SplicingOutTheMost(t *testing.T) {
	for _, opener := range []bool{true, false} {
		w, e, other := standardPair(t)
		if !opener {
			e, other = other, e
		}
		const fee = 1100 // a little over what this splice costs
		spliceNow(w, e, fee-e.View().Spendable.Sat())
		w.Mine(3)
		w.Must(e.Commitments()[0].ToLocal >= 20_000, "the reserve is left after fee and anchors", e.Commitments()[0].ToLocal)
		other.Pay(e, some).Succeeds()
	}
}

func TestHazard23TakingTooMuchIsRefused(t *testing.T) {
	for _, amount := range []ln.Sat{-rig.Capacity, -rig.Capacity + 2000, -ln.MaxMoney, ln.MaxMoney} {
		w, alice, bob := openWith(t, rig.Capacity, 0, nil)
		rig.Edit(alice.Out, func(m *lnwire.SpliceInit) { m.Contribution = amount })
		alice.Request(-50_000, op.SpliceNow)
		w.Run()
		bob.Out.Said("stfu tx_abort")
		alice.Agree(0)
	}
}

func TestHazard31SignaturesWaitForTheDiskOnEveryPath(t *testing.T) {
	for name, waitsFor := range map[string]lnwire.Type{"first": lnwire.TypeCommitmentSigned, "reply": lnwire.TypeTxSignatures} {
		for _, reconnect := range []bool{false, true} {
			w, alice, signer := standardPair(t)
			if name == "reply" {
				signer = alice
			}
			signer.Far.Out.HoldAt(waitsFor)
			alice.Request(300_000, op.SpliceNow)
			w.Run()
			signer.Shard().Stalled = true
			w.Heal()
			if reconnect {
				alice.Wire.Reconnect()
				w.Run()
			}
			w.Must(len(rig.Sent[*lnwire.TxSignatures](signer.Out))+len(w.Chain.Mempool()) == 0, "no signature has left", name, reconnect)
			signer.Shard().Stalled = false
			w.Run()
			alice.Agree(1)
			rig.Equal(w, "transactions in the mempool", len(w.Chain.Mempool()), 1)
		}
	}
}

func TestHazard42BadSignaturesInASplice(t *testing.T) {
	for name, tamper := range map[string]func(*rig.Lane){
		"high S on the shared input": func(l *rig.Lane) {
			rig.Edit(l, func(m *lnwire.TxSignatures) { *m.SharedSignature = highS(*m.SharedSignature) })
		},
		"no shared signature": func(l *rig.Lane) { rig.Edit(l, func(m *lnwire.TxSignatures) { m.SharedSignature = nil }) },
		"high S on the commitment": func(l *rig.Lane) {
			rig.Edit(l, func(m *lnwire.CommitmentSigned) { m.Signature = highS(m.Signature) })
		},
		"a coin's witness": func(l *rig.Lane) { rig.Edit(l, func(m *lnwire.TxSignatures) { m.Witnesses[0][0][9]++ }) },
		"no commitment":    func(l *rig.Lane) { rig.Replace(l, func(*lnwire.CommitmentSigned) []lnwire.Message { return nil }) },
		"key off the curve": func(l *rig.Lane) {
			rig.Edit(l, func(m *lnwire.SpliceAck) { m.FundingKey = curve.Point{2, 32: 5} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := standardPair(t)
			tamper(bob.Out)
			bob.Request(100_000, op.SpliceJoin)
			alice.Request(rig.Coin-100_000, op.SpliceNow)
			w.Advance(10 * time.Second)
			w.Must(len(rig.Sent[*lnwire.TxSignatures](alice.Out))+len(w.Chain.Mempool()) == 0, "alice has signed no input")
			rig.Equal(w, "status", alice.View().Status, op.ChannelOpen)
			w.Must(!alice.View().Paused, "the pause is over")
		})
	}
}

func TestHazard52OurReserveSuitsEveryPeer(t *testing.T) {
	// A peer may check the reserve of any side that adds an output or changes its balance, against
	// 1% of the new capacity.
	w, alice, bob := openWith(t, rig.Capacity, 0, nil)
	refusal := rig.Ask[op.Error](bob.Node, &op.RequestSplice{Key: w.Key(), Channel: bob.Alias, Amount: 5000, Mode: op.SpliceNow})
	w.Advance(rest)
	w.Must(strings.Contains(refusal.Message, "below its reserve"), "a splice-in that ends below the reserve is refused", refusal)
	bob.Out.Said()

	// Offline it cannot know what kind of peer it has, so that request is checked when its turn comes.
	bob.Wire.Cut()
	bob.Request(5000, op.SpliceNow)
	w.Heal()
	w.Advance(rest)
	rig.Equal(w, "a splice-in that ends below the reserve", bob.Splice().Status, op.SpliceFailed)
	bob.Out.Said("channel_reestablish channel_ready")

	spliceNow(w, bob, rig.Coin+1_000_000)
	w.Mine(3)
	v := alice.View()
	w.Must(v.Spendable <= v.Local-80_000_000, "alice keeps 1% of the new capacity", v)
}

func TestHazard55UpdatesRightAfterThePeersSignatures(t *testing.T) {
	w, alice, bob := standardPair(t)
	// Bob signs first and adds an HTLC at once, while Alice's signatures wait for her disk.
	bob.Out.HoldAt(lnwire.TypeTxSignatures)
	alice.Request(300_000, op.SpliceNow)
	w.Run()
	bob.Out.Inject(add(bob, 0, some))
	alice.Shard().Stalled = true
	w.Heal()
	alice.Shard().Stalled = false
	w.Run()
	alice.Wire.Civil()
	rig.Equal(w, "alice's HTLCs", alice.View().HTLCs, 1)
}

func TestHazard59WitnessesLeaveOutTheSharedInput(t *testing.T) {
	w, alice, bob := standardPair(t)
	spliceNow(w, alice, 300_000)
	for e, coins := range map[*rig.End]int{alice: 1, bob: 0} {
		m := rig.Last[*lnwire.TxSignatures](e.Out)
		w.Must(len(m.Witnesses) == coins && m.SharedSignature != nil, "only coins have witnesses", m)
	}
}

func TestHazard59SplicingNeedsBothFeatures(t *testing.T) {
	for _, only := range []lnwire.Feature{lnwire.Splice, lnwire.Quiesce} {
		w, alice, _ := rig.Pair(t, rig.Options{Features: lnwire.Features(nil).Offer(lnwire.Anchors, only)})
		refusal := rig.Ask[op.Error](alice.Node, &op.RequestSplice{Key: "k", Channel: alice.Alias, Amount: 50_000})
		rig.Equal(w, "code", refusal.Code, op.Unsupported)
	}
}
