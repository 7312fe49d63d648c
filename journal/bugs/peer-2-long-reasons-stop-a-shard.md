# peer-2: a stranger stops a shard for good with long failure reasons

**Found by** the model that tested a dishonest peer.

**How it showed.** 2,410 payments of 1 msat were failed with reasons of 65,000 bytes, and left unsigned. Taking them back rewrote all their records
in one step of 156 MB, which the mesh dropped. Each new leader began with the same step. The same reasons took an honest payer's link past its
16 MiB of output on every connection.

**Cause.** A reason had no bound. A step's quota counted messages, though one `commitment_signed` can store 483 onions. And the mesh refused an entry that Raft had to send.

**Fix.**

- A reason of over 1,060 bytes is cut to 292 when it is received, when it is given to a channel, and when a stored record or letter is read.
  The last is what frees a shard that 5e3de31 left stopped. No signature covers a reason, so one that was already signed for can be cut too.
- A step takes on 4,096 HTLCs' worth of work on heavy channels in reading, and as much in signing (`channel/strain.go`, `shard/pace.go`). One peer's input is
  read in parts, and the peer goes to the back of the queue with the rest. A connection that ends loses what the step cannot afford, as the wire might have.
- The mesh carries an entry of up to 2 GiB. That is needed because 5e3de31 may have left the large entry in every log, and a leader never discards its own.

**Tests.** `TestALongReasonIsNotPassedOn`, `TestALongReasonIsCutWhenItIsLoaded`, and for onions `TestSignaturesInOneWriteDoNotMakeOneRecord`.

The script was also run on 5e3de31 with the upgrade in place of its restart. The stopped shard served again after 6 s.

**Cost.** A payer cannot read a failure of over 1,024 bytes, which BOLT 4 allows and no known node writes. A shard with more than eight full channels busy at once
spreads them over steps.

**Not done.** A disconnection, a restart and a block still touch all their channels in one step. That writes at most about 0.6 MB for each full channel, so a
record of 2 GiB takes over 3,000 funded channels on one shard, all full. Putting those off needs a channel that is half disconnected, which seemed the greater risk.

**Wrong guess.** At first the cut on loading looked enough for a stopped shard. It is, unless the entry is already in the log.
