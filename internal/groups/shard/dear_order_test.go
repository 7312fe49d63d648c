package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
)

func TestAnOrderGetsAChannelIfTheOldOneCannotPayTheMarket(t *testing.T) {
	m := newMarket(t)
	m.succeeds(m.invoice(firstAmount))
	m.Mine(3)
	m.Chain.SetFeeRate(ln.SatPerVByte(200))
	m.Mine(1)
	m.Advance(time.Minute)
	m.succeeds(m.invoice(2 * firstAmount))
	rig.Equal(m.World, "channels", len(m.sold()), 2)
}
