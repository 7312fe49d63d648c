# gauze-3: a payee's claim collects an HTLC of another amount

**Found** by the model that tested the fix of [lantern-2](lantern-2-one-claim-collects-from-two-payers.md). Two phones were paying 300,000 and 6,000 sat to an invoice with no amount. The restored hub collected from whichever came back first, and so lost or gained the difference.

**Cause.** A claim was matched by its hash alone. The fixer had dropped a check of amounts, for fear that parts of one payment would take each other's claims.

**Fix** (`fits` in `htlcswitch/lostforwards.go`). The two amounts may differ, either way, by twice the hub's fee and 1%.

**Test.** `TestAPayeesClaimCollectsNoHTLCOfAnotherAmount`, both of whose cases fail without it. The finder's cases `big` and `small` pass.

**Cost.** A younger forward whose payer overpaid by more is not collected, and is booked as no `loss`.
