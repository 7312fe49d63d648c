package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

// cancelling returns the code of a cancel's refusal.
func cancelling(w *rig.World, e *rig.End) op.Code {
	call := e.Call(&op.CancelSplice{Channel: e.Alias})
	w.Run()
	return rig.Answer[op.Error](w, call).Code
}

func TestAHalfSignedSpliceInIsWithdrawnWithoutThePeer(t *testing.T) {
	t.Parallel()
	for _, lost := range []lnwire.Type{lnwire.TypeCommitmentSigned, lnwire.TypeTxSignatures} {
		for _, want := range []op.SpliceStatus{op.SpliceFailed, op.SpliceCancelled} {
			w, alice, bob := standardPair(t)
			before := alice.Wallet().Spendable
			bob.Out.HoldAt(lost)
			alice.Request(300_000, op.SpliceNow)
			w.Run()
			alice.Wire.Cut()
			w.Run()
			if want == op.SpliceCancelled {
				w.Mine(35)
				rig.Equal(w, "a cancel while the peer has time to finish", cancelling(w, alice), op.Conflict)
				w.Mine(1)
				rig.Equal(w, "a cancel after that", cancelling(w, alice), op.NoAnswer)
			} else {
				w.Mine(144)
			}
			alice.Crash()
			w.Mine(4)
			wallet := alice.Wallet()
			w.Must(alice.Splice().Status == want && wallet.Reserved+wallet.Pending == 0 && wallet.Spendable > before-1000, "her coin is free", alice.Splice(), wallet)

			for range 5 {
				w.Heal()
				w.Advance(time.Minute)
				w.Mine(1)
			}
			alice.Agree(0)
			w.Must(alice.View().Capacity < rig.Capacity && alice.View().Capacity > rig.Capacity-2000, "a replacement without her coin has ended it", alice.View())
			paysBothWays(alice)
		}
	}
}

// The peer is not spliced, and returns just after Alice has begun to spend her coin back.
func TestASpliceInWhoseCoinIsOnItsWayBackCanStillBeSigned(t *testing.T) {
	t.Parallel()
	for _, lost := range []lnwire.Type{lnwire.TypeCommitmentSigned, lnwire.TypeTxSignatures} {
		for _, spliceWins := range []bool{false, true} {
			w, alice, bob := standardPair(t)
			before := alice.Wallet().Spendable
			bob.Out.HoldAt(lost)
			alice.Request(300_000, op.SpliceNow)
			w.Run()
			alice.Wire.Cut()
			w.Mine(144)
			alice.Crash()
			w.Must(len(w.Chain.Mempool()) == 1 && alice.Splice().Status == op.SpliceNegotiating, "the request stays while its coin's return is not final", alice.Splice())
			w.Heal()
			w.Advance(3 * time.Second)
			paysBothWays(alice)
			if spliceWins {
				w.Must(w.Chain.Force(bob.Broadcast[len(bob.Broadcast)-1]) == nil, "Bob has the whole splice")
			}
			reunite(w)
			reunite(w)
			alice.Agree(0)
			rig.Equal(w, "status", alice.Splice().Status, op.SpliceLocked)
			rig.Equal(w, "capacity", alice.View().Capacity, rig.Capacity+300_000)
			wallet := alice.Wallet()
			w.Must(wallet.Reserved+wallet.Pending == 0 && wallet.Spendable > before-300_000-alice.Splice().Fee-1000, "it has been paid once", wallet)
			paysBothWays(alice)
		}
	}
}

// The peer is not spliced, and returns just after the cancel, or just after the coin's return is mined. After 144 blocks that had begun already.
func TestACancelledSpliceInPausesNoOtherImplementation(t *testing.T) {
	t.Parallel()
	for _, blocks := range []int{36, 144} {
		for _, want := range []op.SpliceStatus{op.SpliceCancelled, op.SpliceLocked} {
			w, alice := halfSignedSpliceIn(t, rig.Options{Features: rig.Standard()})
			w.Mine(blocks)
			rig.Equal(w, "the cancel", cancelling(w, alice), op.NoAnswer)
			if want == op.SpliceCancelled {
				w.Mine(1)
			}
			alice.Crash()
			w.Heal()
			w.Advance(rest)
			paysBothWays(alice)
			rig.Equal(w, "its repeat", cancelling(w, alice), op.NoAnswer)
			reunite(w)
			reunite(w)
			alice.Agree(0)
			rig.Equal(w, "status", alice.Splice().Status, want)
			rig.Equal(w, "whether her coin has stayed out", alice.View().Capacity < rig.Capacity, want == op.SpliceCancelled)
			rig.Equal(w, "what her wallet holds back", alice.Wallet().Reserved+alice.Wallet().Pending, 0)
		}
	}
}

func TestASpliceInThatFormat7HasCancelledIsNotSignedWhileItCanConfirm(t *testing.T) {
	t.Parallel()
	for _, lost := range []lnwire.Type{lnwire.TypeCommitmentSigned, lnwire.TypeTxSignatures} {
		for _, blocks := range []int{36, 144} {
			w, alice, bob := standardPair(t)
			before := alice.Wallet().Spendable
			bob.Out.HoldAt(lost)
			alice.Request(300_000, op.SpliceNow)
			w.Run()
			alice.Wire.Cut()
			w.Run()
			w.Mine(blocks)
			rig.Equal(w, "the cancel", cancelling(w, alice), op.NoAnswer)
			alice.Tamper((*channel.Channel).CancelAsInFormat7)
			w.Heal()
			w.Advance(3 * time.Second)
			w.Must(len(rig.Sent[*lnwire.TxSignatures](alice.Out)) == 0, "Alice has not signed")
			w.Mine(4)
			wallet := alice.Wallet()
			w.Must(wallet.Reserved+wallet.Pending == 0 && wallet.Spendable > before-1000, "her coin is free", wallet)
			reunite(w)
			reunite(w)
			alice.Agree(0)
			w.Must(alice.View().Capacity < rig.Capacity && alice.View().Capacity > rig.Capacity-2000, "a replacement without her coin has ended it", alice.View())
			paysBothWays(alice)
		}
	}
}

func TestABumpWithoutARequestKeepsToItsLimit(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	spliceNow(w, alice, 100_000)
	try := func(rate ln.FeeRate, limit ln.Sat) any {
		call := bob.Call(&op.BumpSplice{Channel: bob.Alias, FeeRate: rate, FeeLimit: limit})
		w.Advance(rest)
		return call.Answer
	}
	w.Must(isError(try(4*market, 2000)), "the limit binds")
	alice.Agree(1)
	w.Must(!isError(try(4*market, 4000)), "a higher one lets it through")
	alice.Agree(2)
}

func isError(answer any) bool {
	_, is := answer.(*op.Error)
	return is
}

func TestABumpWithoutARequestHasADefaultLimit(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	rig.Ask[op.Splice](alice.Node, &op.RequestSplice{Key: w.Key(), Channel: alice.Alias, Amount: -10_000, Mode: op.SpliceNow, FeeLimit: 100_000})
	w.Advance(rest)
	call := orderBump(bob, 10*market)
	w.Advance(rest)
	rig.Equal(w, "code", rig.Answer[op.Error](w, call).Code, op.Rejected)
}

func TestAProposalThatIsRefusedForNowIsMadeAgain(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	bob.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
		if ack, ok := m.(*lnwire.SpliceAck); ok {
			m = &lnwire.TxAbort{On: ack.On, Data: []byte("the channel's funding is not confirmed yet")}
		}
		return []lnwire.Message{m}
	}
	alice.Request(-50_000, op.SpliceNow)
	w.Advance(10 * time.Minute)
	rig.Equal(w, "status", alice.Splice().Status, op.SpliceQueued)
	rig.Equal(w, "pauses within one block", len(rig.Events[op.Pause](alice.Node)), 4)
	w.Heal()
	w.Mine(1)
	w.Advance(rest)
	alice.Agree(1)
	rig.Equal(w, "its reason once it is signed", alice.Splice().Reason, "")
}

func TestManyCoinsFitThePauseOfASlowLink(t *testing.T) {
	t.Parallel()
	for _, both := range []bool{false, true} {
		w, alice, bob := rig.Pair(t, rig.Options{})
		for range 20 {
			w.Fund([]*rig.Node{alice.Node, bob.Node}, 100_000)
		}
		const all = 3*rig.Coin + 1_900_000
		alice.Wire.Delay = 150 * time.Millisecond
		if both {
			bob.Request(all, op.SpliceJoin)
		}
		alice.Request(all-rig.Capacity, op.SpliceNow)
		w.Advance(10 * time.Second)
		alice.Agree(1)
		rig.Equal(w, "pauses", len(rig.Events[op.Pause](alice.Node)), 1)
		w.Must(len(rig.Sent[*lnwire.TxAddInput](alice.Out)) > 20 && both == (len(rig.Sent[*lnwire.TxAddInput](bob.Out)) > 20), "the coins were many")
		alice.Wire.Civil()
	}
}

func TestAHalfSignedSpliceOutIsWithdrawnWithoutThePeer(t *testing.T) {
	for _, lost := range []lnwire.Type{lnwire.TypeCommitmentSigned, lnwire.TypeTxSignatures} {
		t.Run(lost.String(), func(t *testing.T) {
			everywhere(t, 10, func(t *testing.T, strike func(*rig.World, *rig.End)) {
				w, alice, bob := rig.Pair(t, rig.Options{})
				bob.Out.HoldAt(lost)
				alice.Request(-300_000, op.SpliceNow)
				w.Run()
				alice.Wire.Cut()
				if lost == lnwire.TypeTxSignatures {
					w.Mine(144)
					rig.Equal(w, "status", alice.Splice().Status, op.SpliceFailed)
				} else {
					w.Mine(36)
					rig.Equal(w, "status", rig.Ask[op.Splice](alice.Node, &op.CancelSplice{Channel: alice.Alias}).Status, op.SpliceCancelled)
				}
				withdrawn := alice.View().Candidates[0].Funding.Hash

				strike(w, alice)
				w.Heal()
				calm(w)
				for range 5 {
					w.Mine(1)
					w.Advance(rest)
				}
				alice.Agree(0)
				w.Must(alice.View().Capacity > rig.Capacity-2000, "nothing has left but a fee", alice.View())
				for _, m := range rig.Sent[*lnwire.TxSignatures](alice.Out) {
					w.Must(m.TxID != withdrawn, "Alice has never signed it")
				}
				paysBothWays(alice)
			})
		})
	}
}
