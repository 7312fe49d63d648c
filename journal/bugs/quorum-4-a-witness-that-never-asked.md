# quorum-4: a machine that restarted while another was away can never vouch for it

**Found by** the model that tested the fix of [known-21](known-21-one-down-and-a-restart.md).

**How it showed.** A machine restarted while a second was sidelined. Long after, the third froze and the second crashed. The hub waited for good.

**Cause.** Lives travelled only in questions and reports, and neither of the two had cause to ask again.

**Fix** (`seekProof` in `core/intact.go`). A replica in Raft asks each voter every 0.2 s, until that answers that it has joined. It begins again when it hears another lineage.
The finder suggested asking until any life is heard. But a late packet could then put an old life after a newer one, so the proof has a nonce:
see [the argument](quorum-1-any-start-wipes-the-last-word.md#why-no-leader-can-lack-a-confirmed-record).

**Tests.** `TestALastWordOutlastsWhatForgetsNothing` and the script's case `unmet`, which both failed before, and `TestALateReportProvesNoLineage`.

**Cost.** A question or two for each group after a start, and five a second to a voter that has been absent since.
