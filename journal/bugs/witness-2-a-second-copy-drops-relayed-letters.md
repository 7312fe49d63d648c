# witness-2: an override that lost nothing dropped letters during a move

Found by the model that checked a record of clients' requests under faults.

**How it showed.** A hub was overridden during a split, with every record intact. It then refunded forwards of 200,000 to 400,000 sat that it had paid.

**Cause.** After its handover the source relays the slots' letters to the target. The override made it copy the slots again, and that copy carried the source's *present* marks.
Those covered the relayed letters, which the rows had never had, so `Box.repeated` dropped them as repeats.

**Fix.** The source stores its marks at the first handover, in the table that it has for inherited ones, and a second copy carries only stored marks. A mark also stops short of held letters.

The new test found two more losses, both of broadcasts, such as a lost forward's preimage:

- The source ended the move as soon as an overridden target closed it, though some groups still knew only the old owner. It now publishes the move and waits for their cuts, as it does without an override.
- A surveying group took a merge's source at its word that the slots had gone. The source then took them back, and had missed that group's broadcasts. Only the target's word counts now.

**Test.** `TestMovesUnderOverridesThatLoseNothing` overrides groups in place, and demands every letter. It failed 31 seeds of 300 before. The older sweep excused any lost letter once there had been an override.

**Cost.** One row for each link at a handover, and one more letter for each move. No format changed. After an override, a move stays open while a group is down.

**What failed.** The first wait for cuts told only the present owners, and hung on a group that had since given up its slots.
