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

The longest pause is longer than the longest turn and the longest late timer together (5.5 s and 1.6 s). I did not trace where the rest of that wait went.

**Not fixed, and no fix in the pause is possible:** no timer fires in a node that does not run. The manual already says so.
