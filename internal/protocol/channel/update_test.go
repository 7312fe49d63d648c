package channel_test

import (
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestPayBothWays(t *testing.T) {
	_, alice, bob := standardPair(t)
	alice.Pay(bob, some).Succeeds()
	alice.Out.Said("update_add_htlc commitment_signed revoke_and_ack revoke_and_ack commitment_signed")
	bob.Out.Said("revoke_and_ack commitment_signed update_fulfill_htlc commitment_signed revoke_and_ack")
	bob.Pay(alice, 3*some).Succeeds()
	alice.Agree(0)
	alice.Owns(half + 2*some)
}

func TestARefusedPaymentComesBack(t *testing.T) {
	w, alice, bob := standardPair(t)
	p := alice.Hold(bob, some)
	w.Run()
	rig.Equal(w, "in flight", alice.View().InFlight, some)
	rig.Equal(w, "outputs", len(bob.Commitments()[0].Tx.TxOut), 5)
	p.Cancel()
	p.Fails(op.Rejected)
	alice.Agree(0)
	alice.Owns(half)
}

func TestFractionsOfASatoshiAreKeptAndRoundedDownOnChain(t *testing.T) {
	w, alice, bob := standardPair(t)
	for _, amount := range []ln.Msat{1, 999, 353_999, 354_001, 1_234_567} {
		alice.Pay(bob, amount).Succeeds()
	}
	spliceNow(w, bob, 100_000)
	w.Mine(3)
	bob.Owns(half + 1_943_567 + 100_000_000)
	rig.Equal(w, "bob's output", bob.Commitments()[0].ToLocal, 1_101_943)
	rig.Equal(w, "alice's output", alice.Commitments()[0].ToLocal, 998_056-1405-660)
}

func TestSpendableIsExact(t *testing.T) {
	spendableIsExact(t, rig.Released())
	spendableIsExact(t, rig.Standard())
}

func spendableIsExact(t *testing.T, features lnwire.Features) {
	t.Helper()
	for _, opener := range []bool{true, false} {
		w, payer, payee := rig.Pair(t, rig.Options{Features: features})
		if !opener {
			payer, payee = payee, payer
		}
		most := payer.View().Spendable
		receivable := payee.View().Receivable
		w.Must(receivable <= half-20_000_000 && receivable > half-26_000_000, "a reserve of 1% and little else is kept", receivable)
		if opener {
			fee := bolt3.Cost(payer.View().CommitFeeRate, 1+30)
			rig.Equal(w, "what is left beside the fee for another implementation's 30 HTLCs", most, half-20_000_000-fee.Msat())
		} else {
			rig.Equal(w, "what the other end can receive", receivable, most)
		}
		payer.Pay(payee, most+1).Fails(op.InsufficientFunds)
		payer.Out.Said()
		payer.Pay(payee, most).Succeeds()
		payer.Pay(payee, 1).Fails(op.InsufficientFunds)
		// A drained opener must still be able to pay the fee for what it receives.
		payee.Pay(payer, some).Succeeds()
		payer.Agree(0)
	}
}

func TestThePeersLimitsAreKept(t *testing.T) {
	w, alice, bob := openWith(t, rig.Capacity, half, func(_, fromBob *rig.Lane) {
		rig.Edit(fromBob, func(m *lnwire.AcceptChannel) {
			m.MaxAcceptedHTLCs, m.MaxInFlight, m.HTLCMinimum = 2, uint64(4*some), 5000
		})
	})
	w.Must(alice.Pay(bob, 4999).Failure() != nil, "a payment below the minimum fails")
	alice.Pay(bob, 4*some+1).Fails(op.InsufficientFunds)
	first := alice.Hold(bob, 3*some)
	w.Run()
	alice.Pay(bob, some+1).Fails(op.Busy)
	alice.Hold(bob, 5000)
	w.Run()
	alice.Pay(bob, 5000).Fails(op.Busy)
	first.Settle()
	first.Succeeds()
	alice.Pay(bob, 5000).Succeeds()
}

func TestAFullChannelCanBeSpliced(t *testing.T) {
	t.Parallel()
	t.Run("with our own kind", func(t *testing.T) {
		w, alice, _ := rig.Pair(t, rig.Options{Features: rig.Released(), Roomy: true})
		spliceWhenFull(w, alice, 483)
	})
	t.Run("with another implementation", func(t *testing.T) {
		w, o := rig.New(t, 1), rig.Options{Features: rig.Standard(), Roomy: true}
		w.Chain.SetFeeRate(ln.MinFeeRate) // since no cut would go that low
		a, b := w.Node("alice", o), w.Node("bob", o)
		w.Fund([]*rig.Node{a, b}, rig.Coin, rig.Coin, rig.Coin)
		// At that rate the other side may add only so many before the opener has seen them.
		spliceWhenFull(w, w.Open(a, rig.Capacity, rig.Half.Msat(), b)[0], 242, 241)
	})
}

func spliceWhenFull(w *rig.World, alice *rig.End, bursts ...int) {
	bob := alice.Far
	w.Burst = true
	w.Chain.SetFeeRate(ln.MinFeeRate) // at which these are worth claiming
	var held []*rig.Payment
	for _, burst := range bursts {
		for range burst {
			held = append(held, alice.Hold(bob, 600_000), bob.Hold(alice, 600_000))
		}
		w.Run()
	}
	rig.Equal(w, "HTLCs", alice.View().HTLCs, 2*483)
	alice.Pay(bob, 600_000).Fails(op.Busy)
	bob.Pay(alice, 600_000).Fails(op.Busy)
	spliceNow(w, alice, 100_000)
	for _, p := range held {
		p.Settle()
	}
	for _, p := range held {
		p.Succeeds()
	}
	alice.Agree(1)
}

func TestTheCommitmentFeeFollowsTheMarket(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{Features: lowFees})
	w.Chain.SetFeeRate(300)
	bob.Pay(alice, some).Succeeds()
	rig.Equal(w, "rate after a payment", bob.View().CommitFeeRate, 300)
	w.Chain.SetFeeRate(2000)
	w.Mine(1)
	rig.Equal(w, "rate of an idle channel after a spike", bob.View().CommitFeeRate, 2000)
	rig.Equal(w, "bob's fee updates", len(rig.Sent[*lnwire.UpdateFee](bob.Out)), 0)
	rig.Equal(w, "alice's output", alice.Commitments()[0].ToLocal, rig.Half+some.Sat()-2248-660)
	alice.Agree(0)
}

func TestNoFeeIsRaisedBeyondTheBalanceWithAnotherImplementation(t *testing.T) {
	w, alice, bob := standardPair(t)
	alice.Pay(bob, alice.View().Spendable).Succeeds()
	rate := bob.View().CommitFeeRate
	w.Chain.SetFeeRate(100_000)
	w.Mine(1)
	bob.Pay(alice, 1000).Succeeds()
	rig.Equal(w, "rate", bob.View().CommitFeeRate, rate)
	alice.Agree(0)
}

func TestHazard44NoFeeIsRaisedBeyondTheBalance(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{Features: lowFees})
	w.Chain.SetFeeRate(300)
	alice.Pay(bob, some).Succeeds()
	alice.Pay(bob, alice.View().Spendable).Succeeds()
	w.Chain.SetFeeRate(100_000)
	w.Mine(1)
	bob.Pay(alice, 1000).Succeeds()
	rig.Equal(w, "rate", bob.View().CommitFeeRate, 300)
	alice.Agree(0)
}

func add(e *rig.End, id uint64, amount ln.Msat) *lnwire.UpdateAddHTLC {
	return &lnwire.UpdateAddHTLC{On: e.On, HTLC: id, Amount: amount, Expiry: 500, Onion: make([]byte, lnwire.OnionSize)}
}

func TestABadUpdateCostsOnlyTheConnection(t *testing.T) {
	one := func(m lnwire.Message) []lnwire.Message { return []lnwire.Message{m} }
	// Each end has one HTLC pending, number 0.
	for name, bad := range map[string]func(alice *rig.End) []lnwire.Message{
		"zero amount":      func(e *rig.End) []lnwire.Message { return one(add(e, 1, 0)) },
		"skipped id":       func(e *rig.End) []lnwire.Message { return one(add(e, 2, some)) },
		"repeated id":      func(e *rig.End) []lnwire.Message { return one(add(e, 0, some)) },
		"over the balance": func(e *rig.End) []lnwire.Message { return one(add(e, 1, half)) },
		"into the reserve": func(e *rig.End) []lnwire.Message { return one(add(e, 1, half-some-20_000_000)) },
		"all the money":    func(e *rig.End) []lnwire.Message { return one(add(e, 1, ln.MaxMoney.Msat())) },
		"too many": func(e *rig.End) (all []lnwire.Message) {
			for id := range uint64(483) {
				all = append(all, add(e, id+1, 1))
			}
			return all
		},
		"expiry as a time": func(e *rig.End) []lnwire.Message {
			m := add(e, 1, some)
			m.Expiry = 500_000_000
			return one(m)
		},
		"wrong preimage": func(e *rig.End) []lnwire.Message { return one(&lnwire.UpdateFulfillHTLC{On: e.On}) },
		"unknown HTLC":   func(e *rig.End) []lnwire.Message { return one(&lnwire.UpdateFailHTLC{On: e.On, HTLC: 1}) },
		"failed twice": func(e *rig.End) []lnwire.Message {
			return []lnwire.Message{&lnwire.UpdateFailHTLC{On: e.On}, &lnwire.UpdateFailHTLC{On: e.On}}
		},
		"malformed without BADONION": func(e *rig.End) []lnwire.Message { return one(&lnwire.UpdateFailMalformedHTLC{On: e.On, Code: 5}) },
		"fee too low":                func(e *rig.End) []lnwire.Message { return one(&lnwire.UpdateFee{On: e.On, FeeRate: 252}) },
		"forged signature":           func(e *rig.End) []lnwire.Message { return one(&lnwire.CommitmentSigned{On: e.On}) },
		"unasked revocation":         func(e *rig.End) []lnwire.Message { return one(&lnwire.RevokeAndAck{On: e.On}) },
		"batch of 21":                func(e *rig.End) []lnwire.Message { return one(&lnwire.StartBatch{On: e.On, Size: 21}) },
		"update inside a batch": func(e *rig.End) []lnwire.Message {
			return []lnwire.Message{&lnwire.StartBatch{On: e.On, Size: 2, MessageType: new(lnwire.TypeCommitmentSigned)}, add(e, 1, some)}
		},
		"second reestablish":  func(e *rig.End) []lnwire.Message { return one(&lnwire.ChannelReestablish{On: e.On}) },
		"splice without stfu": func(e *rig.End) []lnwire.Message { return one(&lnwire.SpliceInit{On: e.On, FeeRate: market}) },
		"unasked stfu":        func(e *rig.End) []lnwire.Message { return one(&lnwire.Stfu{On: e.On}) },
		"unasked turn":        func(e *rig.End) []lnwire.Message { return one(&lnwire.TxComplete{On: e.On}) },
		"unasked close":       func(e *rig.End) []lnwire.Message { return one(&lnwire.ClosingSigned{On: e.On}) },
		"roll call":           func(e *rig.End) []lnwire.Message { return one(&lnwire.RollCall{On: e.On}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, alice, bob := standardPair(t)
			there, back := alice.Hold(bob, some), bob.Hold(alice, 2*some)
			w.Run()
			alice.Out.Inject(bad(alice)...)
			warned(w, bob)
			w.Heal()
			there.Settle()
			back.Settle()
			there.Succeeds()
			back.Succeeds()
			alice.Agree(0)
			alice.Owns(half + some)
		})
	}
}

func TestOnlyTheOpenerSetsTheFee(t *testing.T) {
	w, alice, bob := standardPair(t)
	bob.Out.Inject(&lnwire.UpdateFee{On: bob.On, FeeRate: 2000})
	warned(w, alice)
}

func TestFeeUpdatesAreBounded(t *testing.T) {
	w, alice, bob := standardPair(t)
	update := &lnwire.UpdateFee{On: alice.On, FeeRate: 2000}
	for range 32 {
		alice.Out.Inject(update)
	}
	w.Run()
	bob.Out.Said()
	alice.Out.Inject(update)
	warned(w, bob)
	w.Heal()
	paysBothWays(alice)
	alice.Agree(0)
	rig.Equal(w, "rate", bob.View().CommitFeeRate, market)
}

func TestABadRevocationIsRefused(t *testing.T) {
	for _, spoil := range []func(*lnwire.RevokeAndAck){
		func(m *lnwire.RevokeAndAck) { m.Secret[4]++ },
		func(m *lnwire.RevokeAndAck) { m.NextPoint = curve.Point{2, 32: 5} },
	} {
		w, alice, bob := standardPair(t)
		rig.Edit(bob.Out, spoil)
		p := alice.Pay(bob, some)
		warned(w, alice)
		w.Heal()
		p.Succeeds()
	}
}

func TestHazard42HighSOnACommitmentOrAnHTLC(t *testing.T) {
	for _, spoil := range []func(*lnwire.CommitmentSigned){
		func(m *lnwire.CommitmentSigned) { m.Signature = highS(m.Signature) },
		func(m *lnwire.CommitmentSigned) { m.HTLCSignatures[0] = highS(m.HTLCSignatures[0]) },
		func(m *lnwire.CommitmentSigned) { m.HTLCSignatures = nil },
	} {
		w, alice, bob := standardPair(t)
		rig.Edit(alice.Out, spoil)
		alice.Pay(bob, some)
		warned(w, bob)
		bob.Out.Said("warning")
		rig.Equal(w, "bob's commitment", bob.View().LocalNumber, 0)
	}
}

func TestHazard43DustIsCapped(t *testing.T) {
	t.Parallel()
	w, alice, bob := roomyPair(t)
	w.Burst = true
	// Each end stays under its own cap of 100,000 sat, and together they would pass it.
	var payments []*rig.Payment
	for range 200 {
		payments = append(payments, alice.Hold(bob, 350_000), bob.Hold(alice, 350_000))
	}
	w.Run()
	inFlight := alice.View().InFlight
	w.Must(inFlight > 0 && inFlight <= 100_000_000, "the dust in flight is under the cap", inFlight)
	for _, p := range payments {
		w.Must(p.Answer == nil || p.Failure().Code.Retryable(), "a refusal is retryable", p.Answer)
	}
	for range 300 {
		alice.Hold(bob, 350_000)
	}
	w.Run()
	rig.Equal(w, "HTLCs", alice.View().HTLCs, 285)
	alice.Pay(bob, some).Succeeds()
}

func TestHazard43AnInflatedFeeIsRefused(t *testing.T) {
	w, alice, bob := standardPair(t)
	alice.Out.Inject(&lnwire.UpdateFee{On: alice.On, FeeRate: 100 * market})
	warned(w, bob)
	rig.Equal(w, "rate", bob.View().CommitFeeRate, market)
}

func TestAFeeThatNoServerBroadcastsIsRefusedEvenAsARepeat(t *testing.T) {
	w := rig.New(t, 1)
	us, peer := w.Node("us", rig.Options{}), w.Node("peer", rig.Options{})
	w.Fund([]*rig.Node{peer}, 30_000_000)
	theirs := w.Open(peer, 25_000_000, 0, us)[0]
	us.Crash()
	w.Heal()
	theirs.Out.Inject(&lnwire.UpdateFee{On: theirs.On, FeeRate: ln.SatPerVByte(12_000)})
	w.Run()
	rig.Equal(w, "warnings", len(rig.Sent[*lnwire.Warning](theirs.Far.Out)), 1)
}

func TestHazard57NewerFeaturesAndRecordsAreIgnored(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{Features: rig.Standard().Offer(40, 80)})
	rig.Edit(alice.Out, func(m *lnwire.UpdateAddHTLC) { m.Extra = []lnwire.Record{{Type: 1, Value: []byte{7}}} })
	rig.Edit(bob.Out, func(m *lnwire.UpdateFulfillHTLC) { m.Extra = []lnwire.Record{{Type: 3, Value: make([]byte, 920)}} })
	alice.Pay(bob, some).Succeeds()
	spliceNow(w, alice, 100_000)
	alice.Agree(1)
	alice.Wire.Civil()
}

func TestAFulfillmentPayloadOver32KiBFailsTheChannel(t *testing.T) {
	for size, errors := range map[int]int{32 << 10: 0, 32<<10 + 1: 1} {
		w, alice, bob := standardPair(t)
		rig.Edit(bob.Out, func(m *lnwire.UpdateFulfillHTLC) { m.Extra = []lnwire.Record{{Type: 3, Value: make([]byte, size)}} })
		alice.Pay(bob, some).Succeeds()
		rig.Equal(w, "errors", min(1, len(rig.Sent[*lnwire.Error](alice.Out))), errors)
	}
}

func TestAnUnreadableOnionIsFailedAsMalformed(t *testing.T) {
	_, alice, bob := standardPair(t)
	rig.Edit(alice.Out, func(m *lnwire.UpdateAddHTLC) { m.Onion[100]++ })
	if alice.Pay(bob, some).Failure() == nil {
		t.Fatal("the payment succeeded")
	}
	rig.Last[*lnwire.UpdateFailMalformedHTLC](bob.Out)
	alice.Agree(0)
	alice.Owns(half)
}

func TestNobodyIsSentMoreThanTheOpenerCanPayFeesFor(t *testing.T) {
	openerCanPayFees(t, rig.Released())
	openerCanPayFees(t, rig.Standard())
}

func openerCanPayFees(t *testing.T, features lnwire.Features) {
	t.Helper()
	w, alice, bob := rig.Pair(t, rig.Options{Features: features})
	alice.Pay(bob, alice.View().Spendable).Succeeds()
	for range 30 {
		bob.Hold(alice, some)
	}
	w.Run()
	bob.Pay(alice, some).Fails(op.Busy)
	w.Must(alice.Commitments()[0].ToLocal >= 20_000, "alice still has her reserve", alice.Commitments()[0].ToLocal)
	alice.Agree(0)
}
