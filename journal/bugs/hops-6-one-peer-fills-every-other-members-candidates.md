# hops-6: one peer filled every other member's candidates during a bump

Found in 0.6.0 by the model that tested forwards amid settlements, on the real programs.

**How it showed.** It left each honest member with 16 candidates, the bump was not made, and the settlement could no longer be replaced.

**Cause.** A spoiled batch is halved only until its first release. In a replacement each withholder was left out alone, a round at a time.

**Fix.** After three spoiled rounds, a peer that withholds in a replacement sits out with all its channels. Node ids are free, so after twelve the hub stops replacing, and makes the bump by a child. That keeps three candidates for a replacement that a double spend forces. We did not stop at three rounds, as the tester proposed, since a large settlement of sleepers can waste that many honestly.

**Test.** `TestAPeerThatSpoilsAReplacementSitsOutWithAllItsChannels` and `TestACrowdThatSpoilsAReplacementLeavesRoomAndTheBumpIsMade`.

**Cost.** A child costs the hub more than a replacement.
