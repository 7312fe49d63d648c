# probe-6: a hub's payment that came back stays `unknown`

**Found** by the model that probed the fixes. A phone slept through an upgrade and 330 blocks with a held payment, and then gave it back. The hash could never be paid again.

**Cause.** [restore-2](restore-2-an-override-leaves-a-payment-pending.md)'s deadline dropped the payment's flight, though the channel still had the HTLC. Only a preimage or the chain could then end it.
The upgrade got there by counting as an override ([probe-4](probe-4-an-upgrade-counts-as-an-override.md)).

**Fix** (`htlcswitch/orphans.go`). The payment keeps the flight that was given up. That attempt's failure makes it `failed`, with the payee's reason, and no further route is tried.

**Test.** `TestAnOverduePaymentFailsWhenItsPayeeGivesItBackAfterAnOverride`, which fails without the fix. The tester's script passes by probe-4's fix alone: the HTLC is taken back on chain.

**A wrong guess.** A new field is not stored by itself. A payment's record has a layout of its own, in `records.go`.
