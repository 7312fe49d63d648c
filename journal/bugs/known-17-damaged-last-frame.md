# known-17: damage to the log's last flushed frame is taken for a torn write

**Known** from the journal, and shown by the model that tested the operator's tools: with the last receipts lost, as in a power cut, and one bit of the last frame flipped, a lone node
started without a word and without an invoice that it had confirmed.

**Cause.** Only a later frame or a receipt tells damage from a tear. The last frame had no later one, and its receipt is not flushed.

**Fix.** On a node of one machine, each flush writes an empty frame after its records are durable, and syncs again before anybody is told. `Close` always did that, so the format is the same.
The node refuses to start, as for any other damaged frame. A cluster's machines are unchanged, since they catch up from the others.

**Cost.** Two syncs for each flush on a phone or a hub of one machine, so about twice the wait for the disk, and 12 bytes. A sync took 0.5 ms on the test host; payments were not timed.

**Not chosen.** The empty frame in the same write: a real tear can leave it without the records, and the node would then never start. A second copy in the same write: it needs a new kind of segment,
and a small frame's copy lies in the same sector. Flushing the receipt instead costs the same and would also cover what is left below, but it needs the receipts' file to survive, which is what the case takes away.

**The rest.** Damage that takes the empty frame too, such as a lost last sector, was noticed only by the receipts, and a power cut could lose those. They are flushed as well, with their file's name, before anybody
is told. That makes three syncs a flush. The first pass knew of this way and left it for its cost; nothing spoke against it but that.

What can still pass is the loss of both files' ends at once, which is a disk that has gone back: [an old disk](known-4-an-old-disk-publishes.md).

**Tests.** `TestNoDamagedByteCostsAConfirmedRecordUnnoticed`, and `operator/k17_damaged_last_frame.py`. `TestALostEndOfTheLogDoesNotPassForATornWrite` cuts the power and then the log at every byte, and fails without the third sync.
It replaces the test that was expected to fail, which emptied the receipts by hand to stand for the power cut.
