# known-10: twenty minutes of overload moved leads 65 times for slowness

**Found by** the model that ran [faults at full size](../faults-at-full-size.md). The model that tested the hub under stress did not repeat it in eight minutes.

**How it showed.** Four machines of two cores, above the load that they could pass. There was no election, and nothing was lost.

**Cause.** Not known. By reading: each of four machines leads about 12 groups, so 65 moves may be only five verdicts, or about one for each machine. A machine's own relapses are already bounded, since its
probation doubles each time. Nothing stops the machines from being judged slow in turn, each once it has inherited the last one's leads.

**Not reproduced,** in a second attempt. `rush.toml` ran for 15 minutes at `--scale 0.04 --load 2.5 --hub-machines 4 --hub-cores 2`, on a busy host, with each round's vitals logged. The hub waited four times
as long for a core as it ran, 98,515 tries were `busy`, and the p99 was 13.6 s, against the first run's 17 s. No machine called itself slow or took a handicap, no lead moved, and the audit was exact.

The four shared their cores, and so were starved alike, where the first run's were not. That run's figures were not kept, so it is not known which part was judged slow, nor whether the moves hurt. One guess from reading: a full
queue on a link lengthens its round trip, and the judge excuses load only for the processor. A change without a run that shows it would be a guess too.

**Given up,** after a third attempt. Three machines had a core each, shared with eight busy loops, for 5 minutes of `rush.toml` at `--scale 0.03 --load 2`. The hub waited ten times as long as it ran, 63,281 tries were `busy`,
and a fifth of the payments failed. No machine called itself slow or took fewer leads, and the audit was exact. Without the loops, the peers' one core gave out long before the hub.

**To go on.** Repeat it on an idle host, with two cores for each machine and `log_level = "debug"`, which logs the vitals. Replay those through `balance.Judge`.
