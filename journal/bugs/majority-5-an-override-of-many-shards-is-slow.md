# majority-5: after an override, a hub of many shards serves nothing for a minute

**Found by** the model that tested this release's fixes to clusters. It is open, and 0.4.0 has it too.

**How it showed.** A hub had 192 shards. After a power cut one machine stayed dead, and the operator overrode on the other two. On 4 cores the first payment succeeded after 58 s, and 222 s of processor time.
On half of that there was none in 60 s. With no override it took 1 s, and 48 shards always paid within 25 s.

**Likely cause** (`move/survey.go`), which was read and not profiled. Every group surveys every other, and asks again each 250 ms. Each answer has all the claims, and `hear` works out the silent groups anew for each, so the work is at least cubic in the shards.
Both processes had reached their `GOMEMLIMIT` of 1,200 MiB, so the collector may account for much of the time.

**Why it is open.** It was found too late, and no fix was tried. It has no test yet. One would have to count the survey's work, since no test may assert a speed.
