# Containing a panic

**The problem.** A panic in a step ended the process. The peer followed its shard to the next leader and sent the same message, so one planted fault caused 28 crashes in 40 s over three machines.

**Abandoning the step** is a crash of one App, which every rule already survives: its draft is never sealed, and its effects never reach the gate.

**Who is to blame?** A prototype blamed the peer whose messages were being read. That misses most of the code that a peer's bytes reach: onions are peeled in one batch, and channels advance after all reading. It also misses letters and calls, which are repeated just as faithfully.
So the place of the panic is ignored. Every source of the step's input becomes a suspect, each later step takes an eighth of the suspects, and the only suspect in a step that panics is the culprit. A quiet shard needs two panics, and 512 busy peers need at most four.
One suspect a step would always need two, but would hold up a busy shard's peers for seconds. Until a panic, a step pays two deferred calls and no look-up.

**Where does the group go?** The prototype gave up the lead, so each machine had to learn of the culprit by panicking, after an election's timeout each time. Sharing the list needs a new field in the machines' reports, and a race with the election.
Instead the same machine invites itself to a new term, which takes a round trip and a flush. A later leader learns afresh. After 12 panics in a row the replica leaves the lead to others for 5 s, and a single machine stops.

**Strangers.** Node ids are free, and each costs the shard two restarts. So while three peers are refused, the shard takes no peer without a funded channel.

**Result.** In the same scene no machine ends, and none of 40 payments on other shards is late.

**What it still costs.** The shard's other peers reconnect at each panic. Sparing them would need an undo for the shard's memory. A panic that stored rows or a block cause has no source to refuse, and stops that group.
[The curve engine and the effects](bugs/roll-19-a-panic-outside-a-step.md) were covered later.
