# power-2: an interrupted `init` leaves a directory that can be neither made nor started

**Found by** the model that tested power cuts and failing disks.

**How it showed.** After a kill at 32 of 39 disk calls, `init` said that it was not empty, and `run` that data was lost.

**Cause.** The directory was built in place, with no sign of being unfinished.

**Fix.** A file `UNFINISHED` is made first and removed last, under a lock. No node runs beside it, nor in a machine's folder below it. A repeat moves
the leftovers to a folder and begins again.

**Tests.** `TestAnInterruptedMakingCannotRunAndCanBeRepeated`.

**Not chosen.** Deleting the leftovers: somebody may have put a seed there. Building beside it and renaming: the directory may be a mount point.

**What an upgrade cannot mend.** What 5e3de31 left half made has no marker, and cannot be told from a node that has lost files.
