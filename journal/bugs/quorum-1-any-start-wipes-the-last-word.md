# quorum-1: any start wipes the last word

**Found by** the model that tested the fix of [known-21](known-21-one-down-and-a-restart.md).

**How it showed.** One machine was frozen, and another crashed twice, or failed to start once because its port was taken. The hub waited for good.

**Cause.** Each start replaced the page with that of a new life, which had joined no group.

**Fix** (`replica/lastword`, `core/intact.go`). Lives gave way to *lineages*. A process that finds its disk as the page says keeps the page and its name. Any other draws a new name.
A group's byte is set after a join. It is cleared only by a snapshot, by leaving the group, by a copied disk, or by a new membership that is heard of before the restart rule is met.

## Why no leader can lack a confirmed record

This covers [quorum-2](quorum-2-a-mute-machine-is-never-spared.md), [3](quorum-3-a-stop-withdraws-the-word.md) and [4](quorum-4-a-witness-that-never-asked.md) too. Raft is safe if no voter forgets what it has acknowledged or voted for.
So it is enough that a process P which spares the third has forgotten nothing. As everywhere, two processes of one machine do not run at once.

1. **P has all that its lineage promised.** A promise leaves only after its flush, and the flush writes its position to the page first. Each process checks its log against that before it begins a segment, and voids the page if it falls short ([heirs-1](heirs-1-a-dead-start-launders-an-old-disk.md)).
   One that cannot see the page ends the disk's lineage ([vault-4](vault-4-a-start-without-memory-launders-an-old-disk.md)).
   A snapshot is not in the log, so it clears the byte until a later flush. How a process ended, and how many did, plays no part.
2. **No other lineage has joined since P's last did.** The witness W vouches only if a process of P's lineage said that it had joined, in answer to a nonce that W drew after it last heard any other lineage.
   Suppose that others joined after that answer. The first of them either had W's report, and then W heard it and does not vouch, or it spared W.
   It could do that only on the third's word, and by induction on the order of joins that word is true. But it would say that no other lineage had joined since its own, and P's had.
3. **Nor did one join while W was sidelined or no member.** The byte says that the lineage was in Raft in the membership that P has, and there nobody is sidelined or moving. A later one is committed by two voters.
   If W is one, its stamp tells P, which clears the byte. If P's lineage is one, P's log has the change, so P takes no vote from a sidelined W, and W's log is too short to be elected.
   If another lineage is one, it joined before the change, and step 2 applies.

P then takes the better of its log and W's, and the higher term, whose vote counts as spent. The third's silence is used nowhere, so the 10 s are only patience.

**Tests.** `TestALastWordOutlastsWhatForgetsNothing`, whose seven cases all failed before, and the finder's script. `TestNothingReleasedIsLostWhileProcessesCrashAgainAndAgain` adds repeated crashes and stops, a mute third
and a restarted witness to the seeded test. Both seeded tests passed 400 seeds. Each check was taken out alone:

| Without | New seeds that fail, of 40 | A directed test that fails |
| --- | --- | --- |
| The witness's word | 7 | `TestALastWordVouchesForNoOldDisk` |
| Its having seen the lineage joined | 3 | The same |
| The log's position | 0 | The same |
| Clearing the byte at a new membership | 0 | `TestALastWordDoesNotOutlastAMembership` |
| The nonce | 0 | `TestALateReportProvesNoLineage` |
| Clearing the byte at a snapshot | 0 | `TestALastWordVouchesForNoDiskFromBeforeASnapshot`, which came later |

**Wrong first.** The first version left the page untouched at a start. A snapshot from before some starts that flushed nothing then passed for the same disk: see [quorum-5](quorum-5-a-second-rollback-leaves-no-sign.md).

**Cost.** The page and two fields of unreleased packets changed. A crash while a snapshot is put in place, or within about 0.4 s of a new lineage's joining, still waits for the third.
