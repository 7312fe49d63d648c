package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// invented is a list of HTLCs that nobody has offered.
func invented(e *rig.End, first, count int) *lnwire.PaidHTLCs {
	m := &lnwire.PaidHTLCs{On: e.On, Reply: true}
	for id := first; id < first+count; id++ {
		m.HTLCs = append(m.HTLCs, lnwire.PaidHTLC{ID: uint64(id), Preimage: ln.Preimage{byte(id), byte(id >> 8), byte(id >> 16), 1}})
	}
	return m
}

func TestAnHTLCAfterASignedCloseDoesNotMakeASoundHubStale(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	stranger, disk := w.payee, w.payee.Backup()
	w.hub.Mute, stranger.Mute = true, true
	stranger.Out.HoldAt(lnwire.TypeClosingSigned)
	w.closeByAgreement()
	signed := stranger.Broadcast[len(stranger.Broadcast)-1]
	stranger.Restore(disk)
	stranger.Out.Release()
	rig.Replace(stranger.Far.Out, func(*lnwire.Shutdown) []lnwire.Message { return nil })
	rig.Replace(stranger.Out, func(*lnwire.RevokeAndAck) []lnwire.Message { return nil })
	stranger.Wire.Connect()
	w.Run()
	stranger.Pay(stranger.Far, 1000)
	w.Advance(time.Second)
	require.Equal(t, 1, stranger.Far.View().HTLCs)
	w.force(signed)

	stranger.Out.Inject(invented(stranger, 0, 100))
	w.Advance(time.Second)
	require.Empty(t, stranger.Far.Shard().Keys(keyspace.LostForwards))
}

func TestAPeerPaysInTimeForTheEntriesOfItsLists(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	stranger := w.payee
	w.forceClose(stranger)
	w.Mine(4)
	w.hub.Crash()
	w.Heal()
	const lists = 40
	answers := func() int { return len(rig.Sent[*lnwire.PaidHTLCs](stranger.Far.Out)) }
	for range lists {
		m := invented(stranger, 0, 1500)
		m.Reply = false
		stranger.Out.Inject(m)
		w.Run()
	}
	early := answers()
	require.Less(t, early, lists/2)
	w.Advance(time.Minute)
	require.Greater(t, answers(), early, "the rest are read later")
}

func TestARestoredHubOutlivesItsOwnTimeoutOfADoubtedForward(t *testing.T) {
	t.Parallel()
	w, p, old, release := copiedMidway(t, rig.Options{Alone: true}, "parked")
	release()
	w.Advance(3 * time.Second)
	hub := w.payee.Far
	w.unheard(p)
	w.payee.Mute = true
	w.forceClose(hub)
	w.Mine(1)
	output := w.outputOf(w.closedBy(hub), stake)
	w.mineUntil(delay, func() bool { return lastSpend(w.hub, output) != nil })
	timeout := lastSpend(w.hub, output)

	w.hub.RollBack(old)
	w.hub.Recover()
	w.Heal()
	w.force(timeout)
	w.Mine(chain.FinalDepth)
	w.hub.Crash()
	w.Mine(delay + 10)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
	require.GreaterOrEqual(t, w.exported(hub)[ledger.Gain], stake.Msat())
}

func TestAForwardAfterASignedCloseDoesNotMakeACrashedHubStale(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Hour}, rig.Options{})
	stranger, disk := w.payee, w.payee.Backup()
	w.hub.Mute, stranger.Mute = true, true
	stranger.Out.HoldAt(lnwire.TypeClosingSigned)
	w.closeByAgreement()
	signed := stranger.Broadcast[len(stranger.Broadcast)-1]
	stranger.Restore(disk)
	stranger.Out.Release()
	rig.Replace(stranger.Far.Out, func(*lnwire.Shutdown) []lnwire.Message { return nil })
	stranger.Out.HoldAt(lnwire.TypeRevokeAndAck)
	stranger.Wire.Connect()
	w.payer.Wire.Cut()
	w.Run()
	stranger.Pay(w.payer, 1000)
	w.Advance(time.Second)
	w.hub.Crash()
	stranger.Out.Release()
	rig.Replace(stranger.Far.Out, func(*lnwire.UpdateFailHTLC) []lnwire.Message { return nil })
	rig.Replace(stranger.Far.Out, func(*lnwire.Shutdown) []lnwire.Message { return nil })
	stranger.Wire.Connect()
	w.Advance(time.Second)
	w.force(signed)

	stranger.Wire.Reconnect()
	w.Run()
	stranger.Out.Inject(invented(stranger, 0, 100))
	w.Advance(time.Second)
	require.Empty(t, stranger.Far.Shard().Keys(keyspace.LostForwards))
}

func TestAPeerPaysNothingForTheListsOfThePaymentsThatItSettles(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	var held []*rig.Payment
	for range 100 {
		p := w.payee.Far.Hold(w.payee, 3_500_000)
		if w.Advance(10 * time.Millisecond); p.Answer == nil {
			held = append(held, p)
		}
	}
	require.Greater(t, len(held), 50)
	w.forceClose(w.payee)
	for _, p := range held {
		p.Settle()
		w.Run()
	}
	held[len(held)-1].Succeeds()
}
