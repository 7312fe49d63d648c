# unlisted-33, warden-6: with one machine down, two clocks that differ stop invoices

**Known** in 0.4.0, as the price of the fix of field-8. It is still open (`TestOpenBugTwoClocksThatDifferLeaveTheDateUnknown`).

**Cause.** After a restart, neither of two clocks has been confirmed, and nothing else has a say.

**What was tried.** In 2e9dd720, a new block decided if its date was within 3 hours of one clock, and over 6 from the other. Its unit test passed.
The model that tested disks and clocks then found that it had no effect on the real programs, in nine runs with a clock that was a day off (warden-6). We did not trace why, and undid it.

Even a working form would leave clocks that differ by less. Consensus lets a block's date be hours off, so the chain allows both.

**A second attempt, also undone** ([the patch](../a-third-clock.patch)). The chain server dates its answers, so a clock that agreed with a server at another address counted as confirmed. On the real programs that broke the tie.
But a server in a container has another address and its host's clock. It then confirmed the wrong clock, which [outvoted the sound one](sieve-1-a-container-confirms-a-wrong-clock.md). Wrong dates are worse than no invoices.
What is left to try is a credit of its own for a server's word, which beats only a clock whose own server has answered and disagrees.
