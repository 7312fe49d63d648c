package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
)

func TestAnOrderAsksForTheWindowOnlyIfItsBuyerHasIt(t *testing.T) {
	for _, windowed := range []bool{false, true} {
		m := newMarket(t)
		if !windowed {
			m.phone.Features = rig.Plain()
			m.wire.Reconnect()
			m.Run()
		}
		pay := m.invoice(firstAmount)
		rig.Equal(m.World, "the delta", pay.Hints[0][0].Policy.ExpiryDelta, rig.Policy.ExpiryDelta+uint16(risk.Window(windowed)))
		m.succeeds(pay)
		rig.Equal(m.World, "whether it has a window", rig.Last[*lnwire.UpdateAddHTLC](m.wire.From(m.hub)).Windowed, windowed)
	}
}

func TestNoChannelIsOpenedForAPaymentThatLeavesNoTimeForItsWindow(t *testing.T) {
	m := newMarket(t)
	pay := m.invoice(firstAmount)
	pay.Hints[0][0].Policy.ExpiryDelta--
	m.payer.Far.Out.HoldAt(lnwire.TypeUpdateFailHTLC) // or the payer would try again with enough
	m.payer.Call(pay)
	m.Advance(3 * time.Second)
	rig.Equal(m.World, "channels opened", len(m.sold()), 0)
	m.payer.Far.Out.Release()
	m.Advance(3 * time.Second)
	m.paidOnce()
}
