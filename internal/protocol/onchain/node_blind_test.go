package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// noticed is longer than a node takes to find out any fault of its chain server.
const noticed = 30 * time.Second

func newWatchfulTown(t *testing.T) *town {
	return newTownWith(t, rig.Options{Watchful: true}, rig.Options{Watchful: true, Alone: true})
}

// outwait lets time pass, and has the node Step before and after, as a running one does.
func (w *town) outwait(n *rig.Node) {
	n.Sight()
	w.Advance(noticed)
}

var serverFaults = map[chain.UnsyncedCause]rig.Server{
	chain.Syncing: rig.Syncing, chain.Silent: rig.Dead, chain.Starved: rig.Pruned, chain.Behind: rig.Stalled,
}

func TestABlindNodeTakesNoNewHTLC(t *testing.T) {
	t.Parallel()
	for kind, fault := range serverFaults {
		for i, role := range []string{"hub", "payer", "payee"} {
			t.Run(string(kind)+" "+role, func(t *testing.T) {
				w := newWatchfulTown(t)
				blind := w.nodes()[i]
				earlier, _ := w.hold(stake)
				blind.Lose(fault)
				w.Mine(20)
				w.outwait(blind)
				require.Equal(t, kind, blind.Sight().ChainUnsynced)

				w.payer.Pay(w.payee, stake.Msat()).Fails(op.Unavailable)
				if blind == w.hub {
					w.payer.Pay(w.payer.Far, stake.Msat()).Fails(op.Unavailable)
					w.payee.Far.Pay(w.payee, stake.Msat()).Fails(op.Unavailable)
				}
				// What is in flight ends as usual, but a blind payee cannot know that it would be paid.
				settled := w.payee.Call(&op.SettleInvoice{Preimage: earlier.Preimage})
				if w.Run(); blind == w.payee.Node {
					require.Equal(t, op.Unavailable, rig.Answer[op.Error](w.World, settled).Code)
				} else {
					earlier.Succeeds()
				}

				blind.See()
				w.Run()
				require.Empty(t, blind.Sight().ChainUnsynced)
				earlier.Settle()
				earlier.Succeeds()
				w.payer.Pay(w.payee, stake.Msat()).Succeeds()
				w.balance(gains{payer: -2 * stake, payee: 2 * stake})
			})
		}
	}
}

// Payer and payee go by the hub's height, so that the payer can take its HTLC back at once.
func TestAHubWithAStaleTipForwardsNothingThatHasExpired(t *testing.T) {
	t.Parallel()
	for kind, fault := range serverFaults {
		if fault == rig.Stalled {
			continue // only its pace gives that away, when all the peers lie
		}
		t.Run(string(kind), func(t *testing.T) {
			w := newTownWith(t, rig.Options{Watchful: true}, rig.Options{})
			w.hub.Lose(fault)
			w.payer.Unsync()
			w.payee.Unsync()
			w.Mine(300 + 2*w.window())
			w.hub.Crash() // a restart does not help
			w.Heal()
			w.outwait(w.hub)
			w.payer.Hold(w.payee, stake.Msat()).Fails(op.Unavailable)
			require.Empty(t, rig.Sent[*lnwire.UpdateAddHTLC](w.payee.Far.Out))
			for _, n := range w.nodes() {
				n.See()
			}
			w.balance(gains{})
		})
	}
}

func TestOnePeerCannotBlindAHub(t *testing.T) {
	t.Parallel()
	for name, others := range map[string]func(w *town){
		"another says the truth": func(*town) {},
		"another does not answer": func(w *town) {
			rig.Replace(w.payee.Out, func(*lnwire.Height) []lnwire.Message { return nil })
		},
		"it is the only one": func(w *town) { w.payee.Wire.Cut() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWatchfulTown(t)
			others(w)
			rig.Edit(w.payer.Out, func(m *lnwire.Height) { m.Height += 1000 })
			w.Advance(2 * noticed)
			require.NotEmpty(t, rig.Sent[*lnwire.Height](w.payer.Out))
			w.payer.Pay(w.payer.Far, stake.Msat()).Succeeds()
		})
	}
}

// Its blocks come at the right pace, but are old ones.
func TestAServerThatTrailsTheChainIsFoundOut(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
	w.hub.Lose(rig.Stalled)
	w.Mine(85)
	for i := range 30 {
		w.Mine(1)
		w.hub.Reveal()
		if w.Advance(3 * time.Second); i >= 6 {
			require.Equal(t, chain.Behind, w.hub.Sight().ChainUnsynced)
		}
	}
}

func TestHeightsThatWereNotAskedForCountForNothing(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
	for range 10 {
		w.Mine(1)
		w.payer.Out.Inject(&lnwire.Height{Height: 9999})
		w.payee.Out.Inject(&lnwire.Height{Height: 9999})
		w.Advance(3 * time.Second)
		require.Empty(t, w.hub.Sight().ChainUnsynced)
	}
	require.Len(t, rig.Sent[*lnwire.AskHeight](w.payer.Far.Out), 2, "little is asked while blocks come")
	require.Empty(t, rig.Sent[*lnwire.AskHeight](w.payer.Out))
}

func TestALightPhoneThatIsToldItIsBehindStaysBlind(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
	w.payee.SetLight(true)
	w.payee.Lose(rig.Stalled)
	w.Mine(15)
	w.payee.Crash()
	w.Heal()
	w.Advance(10 * time.Second)
	for range 30 {
		w.Advance(5 * time.Second)
		require.Equal(t, chain.Behind, w.payee.Sight().ChainUnsynced)
	}
}

func TestUnreadBlocksAreCountedWithoutAskingAGroup(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
	w.hub.Lose(rig.Pruned)
	w.Mine(15)
	w.hub.Sight()
	require.EqualValues(t, 15, w.hub.Lookout().Unread())
	w.hub.See()
	w.Advance(time.Minute)
	require.Zero(t, w.hub.Lookout().Unread())
}
