# quorum-2: a machine that can be dialled and sends nothing is never spared

**Found by** the model that tested the fix of [known-21](known-21-one-down-and-a-restart.md).

**How it showed.** One machine's outgoing connections were reset, and another crashed once. The hub waited for good.

**Cause.** Sparing needed the third to be `Gone`, which a link of our own prevents. That state was made for overrides, which must not pass over a disk that can be reached.

**Fix** (`spared` in `core/intact.go`). An intact replica also spares a member that has not reported in 10 s of asking. [The argument](quorum-1-any-start-wipes-the-last-word.md#why-no-leader-can-lack-a-confirmed-record) holds whatever the third does.

**Test.** `TestALastWordOutlastsWhatForgetsNothing`, and the script's case `mute`. Both failed before.

**Cost.** None.
