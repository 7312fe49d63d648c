# faults-1: a restored hub refunds a forward that was not yet locked in when the copy was made

**Found** by the model that tried to break the fixes of restores and faults. A lone hub was copied before the payer's revocation came, and put back after it had forwarded. The payer was refunded within 3 s,
the payee claimed on chain, and the hub lost 300,000 sat with no alarm. 5e3de31 has it too.

**Cause.** The fix of [leads-7](leads-7-restored-hub-refunds-a-held-forward.md) doubts only the offers that the copy has. This one has none, so the HTLC is forwarded as new, and refused by the closing channel.

**Open.** It was found too late for a fix, and none was tried. The tester's lead: also doubt each incoming HTLC that a loaded channel has not yet given to the switch, even on a channel that is already known to be behind.

**Test.** `TestOpenBugACopyRefundsAForwardThatWasNotYetLockedIn` is expected to fail. It passes if the copy is made after the revocation.
