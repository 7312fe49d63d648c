# known-8: in deep overload a pause has lasted 10 s, and bumps were lost

**Known** from the journal. The lost bumps were stress-3, and are fixed there.

**Which end, and was it running?** I ran `rush.toml --scale 0.1 --load 4` twice, with the hub on one core and 4,800 peers in one process on two, on a host that was busy besides. A patched build logged each pause over 1.9 s,
with its shard's last step and the time that it had asked for. The second run also logged slow turns and Go's scheduler.

| | First run | Second run |
| --- | --- | --- |
| Pauses over 1.9 s at the hub | 0 | 0 |
| At a peer | 3, up to 2.1 s | 32, up to 13.1 s |
| In which the shard had asked to run by 1.75 s, and got no step until the one that ended the pause | All | All |

The peers' process was running, but the node was not. It had up to 4,014 goroutines waiting for two cores. One waited over 2.6 s to be scheduled, and a single turn of one phone took 5.5 s.
So the pause's own logic never missed a deadline, and a node with no step serves no payment, paused or not.

The longest pause was longer than the longest turn and the longest late timer together (5.5 s and 1.6 s). A third run, of the same workload, split each late step into the wait for its timer and the wait for its turn:

| | Latest step | Its timer was late by | It then queued for |
| --- | --- | --- | --- |
| The hub's three machines, on one shared core | 1.8 s | 0.2 s | 1.6 s |
| The 4,800 peers, on two | 95 s | 0.1 s | 95 s |

So the rest is the queue for a thread, which in the lab holds thousands of phones, and on a real phone one. A paused channel's group has a shorter queue, and that run's longest pause was 1.55 s.
The run collapsed, as the first two did. Its audit said `wrong` with 14,736 payments unfinished, which it [could say falsely](lab-audit-after-an-unfinished-drain.md) then; I did not trace those channels. That file has a later trace.

**One bug in the pause did turn up,** by reading. A late step takes its calls before its timers, so it refused the payments that had waited as `paused`, however long ago the deadline was. `Offer` now ends an
overdue pause first, and no end refuses a payment for its own pause after 1.75 s. `TestNoPaymentIsRefusedForAPauseThatIsOverdue` fails without that. It costs one comparison.

## Given up

The `pause` event and the channel's status still show the time for which the node did not run: `TestOpenBugAPauseLastsWhileItsNodeGetsNoProcessor`. No timer fires in a node that has no processor, and it serves no
payment meanwhile, paused or not. Dating the end by the deadline would only hide that.

A second model tried to refute this by having the other end, or a thread of higher priority, end the pause. The other end already does so by its own clock, and only the starved node can store its own side.
A higher priority needs a privilege, and does not help a process that is frozen or throttled.
