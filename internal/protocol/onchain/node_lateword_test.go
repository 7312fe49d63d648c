package onchain_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAQuickRollbackRefundsNoParkedForwardWhosePayeeStaysAway(t *testing.T) {
	t.Parallel()
	w, p, old, release := copiedMidway(t, rig.Options{Alone: true}, "parked")
	release()
	w.Advance(3 * time.Second)
	require.Equal(t, op.InvoiceHeld, invoiceOf(w.payee, p).Status)
	w.hub.Restore(old)
	w.payer.Wire.Connect()
	w.collects(p)
}

func TestAQuickRollbackOffersNoParkedForwardThatItMayHaveRefunded(t *testing.T) {
	t.Parallel()
	w, p, old, _ := copiedMidway(t, rig.Options{Alone: true}, "parked")
	w.hub.Stop()
	w.hub.Restore(old)
	w.payee.Wire.Connect()
	w.Advance(5 * time.Second)
	require.Equal(t, op.InvoiceOpen, invoiceOf(w.payee, p).Status)
}

func TestACopyCollectsAForwardWhosePayerIsBackAfterTheClaim(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]int{"soon after": 6, "when the close is 100 blocks deep": 104} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, p, old := copiedBeforeLockIn(t)
			w.payer.Far.Out.Release()
			w.Advance(3 * time.Second)
			w.payer.Stop()
			w.hub.RestoreCopy(old)
			w.payee.Wire.Connect()
			w.Advance(time.Minute)
			w.Mine(2)
			p.Settle()
			w.Mine(away)
			require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
			w.payee.Wire.Cut()
			w.hub.Crash()
			w.payer.Restart()
			w.payer.Wire.Connect()
			w.Advance(time.Minute)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			w.payer.Agree(0)
		})
	}
}

func TestACopyCollectsAForwardInItsMailThatWasClaimedWhileItWasDown(t *testing.T) {
	t.Parallel()
	w, p, old, release := copiedMidway(t, rig.Options{Alone: true}, "in the mail")
	release()
	w.Advance(3 * time.Second)
	w.hub.Stop()
	p.Settle()
	w.forceClose(w.payee)
	w.Mine(6)
	w.hub.RestoreCopy(old)
	w.payer.Wire.Connect()
	w.Advance(time.Minute)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestACopyRefundsNoForwardInItsMailWhileItIsBlind(t *testing.T) {
	t.Parallel()
	w, p, old, release := copiedMidway(t, rig.Options{Alone: true, Watchful: true}, "in the mail")
	release()
	w.Advance(3 * time.Second)
	w.hub.Lose(rig.Dead)
	w.outwait(w.hub)
	w.hub.RestoreCopy(old)
	w.payer.Wire.Connect()
	w.Advance(time.Minute)
	w.hub.See()
	w.collects(p)
}

// asFormat5 cuts the record of the payee's unsigned offer down to its origin.
func (w *town) asFormat5(disk rig.Disk, p *rig.Payment) {
	shard, hash := w.payee.Far.Shard(), p.Preimage.Hash()
	for _, key := range shard.Keys("c") {
		if value := shard.Committed(key); key[9] == 'i' && bytes.Contains(value, hash[:]) {
			for at := range len(value) - 1 {
				if size := len(value) - at; value[at] == htlc.OriginForward && int(value[at+1]) == size {
					disk[slices.Index(w.hub.Groups, shard)].Put(key, append([]byte{0, byte(size)}, value[at:]...))
					return
				}
			}
		}
	}
	w.t.Fatal("the offer is not stored")
}

func TestACopyOfFormat5CollectsAForwardThatItHadNotSigned(t *testing.T) {
	t.Parallel()
	w, p, old, release := copiedMidway(t, rig.Options{Alone: true}, "behind another")
	w.asFormat5(old, p)
	release()
	w.Advance(3 * time.Second)
	w.hub.RestoreCopy(old)
	w.payer.Wire.Connect()
	w.collects(p)
}

func TestAnUnsignedForwardOfFormat5FailsOnACurrentDisk(t *testing.T) {
	t.Parallel()
	for name, alone := range map[string]bool{"one machine": true, "a cluster": false} {
		t.Run(name, func(t *testing.T) {
			w, p, disk, _ := copiedMidway(t, rig.Options{Alone: alone}, "behind another")
			w.asFormat5(disk, p)
			w.hub.Restore(disk)
			w.Heal()
			p.Fails(op.PeerOffline)
			w.payer.Agree(0)
		})
	}
}

func TestThePayeesWordCollectsEveryDoubtedPartOfItsHash(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: 20 * time.Second}, rig.Options{})
	second := w.crowd(1, 1_000_000, 500_000)[0]
	w.payee.Wire.Cut()
	p := w.payer.Hold(w.payee, stake.Msat())
	hash := p.Preimage.Hash()
	other := second.Call(&op.Pay{
		Key: w.Key(), Payee: w.payee.ID, Hash: hash, Amount: stake.Msat(), FinalDelta: 200,
		Hints: [][]ln.Hop{{w.payee.Hint()}},
	})
	w.Run()
	w.hub.Crash()
	w.payer.Wire.Connect()
	second.Wire.Connect()
	w.Run()
	w.payee.Out.Hold()
	w.payee.Wire.Connect()
	w.payee.Out.Hold()
	w.forceClose(w.payee.Far)
	w.payee.Out.Slip(&lnwire.PaidHTLCs{On: w.payee.On, HTLCs: []lnwire.PaidHTLC{{ID: 0, Preimage: p.Preimage}, {ID: 1, Preimage: p.Preimage}}})
	w.Run()
	p.Succeeds()
	require.Equal(t, op.PaymentSucceeded, rig.Answer[op.Payment](w.World, other).Status)
}
