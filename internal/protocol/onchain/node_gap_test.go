package onchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/lab/rig"
)

// hearing is how long a peer has to speak after a gap in our running.
const hearing = time.Minute

// catchUp has a ChainUnsynced node's server reach the tip one block at a time.
func (w *town) catchUp(n *rig.Node, from int32, each time.Duration) {
	for range w.height() - from {
		n.Reveal()
		w.Advance(each)
	}
	n.See()
	w.Run()
}

func TestCatchingUpDoesNotUseUpAnOldPhonesWait(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(w *town, old rig.Disk){
		"on a server that is syncing slowly": func(w *town, old rig.Disk) {
			from := w.height()
			w.payee.Lose(rig.Syncing)
			w.Mine(300 + 2*w.window())
			w.payee.Restore(old)
			w.forceClose(w.payee)
			w.catchUp(w.payee.Node, from, 2*time.Second)
		},
		"on one that does not know that it is behind": func(w *town, old rig.Disk) {
			from := w.height()
			w.payee.Lose(rig.Stalled)
			w.Mine(300 + 2*w.window())
			w.Advance(time.Hour)
			w.payee.Restore(old)
			w.forceClose(w.payee)
			w.catchUp(w.payee.Node, from, 10*time.Millisecond)
		},
		"with the order given after catching up": func(w *town, old rig.Disk) {
			w.payee.Lose(rig.Syncing)
			w.Mine(300 + 2*w.window())
			w.payee.Restore(old)
			w.Run()
			w.payee.See()
			w.forceClose(w.payee)
		},
		"and is then switched off": func(w *town, old rig.Disk) {
			w.payee.Restore(old)
			w.forceClose(w.payee)
			w.payee.Stop()
			w.Mine(300 + 2*w.window())
			w.payee.Restart()
		},
		"and is then suspended": func(w *town, old rig.Disk) {
			w.payee.Restore(old)
			w.forceClose(w.payee)
			w.payee.Unsync()
			w.Mine(300 + 2*w.window())
			w.Advance(time.Minute)
			w.payee.Wake()
		},
		"and then has no network": func(w *town, old rig.Disk) {
			w.payee.Restore(old)
			w.forceClose(w.payee)
			w.payee.Lose(rig.Dead)
			w.Advance(time.Minute)
			w.Mine(300 + 2*w.window())
			w.payee.See()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWatchfulTown(t)
			funding, old := w.payee.View().Funding, w.payee.Backup()
			w.payer.Pay(w.payee, stake.Msat()).Succeeds()
			start(w, old)
			w.Advance(2 * hearing)
			w.Mine(patience - 1)
			require.Empty(t, published(w.payee.Node, funding))
			require.Contains(t, w.payee.View().Alarm, "restarted")
			w.Heal()
			w.balance(gains{payer: -stake, payee: stake})
			require.Empty(t, published(w.payee.Node, funding))
		})
	}
}

func TestAPhoneWhosePeerIsGoneStillClosesAfterCatchingUp(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
	funding, from := w.payee.View().Funding, w.height()
	w.payee.Lose(rig.Syncing)
	w.Mine(300 + 2*w.window())
	w.payee.Crash()
	w.forceClose(w.payee)
	w.catchUp(w.payee.Node, from, 0)
	w.Mine(patience - 1)
	require.Empty(t, published(w.payee.Node, funding))
	w.Mine(1)
	require.NotEmpty(t, published(w.payee.Node, funding))
}

// While the server syncs, an HTLC of long ago passes through the heights at which it would be urgent.
func TestAnOldPhoneIsNotRushedWhileItsServerSyncs(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
	p, _ := w.hold(stake)
	w.payee.Wire.Cut()
	p.Settle()
	w.Run()
	funding, old := w.payee.View().Funding, w.payee.Backup()
	w.Heal()
	p.Succeeds()
	from := w.height()
	w.payee.Lose(rig.Syncing)
	w.Mine(300 + 2*w.window())
	w.payee.Restore(old)
	w.catchUp(w.payee.Node, from, 2*time.Second)
	w.Advance(2 * hearing)
	w.Mine(10)
	require.Empty(t, published(w.payee.Node, funding))
}

// suspend stops a phone from hearing anything, and leaves its socket open.
func suspend(e *rig.End) {
	e.Unsync()
	e.Wire.Suspend()
}

func TestAWakingPayerHearsItsPeerFirst(t *testing.T) {
	t.Parallel()
	for name, wake := range map[string]func(n *rig.Node){"it knows that it slept": (*rig.Node).Wake, "it only sees the blocks": (*rig.Node).See} {
		t.Run(name, func(t *testing.T) {
			w := newWatchfulTown(t)
			p, _ := w.hold(stake)
			suspend(w.payer)
			p.Cancel()
			w.Mine(400 + 2*w.window())
			w.Advance(time.Hour)
			wake(w.payer.Node)
			w.Advance(hearing / 2)
			w.Mine(10)
			w.payer.Wire.Resume()
			require.NotNil(t, p.Failure())
			w.Advance(2 * hearing)
			w.Mine(2)
			w.payer.Agree(0)
		})
	}
}

// The hub has the preimage, and leaves the channel open for a payee that has only gone to sleep.
func TestAWakingPayeeHearsItsPeerFirst(t *testing.T) {
	t.Parallel()
	for _, left := range []int32{16, 8, -100} {
		t.Run(fmt.Sprint(left, " blocks left"), func(t *testing.T) {
			w := newWatchfulTown(t)
			p, expiry := w.hold(stake)
			w.payee.Far.Out.Hold()
			p.Settle()
			p.Succeeds()
			suspend(w.payee)
			w.Mine(int(expiry - left - w.height()))
			w.Advance(time.Hour)
			w.payee.Wake()
			w.Advance(hearing / 2)
			w.Mine(1)
			w.payee.Wire.Resume()
			w.Advance(2 * hearing)
			w.Mine(20)
			w.payee.Agree(0)
		})
	}
}

func TestAHubThatWasDownHearsItsPeersFirst(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
	p, expiry := w.hold(stake)
	w.hub.Stop()
	w.payee.Wire.Cut()
	w.payer.Wire.Cut()
	p.Cancel()
	w.Mine(int(expiry + 10 - w.height()))
	w.hub.Restart()
	w.Advance(hearing / 2)
	w.Mine(10)
	w.Heal()
	require.NotNil(t, p.Failure())
	w.Advance(2 * hearing)
	w.payee.Agree(0)
	w.payer.Agree(0)
}

func TestAHearingEnds(t *testing.T) {
	t.Parallel()
	overdue := func(t *testing.T) *town {
		w := newWatchfulTown(t)
		w.hold(stake)
		suspend(w.payer)
		w.hub.Stop()
		w.Mine(400 + 2*w.window())
		w.Advance(time.Hour)
		w.payer.Wake()
		w.Advance(hearing - time.Second)
		require.Equal(t, op.ChannelOpen, w.payer.View().Status)
		return w
	}
	t.Run("with no further block", func(t *testing.T) {
		w := overdue(t)
		w.Advance(time.Second)
		require.Equal(t, op.ChannelForceClosing, w.payer.View().Status)
	})
	t.Run("though blocks keep coming in bunches", func(t *testing.T) {
		w := overdue(t)
		w.payer.Unsync()
		w.Mine(2)
		w.payer.See()
		w.Advance(time.Second)
		require.Equal(t, op.ChannelForceClosing, w.payer.View().Status)
	})
	t.Run("but not while the node is suspended again", func(t *testing.T) {
		w := overdue(t)
		w.Sim.Skip(time.Hour)
		w.payer.Wake()
		w.Advance(hearing - time.Second)
		require.Equal(t, op.ChannelOpen, w.payer.View().Status)
	})
}

// No time passes, so only the count of blocks can end the hearing.
func TestAHearingMissesNoDeadline(t *testing.T) {
	t.Parallel()
	for _, left := range []int32{17, 8, 4, 3} {
		t.Run(fmt.Sprint("a payee with ", left, " blocks left"), func(t *testing.T) {
			t.Parallel()
			w := newWatchfulTown(t)
			p, expiry := w.hold(stake)
			suspend(w.payee)
			p.Settle()
			w.Mine(int(expiry - left - w.height()))
			w.payee.Wake()
			w.Run()
			w.mineUntil(int(left/4), func() bool { return w.payee.View().Status != op.ChannelOpen })
			w.balance(gains{payer: -stake, payee: stake})
		})
	}
	t.Run("a hub that is interrupted at every other block", func(t *testing.T) {
		w := newWatchfulTown(t)
		p, expiry := w.hold(stake)
		w.payee.Wire.Cut()
		w.payee.Stop()
		w.Mine(int(expiry - w.height()))
		for w.payee.Far.View().Status == op.ChannelOpen {
			require.Less(t, w.height(), expiry+int32(rig.Policy.ExpiryDelta)-18)
			w.hub.Unsync()
			w.Mine(2)
			w.hub.Wake()
			w.Run()
		}
		w.Mine(8 + w.window())
		require.NotNil(t, p.Failure())
		w.payer.Agree(0)
	})
}

func TestDeadlinesGoByRole(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Deadlines: shard.ServerDeadlines}, rig.Options{Deadlines: shard.PhoneDeadlines})
	// A phone that has been off for 2,000 blocks still punishes.
	revoked := w.payee.Far.Commitments()[0].Tx
	w.payer.Pay(w.payee, stake.Msat()).Succeeds()
	w.payee.Wire.Cut()
	w.payee.Stop()
	w.force(revoked)
	w.Mine(2000)
	w.payee.Restart()
	w.Mine(10)
	require.Greater(t, w.worth(w.payee.Node)-w.opening[w.payee.Node], rig.Half-feeSlack)
}
