# quota-1: a payee gets a fresh quota for failures that it does not sign

Found by reading, and shown on the real programs with a scripted peer. A payee's quota of a public channel left out the HTLCs for which it had sent `update_fail_htlc`.
It could send those with no `commitment_signed`, take another quota, and reconnect, which took the failures back. In five rounds one payee went from 242 slots to all 483,
and nobody else could be paid through that channel.

A failed HTLC now counts until its removal is irrevocable, which is when the incoming one is failed. See `TestAPayeeGetsNoFreshQuotaForFailuresThatItDoesNotSign`.
