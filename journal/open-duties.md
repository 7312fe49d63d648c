# When may an app stop?

A phone's waits used to guess from what the API shows: a channel's status, or a balance that was not `stale`. Neither says that a transaction has left, or that more than one server has been heard.

Now the node has one answer, `Node.Duty`, and `WaitCurrent`, `WaitUnneeded` and `Leave` all read it. A *duty* is something that takes seconds, and never a wait for a block.

| Who | Its duties |
| --- | --- |
| The chain source | A server that has neither answered nor failed in this run, another server that is ahead, a transaction with no verdict |
| Each group | Blindness, unread blocks, letters that are not acknowledged |
| A channel | A close that waits for an address, for coins, for a look into the mempool or for the search of its past; an overdue claim that is in its grace period |

Duties pass between these, so one round of questions can miss one on its way. The node asks twice, as in the four-counter method of termination detection. Each group reports how many blocks and letters it has handled, and
the second round counts only if that is unchanged. Its answers pass the gate after the first round's broadcasts, so those are in the source's outbox when it is asked.

## Options

- **Putting it all into a channel's `needed`.** A channel that the disk shows as open knows nothing of a server that has yet to be heard, and a stored view cannot follow an outbox.
- **Putting it into `stale`, or blindness.** Then a slow second server would stop payments, which is what a second server is meant to prevent. Seeing needs one server, and stopping needs all.
- **Only draining in `Close`.** A suspended app never calls it, and a catch-up has queued nothing yet. `Close` does drain now, with a Bitcoin node too.

## What it costs

The three waits no longer return without a network. A stalled independent server adds 15 s to the first of them, and one that trickles its answers keeps them from succeeding, though it delays no penalty.
A server that fails is excused, so a liar wins if the honest server fails in every run for two weeks.
