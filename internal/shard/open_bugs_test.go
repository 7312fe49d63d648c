package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugACopyRefundsAFirstPaymentWhosePayerIsBackAfterTheClaim(t *testing.T) {
	f := newFirstHold(t, true)
	f.payer.Out.HoldAt(lnwire.TypeRevokeAndAck)
	f.start()
	old := f.hub.Backup()
	f.payer.Out.Release()
	f.deliver()
	f.hub.RestoreCopy(old)
	f.wire.Connect()
	f.Advance(time.Minute)
	f.claim()
	f.payer.Wire.Connect()
	f.Advance(time.Minute)
	f.Mine(220)
	openbugs.Expect(t, "leads-7", f.payment().Status != op.PaymentFailed, "a first payment that its payee has claimed is not refunded")
}
