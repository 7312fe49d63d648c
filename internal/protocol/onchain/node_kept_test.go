package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// lostTimeout has a hub publish the timeout of a forward, with both phones away, and then lose its disk. The payee has settled.
type lostTimeout struct {
	*race
	// early lacks the forward, and late has it.
	early, late rig.Disk
	// reconnect follows each restart of the hub.
	reconnect func()
}

func newLostTimeout(t *testing.T) *lostTimeout {
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	l := &lostTimeout{early: w.hub.Backup(), reconnect: w.Heal}
	p, expiry := w.hold(stake)
	l.race, l.late = &race{town: w, payment: p, expiry: expiry}, w.hub.Backup()
	w.payer.Wire.Cut()
	w.payee.Far.Pay(w.payee, 1000).Succeeds() // so that no backup has the commitment
	w.unheard(p)
	w.closeUnheard(w.payee)
	w.payee.Mute = true
	w.Mine(1)
	l.output = w.outputOf(w.closedBy(w.payee), stake)
	w.Chain.Hold(l.output)
	w.mineUntil(400, func() bool { return lastSpend(w.hub, l.output) != nil })
	l.timeout = lastSpend(w.hub, l.output)
	return l
}

// repaid returns the payee's balances in open channels, once all has been said and mined.
func (l *lostTimeout) repaid() (balances []ln.Msat) {
	l.payee.Mute = false
	if halted(l.hub) {
		l.hub.Recover()
	}
	for range 4 {
		l.hub.Crash()
		l.reconnect()
		l.Advance(2 * time.Minute)
		l.Mine(2 * chain.FinalDepth)
	}
	for _, c := range l.payee.Channels() {
		if c.Status == op.ChannelOpen {
			balances = append(balances, c.Local)
		}
	}
	return balances
}

func eachLostTimeout(t *testing.T, test func(*lostTimeout, func())) {
	t.Parallel()
	for name, restore := range map[string]func(*lostTimeout){
		"the seed":                  func(l *lostTimeout) { l.hub.RestoreSeed(1) },
		"a backup without the HTLC": func(l *lostTimeout) { l.hub.RollBack(l.early) },
		"a backup with the HTLC":    func(l *lostTimeout) { l.hub.RollBack(l.late) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLostTimeout(t)
			test(l, func() { restore(l) })
		})
	}
}

func TestARestoredHubRepaysAForwardThatItsLostTimeoutTakesBack(t *testing.T) {
	eachLostTimeout(t, func(l *lostTimeout, restore func()) {
		l.forceClose(l.payer)
		restore()
		l.Heal()
		l.mineUntil(30, func() bool { return l.status(l.payer, l.payment) == op.PaymentSucceeded })
		l.Mine(delay + onchain.ForgetDepth + 10) // until nothing else keeps the payee's close on record
		l.force(l.timeout)
		require.Equal(l.t, []ln.Msat{stake.Msat()}, l.repaid())
		require.Equal(l.t, op.InvoicePaid, invoiceOf(l.payee, l.payment).Status)
	})
}

func TestARestoredHubKeepsNoForwardThatItsLostTimeoutHadTakenBack(t *testing.T) {
	eachLostTimeout(t, func(l *lostTimeout, restore func()) {
		l.forceClose(l.payer)
		l.force(l.timeout)
		restore()
		if balances := l.repaid(); l.status(l.payer, l.payment) == op.PaymentSucceeded {
			require.Equal(l.t, []ln.Msat{stake.Msat()}, balances)
		} else {
			require.Empty(l.t, balances)
		}
	})
}

func TestARestoredHubRepaysNoForwardWhosePayerIsRefunded(t *testing.T) {
	eachLostTimeout(t, func(l *lostTimeout, restore func()) {
		l.forceClose(l.payer)
		l.hub.Stop()
		l.Mine(500)
		require.Equal(l.t, op.PaymentFailed, l.status(l.payer, l.payment))
		restore()
		l.Heal()
		l.Mine(1)
		l.force(l.timeout)
		require.Empty(l.t, l.repaid())
	})
}

func TestARestoredHubRepaysAForwardThatItCollectsOffChain(t *testing.T) {
	t.Parallel()
	l := newLostTimeout(t)
	l.hub.Restore(l.late)
	l.Heal()
	l.Mine(3)
	require.Equal(t, op.PaymentSucceeded, l.status(l.payer, l.payment))
	require.Equal(t, op.ChannelOpen, l.payer.View().Status)
	l.force(l.timeout)
	require.Equal(t, []ln.Msat{stake.Msat()}, l.repaid())
}
