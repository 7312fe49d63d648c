# power-6: an interrupted first start of a directory of c30e0fd is refused for good

**Found by** the model that tested power cuts and failing disks.

**How it showed.** It was told that its log was lost, though it had never had one.

**Cause.** Format 4's label does not say that a directory is new.

**Fix.** `Verify` marks one with neither log nor state as new, and the upgrade stores that before any state is made. The converse is the fourth case
of leads-12: a label that says new is verified like any other once there is a saved state.

**Tests.** `TestTheFirstStartOfAnOldDirectoryMayEndBeforeItHasALog`, `TestANewLabelDoesNotHideALostLog`.
