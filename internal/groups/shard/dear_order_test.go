package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnOrderGetsAChannelIfTheOldOneCannotPayTheMarket(t *testing.T) {
	m := newMarket(t)
	m.phone = m.Node("released", rig.Options{Features: lnwire.Offered().Without(lnwire.SpliceOnArrival)})
	m.wire = m.Connect(m.phone, m.hub)
	m.succeeds(m.invoice(firstAmount))
	m.Mine(3)
	m.Chain.SetFeeRate(ln.SatPerVByte(200))
	m.Mine(1)
	m.Advance(time.Minute)
	m.succeeds(m.invoice(2 * firstAmount))
	rig.Equal(m.World, "channels", len(m.sold()), 2)
}
