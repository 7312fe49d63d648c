# quorum-3: a machine that stops itself withdraws its word

**Found by** the model that tested the fix of [known-21](known-21-one-down-and-a-restart.md).

**How it showed.** One machine was frozen, and another exited on a failed flush. After its restart the hub waited for good, where `kill -9` would have let it go on.

**Cause.** Closing a Core leaves every group's Raft, and any leaving cleared the group's byte.

**Fix.** Only what could make the word false clears it. A stop forgets nothing, and a flush that failed promised nothing and did not move the page:
see [the argument](quorum-1-any-start-wipes-the-last-word.md#why-no-leader-can-lack-a-confirmed-record). A replica that was fetching a copy keeps its word too.

**Test.** `TestALastWordOutlastsWhatForgetsNothing`, and the script's case `eio`. Both failed before.

**Cost.** None.
