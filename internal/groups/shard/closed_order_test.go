package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAFirstPaymentWhoseChannelClosesUnderItCanBeRepeated(t *testing.T) {
	m := newMarket(t)
	m.succeeds(m.invoice(firstAmount))
	m.Mine(3)
	pay := m.invoice(firstAmount)
	m.Advance(5 * time.Second)
	m.wire.Suspend()
	call := m.payer.Call(pay)
	m.Advance(100 * time.Millisecond)
	rig.Ask[op.Channel](m.hub, &op.Close{Channel: m.sold()[0].Alias, Force: true})
	m.Advance(time.Minute)
	m.wire.Resume()
	refused := rig.Answer[op.Payment](m.World, call)
	m.Must(refused.Status == op.PaymentFailed && refused.Failure.Code.Retryable(), "the failure is not final", refused.Failure)
	m.succeeds(pay)
}
