# seeds-10902126: the simulator judges a close when it is stored

**Found by** the model that shortened the payment path, in `splicelab sim --corner any --seed 10902126` at 25dbb392: "had only to wake its peer or wait for it".

**How it showed.** A hub came back from a loss of quorum at 222.5 s, and stored a force-close 6 ms later, although the phone had been back for 48 s. It looked as if the hub had skipped the 60 s that a peer gets after a gap.

**Cause.** It had not. A print in `Watch.CloseReason` shows one decision, at 157.976 s and height 350. The HTLC was then 2 blocks overdue, the phone had been offline for 53 s, and the hub had raised wakes throughout. That close is the documented one.
The hub had lost its quorum 1.8 s earlier, so the record was committed only when a second machine returned. `checkNeed` runs when a close is stored, and asks whether the peer was out of reach in the last 15 s. Neither it nor package `deadlines` has changed since 0.6.0.

**Not mended.** This is a false alarm, and the node keeps its promise. The right check notes when the leader proposed the close, and judges that moment. To excuse every close that follows a loss of quorum would be simpler, but would hide a hub that does skip its grace period. No test shows it, and the seed still fails at that commit.
