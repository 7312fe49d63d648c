# ops-5: on a disk that lacks a splice, a channel of c30e0fd takes its sibling's commitment for its own

**Found** by the model that tested the operator's tools. The channel said `closed` with 399,147 sat still in it.

**Cause.** A commitment on a lost funding was known by its payment key and its hint. Channels of c30e0fd with one peer share both.

**Fix.** For those, the commitment must also spend a funding with one of this channel's next 4,096 keys, as in [closes-6](closes-6-lost-splice-never-ends.md).

**Test.** `TestALostSpliceDoesNotTakeASiblingsCloseForItsOwn`.
