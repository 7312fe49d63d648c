# ruses-2: a payer hides its forfeit in an HTLC, and a parked commitment robs the hub again

Rank 1. **Found by** the model that tested dishonest peers and moving fees. A stranger took back 800,000 sat, and 700,000 in a market that never moved.

**How it showed.** The payer kept all that [guile-2](guile-2-a-bloated-revoked-commitment.md)'s rule asks, and had its payment forwarded. It then put nearly its whole balance into one HTLC that it never committed, and parked its bloated, revoked commitment. The hub would not pay for that.

**Cause.** Two places worked out what the cheat forfeits. The rule that admits a payment counted an HTLC that we have not taken as the peer's. The one that prices the child read only the peer's output in our commitment, which leaves every HTLC out.

**Fix** (`onchain/parked.go`). The forfeit also counts each HTLC to which the peer has a right: one that we never took or have failed, and one of ours that it has been paid.
The channel tells the closer at each turn which it has taken and not decided. Nothing new is stored, so a close that began before the upgrade gains too.

**Looked at too.** An opener's fee does not hide it, since the snapshot's balances come before the fee. An HTLC that we do take must leave the peer its bond.

**Cost.** None: the cheat pays for that child.

**Test.** `TestACheatCannotHideItsForfeitInAnHTLC`, with an HTLC that is never committed and one whose failure is never signed. Both fail without the fix.
