# operator-6: a stored cursor silently skips events after a restore

**Found** by the model that tested the operator's tools: 4 of 12 `paid` events never came.

**Cause.** A cursor was only counts, and a restored node uses the same numbers again.

**Fix.** For each group it also has 32 bits of the time of the event that it follows. Each read compares them, and refuses a cursor from another history as `invalid`. One from before the copy still holds.

**Test.** `TestACursorFromALostHistoryIsRefused`.

**Cost.** Four bytes of cursor a group, and one more look-up for each read.

**Left.** A cursor that an earlier release gave is taken unchecked, and gains a group's stamp with that group's next event.
