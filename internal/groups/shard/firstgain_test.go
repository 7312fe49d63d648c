package shard_test

import (
	"fmt"
	"testing"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/op"
)

func TestAFirstPaymentIsOneGainThoughItsRepeatFollowsThePreimage(t *testing.T) {
	var f *firstHold
	for i := 0; f == nil || f.hub.ShardOf(f.payer.ID[:]) == f.hub.ShardOf(f.phone.ID[:]); i++ {
		f = firstHoldFor(t, false, fmt.Sprint("newcomer", i))
	}
	f.start()
	old := f.hub.Backup()
	f.deliver()
	f.hub.Stop()
	f.phone.Call(&op.Close{Channel: f.phone.Channels()[0].Alias, Force: true})
	f.claim()
	f.hub.RollBack(old)
	f.Advance(time.Minute)
	f.hub.OverrideOne(f.hub.ShardOf(f.payer.ID[:]), old) // so that the repeat is sure to come second
	f.Heal()
	f.Advance(time.Minute)
	f.Mine(20)
	rig.Equal(f.World, "the payment", f.payment().Status, op.PaymentSucceeded)
	gains := 0
	for _, g := range f.hub.Groups {
		for _, key := range g.Keys(keyspace.LedgerRows) {
			if codec.Stored[ledger.Posting](g.Committed(key)).Kind == ledger.Gain {
				gains++
			}
		}
	}
	rig.Equal(f.World, "gains", gains, 1)
}
