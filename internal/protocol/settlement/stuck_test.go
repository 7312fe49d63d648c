package settlement_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/wallet"
)

func TestASpliceThatTheHubWithholdsRaisesAnAlarm(t *testing.T) {
	h := queued(t, 1)
	p := h.phones[0]
	h.hub.Mute = true
	h.settle(brief)
	h.Mine(143)
	rig.Equal(h.World, "the alarm", p.View().Alarm, "")
	h.Mine(1)
	h.Must(strings.Contains(p.View().Alarm, "not been mined"), "the phone says what to do", p.View())

	rig.Ask[op.Channel](p.Node, &op.Close{Channel: p.Alias, Force: true})
	h.Mine(10)
	h.Must(p.Splice().Status == op.SpliceFailed && p.Wallet().Reserved == 0, "a force-close frees its coin", p.Splice(), p.Wallet())
}

func TestNoRequestWaitsForEverBehindADeadStandardSplice(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	cheat, honest := h.phones[0], h.phones[0].Far
	cheat.Mute, h.hub.Mute = true, true
	cheat.Request(in, op.SpliceNow)
	h.Advance(brief)
	for _, in := range cheat.Broadcast[0].TxIn {
		if len(in.Witness) == 2 {
			h.spendElsewhere(cheat, wallet.Coin{OutPoint: in.PreviousOutPoint, Amount: rig.Coin, Key: curve.Point(in.Witness[1])})
		}
	}
	h.Mine(3)
	h.Must(strings.Contains(honest.View().Alarm, "spent elsewhere"), "the alarm is raised", honest.View())
	honest.Request(out, op.SpliceAuto)
	h.Must(strings.Contains(honest.Splice().Reason, "spent elsewhere"), "a new request says what it waits for", honest.Splice())
	h.Mine(144)
	rig.Equal(h.World, "status", honest.Splice().Status, op.SpliceFailed)
	honest.Pay(cheat, some).Succeeds()
}

func TestAMemberGetsItsCoinBackFromASettlementThatIsWithheld(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	before := p.Wallet().Spendable
	h.request(p)
	h.hub.Mute = true
	h.settle(brief)
	p.Wire.Cut()
	for range 160 {
		h.Mine(1)
		h.Advance(time.Minute)
	}
	rig.Equal(h.World, "the cancelled request", rig.Ask[op.Splice](p.Node, &op.CancelSplice{Channel: p.Alias}).Status, op.SpliceCancelled)
	h.Must(p.Wallet().Spendable > before-2000, "the coin is back", p.Wallet())
}

func TestARecalledSpliceInShowsOnce(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	before := p.Wallet().Spendable
	h.request(p)
	h.settle(brief)
	h.Chain.SetFeeRate(3 * market)
	h.Chain.Hold(p.View().Funding)
	p.Mute = true
	for range 150 {
		h.Mine(1)
		h.Advance(time.Minute)
	}
	h.Must(p.Wallet().Reserved > 0, "the coin stays while the settlement is in the mempool")
	h.Mine(2016 - 150)
	w, totals := p.Wallet(), p.Groups[1].Ask(&op.GetTotals{}).(*op.Totals)
	h.Must(w.Reserved == 0 && w.Pending > 0, "the coin is on its way back", *w)
	h.Must(w.Spendable+w.Pending+totals.PendingIn <= before, "it counts once", *w, totals.PendingIn)
}

func TestAMembersSpliceOutToItsWalletShowsOnce(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	before := p.Wallet().Spendable
	for _, script := range [][]byte{nil, chaintest.Anyone, nil} {
		rig.Ask[op.Splice](p.Node, &op.RequestSplice{Key: h.Key(), Channel: p.Alias, Amount: out / 2, Script: script})
	}
	h.settle(brief)
	// The last answer of a shard may be from before a block that the wallet has read.
	unshown := p.Groups[1].Ask(&op.GetTotals{}).(*op.Totals).Unshown
	for range 2 {
		w := p.Wallet()
		for _, u := range unshown {
			w.Show(u)
		}
		rig.Equal(h.World, "the wallet", w.Spendable+w.Pending+w.Reserved, before-out)
		h.Mine(1)
	}
}

func TestAMembersSpliceInShowsOnce(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	before := p.Wallet().Spendable
	h.request(p)
	h.settle(brief)
	for range 2 {
		w, totals := p.Wallet(), p.Groups[1].Ask(&op.GetTotals{}).(*op.Totals)
		for _, u := range totals.Unshown {
			w.Show(u)
		}
		rig.Equal(h.World, "the sum", w.Spendable+w.Pending+w.Reserved+totals.PendingIn, before-p.Splice().Fee)
		h.Mine(1)
	}
}

func TestAMemberLeavesItsCoinInASettlementThatIsOnlySlow(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	h.request(p)
	h.settle(brief)
	sent := h.Chain.Mempool()
	h.hub.Stop()
	p.Wire.Cut()
	h.Chain.SetFeeRate(8 * market)
	h.Mine(200)
	h.Must(len(sent) == 1 && slices.Equal(h.Chain.Mempool(), sent), "the settlement still waits")
	h.Chain.SetFeeRate(market)
	h.Mine(1)
	h.Heal()
	h.Mine(3)
	rig.Equal(h.World, "status", p.Splice().Status, op.SpliceLocked)
}

func TestAMembersCoinComesBackWithinItsFeeLimit(t *testing.T) {
	const limit = 1300
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	before := p.Wallet().Spendable
	rig.Ask[op.Splice](p.Node, &op.RequestSplice{Key: h.Key(), Channel: p.Alias, Amount: 200_000, FeeLimit: limit})
	h.Run()
	h.hub.Mute = true
	h.settle(brief)
	h.hub.Stop()
	p.Wire.Cut()
	h.Chain.SetFeeRate(8 * market)
	h.Mine(150)
	h.Must(len(h.Chain.Mempool()) == 1, "the return waits for the market")
	p.Crash()
	h.Mine(20)
	h.Chain.SetFeeRate(market)
	h.Mine(3)
	rig.Equal(h.World, "what the wallet has", p.Wallet().Spendable, before-limit)
}
