# power-5: zeros pass for a frame at one offset, and a torn write is refused as corruption

**Found by** the model that tested power cuts and failing disks.

**How it showed.** A write that was torn across one byte of segment 352 left a log that was refused.

**Cause.** With no salt, twelve zeros are a whole empty frame at one offset of each segment. A peer could likewise have put a frame into a record.

**Fix.** Every new segment has a salt, under a new magic. In older ones zeros are not taken for a frame after the tear, so a node that was refused
starts.

**Tests.** `TestZerosInATornWriteAreNoFrameInASegmentWithNoSalt`, `TestAPeerCannotPutAFrameIntoATornWrite`. Four tests had offsets that counted on the
shorter header, and got the new length.

**Cost.** 12 bytes a segment.
