# Leaving a silent machine

The times here were [shortened later](quick-failover.md).

## The problem

A host that freezes or loses power closes nothing. Its groups had new leaders in about a second, but its peers waited 11 to 28 s for a ping
to fail. In the lab, payments over a frozen machine took 12 s, and its idle channels converged only once it woke. The target is 3 s.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Shorter time-outs | A peer cannot tell dead from slow. A hub that is 1 s behind would lose every link, and then have a storm as well |
| A heartbeat each second on every link | 50,000 packets a second for phones that nobody is paying |
| A standby connection to a second machine | Twice the descriptors, which already bound a machine |
| The new leader calls the phone | Phones are behind NAT |
| TCP keep-alives | A frozen process's kernel answers them |
| Keep the link, and ask another machine | Chosen. The hub knows whether the lead has moved, so a wrong suspicion costs a handshake and never a link |

Asking needed no new message: a dial is answered with `init` or `redirect`. Three things had to go with it.

- **Nobody redirects to a silent machine.** A question can come before the election ends. The door then waits, where it used to name the dead leader.
- **Whoever expects a payment watches.** An idle peer sends nothing that could go unanswered. But a node knows when it has made an invoice or has
  a payment out, and only then pings each second. The rest ping every 10 s, which is inside the hub's 20 s hold.
- **A deposed leader says so.** A cut-off machine answers pings, and was the first that its peers dialled again.

## Results

Three machines on a shared host whose load average was 40 to 250 on 32 cores. The hub waited for a core for one to three times as long as it ran.
Phones have round trips of 60 to 250 ms. Each cell is the p50 and p99, in seconds, of payments over the failed machine's channels that were due
in the first second, with their retries. "Before" is the p75 and p99 of *all* that second's payments, since the lab had no such figure yet.

| Run | Freeze | Partition | Kill | Verdict |
| --- | --- | --- | --- | --- |
| Before; 1,560 peers, 3 shards | 11.6, 15.3 | Hit no shard | 2.1, 3.4 | Passed |
| First version; 9 shards | 1.0, 2.2 | 1.3, 2.4 | 1.3, 2.1 | **Failed**: clear p99 of 1,004 ms |
| A handover names the new leader | 1.0, 2.0 | 1.9, 2.8 | 1.1, 2.0 | Passed |
| The same; `silent-machine.toml`, 6,250 peers | 1.5, 3.1 | 2.2, 3.6 | 1.3, 2.5 | Passed |
| The same, after the fix below, on a quieter host | 1.1, 1.9 | 1.5, 2.9 | 1.2, 2.2 | Passed |

We put the failed run down to the handovers after each machine's return, which cost every peer two dials, and did not prove it.

`converge_s` after a freeze is still 11 s, because it waits for the last idle phone. That phone pays within the times above once it tries.
A partition is slowest, since Raft takes 0.9 to 1.8 s to depose a leader that hears nobody, and until then its pongs reassure its peers.
Making that exactly 0.9 s is the next thing to try.

The fourth run reported 18 s to converge after the kill, though no payment was slow. The states of the slow channels showed that they had moved
*0.57 s after the partition ended*, so soon that the audit took the news for an echo. The hub was at fault: a machine is always reachable to itself, so
the one that was cut off skipped its 5 s of warming up, and advised the others to hand it their leads. With that mended the figure is 2.0 s.

## False alarms, and cost

Counted with extra log lines:

| Run | Peers that asked another machine | Links lost |
| --- | --- | --- |
| 250 ms round trips and 40 ms flushes on every disk, 2,060 peers | 0 | 0 |
| A hub on one core, overloaded to a median of 10 s, 3,200 peers | 0 | 0 |

The reader answers pings, not the shard, so a slow disk or a full queue raises no doubt. A hub too starved to read is covered only by
`TestASlowMachineKeepsItsLinkAndIsGivenLonger`.

With 12,000 idle peers the hub used 0.18 to 0.19 cores before, and 0.15 to 0.19 after, with twice the pings but [cheaper ticks](idle.md).
At 2,000 payments a second, three alternating pairs gave 1,525, 1,038 and 1,005 us a payment before, and 1,349, 992 and 1,003 after.
Nothing here was run with 50,000 connections.
