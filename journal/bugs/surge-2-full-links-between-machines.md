# surge-2: a follower behind a full link copies its group over it

**Found by** [a run on four machines](../five-machines.md). It is open: `TestOpenBugAFollowerBehindAFullLinkCopiesItsGroupOverIt`.

**Cause.** A group goes at the pace of its majority. The third replica falls behind the log that is kept, and its copy takes more of the links.

**Tried.** We had the leader give its App no Step while a follower that still answered lacked over half of that log. The expected failure then passed, with no copy. But the fix was worse than the bug.
These are the calls that one group finished in a simulated minute, of 6,000 offered at 500 kB a second:

| Links, in kB a second | Log kept | Calls open at most | Before | With the wait |
| --- | --- | --- | --- | --- |
| 400, 400 and 300 | 1 MiB | 40 | 4,712 | 3,608 |
| 400, 400 and 300 | 1 MiB | No bound | 4,698 | 458, with 5 changes of leader |
| 400, 400 and 300 | 4 MiB | No bound | 4,698 | 1,592, with 8 |
| 40,000, 40,000 and 100 | 4 MiB | 40 | 5,999 | 1,895 |

One slow follower held up a sound majority, which the manual promises it does not. The likely cause of the elections is that the calls which waited became one record, too large for the link. We dropped the change.
A fix must refuse new payments at admission, and not hold back Steps. Only a run on separate machines could prove that.

## Narrowed

Admission now sees the queues, as [full links](../full-links.md) describes. It ignores a machine's one worst link, so the expected failure stands.
