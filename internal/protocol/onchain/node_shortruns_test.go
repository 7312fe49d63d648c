package onchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// claimUnheard has the payee settle a payment while its hub is out of reach, and returns the expiry.
func (w *town) claimUnheard(amount ln.Sat) (*rig.Payment, int32) {
	p, expiry := w.hold(amount)
	w.payee.Wire.Cut()
	p.Settle()
	w.Run()
	return p, expiry
}

func TestAPhoneThatRunsOnlyBrieflyEnforcesItsClaims(t *testing.T) {
	t.Parallel()
	type between func(w *town, blocks int)
	restart := func(w *town, blocks int) {
		w.payee.Stop()
		w.Mine(blocks)
		w.payee.Restart()
	}
	gaps := map[string]between{
		"restarted": restart,
		"suspended": func(w *town, blocks int) {
			w.payee.Unsync()
			w.Mine(blocks)
			w.payee.Wake()
		},
	}
	for name, gap := range gaps {
		for _, c := range []struct {
			amount ln.Sat
			lasts  time.Duration
			every  int
			// spare is the least that must be left when the commitment goes out.
			spare int32
		}{{stake, time.Second, 1, 16}, {stake / 10, time.Second, 1, 16}, {stake, time.Second, 4, 10}, {stake / 10, 5 * time.Second, 11, 8}} {
			t.Run(fmt.Sprint(name, " ", c), func(t *testing.T) {
				t.Parallel()
				w := newWatchfulTown(t)
				_, expiry := w.claimUnheard(c.amount)
				for funding := w.payee.View().Funding; len(published(w.payee.Node, funding)) == 0; w.Advance(c.lasts) {
					gap(w, c.every)
					require.GreaterOrEqual(t, expiry-w.height(), c.spare)
				}
				require.LessOrEqual(t, expiry-w.height(), int32(18))
				w.balance(gains{payer: -c.amount, payee: c.amount})
			})
		}
	}
	t.Run("also after it was moved, if the HTLC is plain", func(t *testing.T) {
		w := newTownWith(t, rig.Options{Watchful: true, Features: rig.Plain()}, rig.Options{Watchful: true, Alone: true})
		_, expiry := w.claimUnheard(stake / 10)
		w.payee.RestoreCopy(w.payee.Backup())
		for funding := w.payee.View().Funding; len(published(w.payee.Node, funding)) == 0; w.Advance(time.Second) {
			restart(w, 1)
			require.GreaterOrEqual(t, expiry-w.height(), int32(6))
		}
		w.balance(gains{payer: -stake / 10, payee: stake / 10})
	})
	t.Run("but hears a hub that is back", func(t *testing.T) {
		w := newWatchfulTown(t)
		p, expiry := w.claimUnheard(stake)
		restart(w, int(expiry-30-w.height()))
		w.Advance(20 * time.Second)
		restart(w, 15)
		w.Advance(7 * time.Second)
		w.Heal()
		p.Succeeds()
		w.Advance(2 * hearing)
		w.payee.Agree(0)
	})
}

func TestAnOldDiskGivesItsPeerUntilTheLastCall(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		amount  ln.Sat
		restore func(*rig.Node, rig.Disk)
	}{
		"a copy":                        {stake, (*rig.Node).RestoreCopy},
		"a snapshot with a small claim": {stake / 10, (*rig.Node).Restore},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWatchfulTown(t)
			p, expiry := w.claimUnheard(c.amount)
			funding, old := w.payee.View().Funding, w.payee.Backup()
			w.Heal()
			p.Succeeds()
			w.Mine(int(expiry - 17 - w.height()))
			c.restore(w.payee.Node, old)
			for range 10 {
				w.Advance(10 * time.Minute)
				w.Mine(1)
			}
			w.Heal()
			w.balance(gains{payer: -c.amount, payee: c.amount})
			require.Empty(t, published(w.payee.Node, funding))
		})
	}
}

func TestTimeAloneNeverPublishesTheCommitmentOfACopy(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	funding := w.payee.View().Funding
	w.payee.Crash()
	w.forceClose(w.payee)
	w.payee.RestoreCopy(w.payee.Backup())
	w.Mine(2 * patience)
	w.Advance(hearing)
	w.Mine(1)
	require.Empty(t, published(w.payee.Node, funding))
	require.Contains(t, w.payee.View().Alarm, "--accept-risk")
	w.closeAtRisk(w.payee)
	require.NotEmpty(t, published(w.payee.Node, funding))
}

func TestAfterAnOverrideAHubDoubtsItsDisk(t *testing.T) {
	t.Parallel()
	forgotten := func(t *testing.T) (w *town, expiry int32, old rig.Disk) {
		w = newTown(t)
		p, expiry := w.hold(stake)
		old = w.hub.Backup()
		p.Settle()
		p.Succeeds()
		return w, expiry, old
	}
	for name, blocks := range map[string]int32{"a forward has just expired": 50, "it expired long ago": 200} {
		t.Run(name+", through a failover", func(t *testing.T) {
			w, expiry, old := forgotten(t)
			funding := w.payee.View().Funding
			w.Mine(int(expiry + blocks - 45 - w.height()))
			w.hub.Override(old)
			w.Run()
			w.hub.Crash()
			w.Advance(2 * hearing)
			w.Mine(45)
			require.Empty(t, published(w.hub, funding))
			w.Heal()
			w.balance(gains{payer: -stake, payee: stake})
			require.Empty(t, published(w.hub, funding))
		})
	}
	t.Run("but takes a forward back in time", func(t *testing.T) {
		w := newTown(t)
		p, expiry := w.hold(stake)
		w.hub.Override(w.hub.Backup())
		w.payee.Stop()
		w.payer.Wire.Connect()
		w.Advance(2 * hearing)
		w.Mine(int(expiry + w.delta() - 5 - w.height()))
		require.NotNil(t, p.Failure())
		w.payer.Agree(0)
	})
	t.Run("until the channel has moved on", func(t *testing.T) {
		w := newTown(t)
		w.hub.Override(w.hub.Backup())
		w.Heal()
		w.payer.Pay(w.payee, stake.Msat()).Succeeds()
		w.hub.Crash()
		w.forceClose(w.payee.Far)
		require.Equal(t, op.ChannelForceClosing, w.payee.Far.View().Status)
		require.NotEmpty(t, published(w.hub, w.payee.View().Funding))
	})
}
