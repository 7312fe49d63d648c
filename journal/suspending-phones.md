# Suspending 46,000 phones

## The problem

The lab's phones closed their sockets politely, only when at rest, and were woken by the schedule. A real one is stopped at any moment with
its socket open, and comes back only if the hub raises a wake. So the lab passed a hub that never woke a suspended payee or a sleeping member.

## How to stop one node among thousands

| | Why not |
| --- | --- |
| SIGSTOP | Exact, but it needs a process for each phone, and `pockets.toml` has 46,000 |
| Close the node and start it again | That is a restart. It loses the socket, and hides the faults of a node that wakes with stale memory |
| Freeze only the socket | The node reads blocks, runs its deadlines and drops the link after 8 s, so it never meets a gap in its running |
| Hold its steps, its link timers and its sockets | Chosen |

Only the last was built. State machines have no clocks or goroutines, so a wrapper that keeps their events back stops them whole, blocks
included. The one timer outside them that acts by itself is the link's, which has a hook. A dial waits in the lab's dialler. The peers of a process
share a chain client, which never sleeps, so each phone that is suspended has a lookout of its own to be told of the gap.

What differs from SIGSTOP: a flush that had begun completes, though its messages wait, and the phone's chain server answers at once on waking.

## Wakes

A wake passed through the hub's Observer would have been simpler, and would not have tested the event log, its cursor or a failover. The
operator follows `SubscribeEvents` instead, on the machine that leads the control group, and posts wakes and cursor together on the board. A wake
can come twice after a failover, and never not at all. One subscriber is what a push service is; one for each machine would have tripled
the hub's work.

## Where the format left a choice

We took the reading that is harder for the hub.

- **A woken phone is suspended again** after its 5 idle seconds. Had it closed its socket, the schedule would wake it from then on.
- **Only the end of a period online disturbs a payment, and only one with time left.** Otherwise a payment that the hub had left stuck for
  40 s would be excused by the next suspension of either end.
- **A sleeping member has no more periods online.** It could not otherwise be said to come only for a wake. Payers are drawn from those periods, and
  waves from the payments, so such a file's payments are drawn twice. Digests of the ten existing schedules were the same before and after.

The first version kept a member up for 30 s past the `until` of a settlement's wake. A member that a payment had woken then left in the middle of
a round, and needed a second wake. The phones now follow `needed`, as an app is told to.

## Does it see the faults?

`pockets.toml --scale 0.03`, the same schedule, with the node before and after it learnt to wake silent phones and sleeping members:

| | Before | After |
| --- | --- | --- |
| Undisturbed payments that failed | 155 of 17,608 | 0 |
| p99 of waking payments | infinite | 1.0 s |
| Members in the first candidate | 32 of 150 | 150 |
| Settlements confirmed, of 2 allowed | 13 | 1 |
