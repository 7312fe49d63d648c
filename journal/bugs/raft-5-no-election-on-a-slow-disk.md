# raft-5: no leader is elected if a needed voter's flush takes 0.8 s

**Found by** the model that tested replication. The model that tested the operator's tools found the same with a round trip of 1 s (ops-4).

**How it showed.** After another machine's death, terms rose for 90 s and most groups had no leader.

**Cause.** A vote leaves only once its term is flushed, and a candidate gave up after about a second, every time. Over a slow link a winner also stepped down before its first answer came.

**Fix** (`replica/core/election.go`). Each term that ends with no leader doubles the time, up to 16 times, and the candidate repeats its request meanwhile. A new leader first counts its majority
later by as long as its election took. After such a term, of two that campaign with equal logs the lower number ignores the other, since a jitter of 0.4 s cannot part two that are 1 s apart.
A handover allows for the flushes that the members report. Each stage of a link's handshake has its own 3 s.

Late votes are still not counted: a replica that joins has its own name as its vote, so one from before a restart could be.

**Tests.** `TestAnElectionEndsOnSlowDisks`, with flushes of up to 5 s; `TestAnElectionEndsOverASlowLink`.

**Cost.** If a candidate dies after four fruitless terms, the next election waits up to 20 s. A first election is as quick as it was.
