# The brief's promises, and documents that disagreed

A model that listed the promises of 5e3de31 found nine of the brief's weakened by the manual, and twelve places where documents disagreed. Each was looked at again after the round's fixes.

## The nine

| Promise | How the manual weakened it | Now |
| --- | --- | --- |
| A stored commitment with the correct balance, on whichever funding confirms | Not on an old disk, after an override that lost records, or after a deep reorg. The other side's output may make up the opener's fee | **Kept for a disk that keeps what it is given.** No node can hold what its disk has lost ([known-4](bugs/known-4-an-old-disk-publishes.md), [known-6](bugs/known-6-records-dropped-unsaid.md)). A reorg of 3 undoes what the brief itself takes for final. The shared fee stays: without it, payments that cross give a commitment that does not relay, which breaks the promise outright. README row |
| A splice counts only at 3 confirmations and both locks | The export counted it from its first block. A force-close on it ends it as `locked` | **The export keeps it** ([answers-6](bugs/answers-6-a-splice-counts-before-its-lock.md)). After a force-close nobody announces anything, and the money has moved. `failed` would have the caller pay again, and `pending` would never end. README row |
| Both ends converge within 60 s | From when both are up and can reach each other, and the hub is not waiting. Not with Core Lightning's faults | **Kept on those terms,** since ends that cannot talk cannot agree. The hub's wait is [known-21](bugs/known-21-one-down-and-a-restart.md). README row |
| Unsigned negotiations release their inputs, and signed ones are never forgotten | "Signed" means the inputs. A queued request keeps its amount | **Kept.** A candidate whose inputs we have not signed cannot confirm. An abort frees its coins; what stays is the caller's request, which `CancelSplice` ends. An old disk is as in the first row |
| A pause lasts at most 2 s | Not in a frozen process. A peer can chain pauses on its own channel | **Kept while the node gets a processor** ([known-8](bugs/known-8-long-pauses-in-deep-overload.md)). Each chained pause keeps to the limit, and stops only that peer's payments ([known-14](bugs/known-14-a-peer-pins-or-keeps-open-a-splice.md)). Both have README rows |
| A slow disk's backlog stalls no unrelated channel | Shards and machines are apart, and channels are not | **Kept for the brief's case:** a flush takes a shard's whole backlog, so 5,000 writes do not queue one behind another, and `slow-disk.toml` passed at 1808eb6. A shard's channels still wait for the same flushes. A log for each channel would be another design. README row |
| 50,000 channels at 50 payments a second each | 200,000 a second is the most that has passed | **Not met,** and this round had no speed work. The README's known issues begin with it |
| A restart resolves every negotiation within 60 s | As the third | **Kept on the same terms.** `restart-storm.toml` converged in 7.9 s, just before 186f83f |
| Peers go quiet, and then build the transaction by turns | In a settlement the hub drafts first, and pauses afterwards. A standard peer's splice has its own transaction | **Kept for a standard splice, and not for a settlement.** 300 members' turns do not fit in a pause of 2 s, so two of the brief's demands conflict, and the pause wins. BOLT 2 has no transaction of more than two parties. README row |

The figures were not measured again for this page.

## The twelve

| | The disagreement | Now |
| --- | --- | --- |
| 1 | "Never takes back an HTLC that it was paid for", against a hub that collects and wins its timeout | The hub [pays that back](bugs/known-2-collected-and-taken-back.md). docs/guarantees.md has the condition and the repayment. The changelog's sentence is about an earlier release, and its newer section overrules it |
| 2 | When a splice counts | At its lock, in the export too. The guarantee, `WaitLocked`, types.proto and docs/closing.md all name the force-close |
| 3 | A phone has 2,016 blocks to punish, or 720 | Each page says, or links to the table that says, that a channel of c30e0fd keeps 720 |
| 4 | Which addresses a splice-out takes | Segwit only, in service.proto and docs/api.md. docs/internals/protocol.md lists what a hub accepts of a member, which is more |
| 5 | An alert advised raising a setting that was at its maximum | It advises settling more often, and names the rule's 600 |
| 6 | Whether a group with one machine sidelined may lose another disk | It may, if the third keeps its own. docs/operations.md and the assumptions of docs/guarantees.md say so |
| 7 | A retry may change the fee limit, but `no_route` is final | Only after a retryable failure. After a final one, docs/api.md says to use a new key |
| 8 | An aborted request is queued again, or is tried three times | types.proto says "unless its attempts have run out" |
| 9 | What `reversed` and `loss` cover | The proto files include what a close loses |
| 10 | `init --restore` takes hex digits, or a file | A file of hex digits |
| 11 | The export is oldest first, or in no order | The command sorts, and the method does not. docs/export.md says both |
| 12 | Turns, or a draft | docs/internals/protocol.md begins with why they differ |

## The known limits

Each in docs/guarantees.md was held against the fixes since ad1507f. The exception for the end of a lone node's log was out of date ([known-17](bugs/known-17-damaged-last-frame.md)), and is gone.
The late claim gained its repayment. Seven promises that an open bug of the README breaks now name that case. Every test that the manual names exists, and every link leads somewhere.
