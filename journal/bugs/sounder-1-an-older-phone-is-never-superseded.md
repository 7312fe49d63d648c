# sounder-1: a phone that a later release has replaced was never superseded

Found by the model that tested upgrades. A phone of 0.6.0 whose wallet was restored by this release stays `detached`, with an alarm that says to upgrade, and still says `protected`. It can do no harm.

**Cause.** A header of a later format counted as a failed call.

**Fix, from this release on.** No directory goes back to an earlier format, so an authentic header of a later one is another device's, and supersedes (`TestAHeadOfALaterFormatIsASuccessors`).
A phone of 0.6.0 stays as it is until it is upgraded. Labelling headers with format 9 would not help, since 0.6.0 refuses the fields that they have gained.
