# ledger-3: after an override that lost records, a shard never exchanges another letter

**Found** by the model that tested the ledger, after the manual's repair of two lost disks: the hub paid 8 of 10 new forwards alone. The model that fixed restores met it at the same time, in trying faults-1 on a cluster.

**How it showed.** One shard went back by a single payment while the others kept theirs. No payment between it and them ever ended again.

**Cause.** An override is for one group, and mail assumed that no group goes back. The one that had waited for letters which their sender had deleted, and used numbers that their receiver had seen.
Each end then dropped all that the other sent.

**Fix** (`mail/override.go`). A link stores where its numbering stood at each override, and tells the other end, which moves its expected number back to there. An acknowledgement counts only if it names the present
era. A group that has had one skips to the oldest letter that the sender still has. No letter arrives twice at a state that has it, and those that were lost stay lost.

With the mail going again, the payer's shard can ask about a forward that the payee's shard still carries. That is left to end by itself, where it would have been refunded (`shard/doubt.go`).

**Tests,** which fail without it: `TestMailGoesOnAfterOverridesThatTakeSomeGroupsBack` and `TestAHubForwardsAgainAfterAnOverrideHasTakenOneShardBack`.
`TestAnOverrideRefundsNoForwardThatWasNotYetLockedIn` fails with the mail mended alone. With every group taken back together, faults-1 did not show.

**A tester's lead** was right too. The count of overrides is in the term, so a group that loses every disk from after one counts the next as its first, and its mail stopped again. A link's eras are now named by the time of
the override. `TestMailGoesOnAfterAnOverrideThatForgetsAnEarlierOne` fails without that. Only if a link's record of one override is lost does the next need a clock that is later.

**Cost.** After an override, two more numbers in each packet on that group's links, and one small record for each link.

**Considered.** Numbering each override's letters from a higher base. The letters from before must then drain first, and a second override needs a queue of such gaps.
