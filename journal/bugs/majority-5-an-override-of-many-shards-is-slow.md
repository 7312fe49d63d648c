# majority-5: after an override, a hub of many shards serves nothing for a minute

**Found by** the model that tested this release's fixes to clusters. 0.4.0 has it too.

**How it showed.** A hub had 192 shards. After a power cut one machine stayed dead, and the operator overrode on the other two. On 4 cores the first payment succeeded after 58 s, and 222 s of processor time.
On half of that there was none in 60 s. With no override it took 1 s, and 48 shards always paid within 25 s.

**Cause** (`move/survey.go`). Every group surveys every other, which is quadratic, and three things made it worse. A group began its poll again, and asked everybody at once, for each other group that was surveying too.
Each answer had the whole map. And each was merged into all that had been heard, at a cost that grew with the square of that.

**Fix.** A new rival still voids the round, but the next begins only once all have answered, or no rival has come for a second. A question has a digest of the asker's map, and a group with the same map answers with only its own claims.
Only the claims that are news are merged.

**Test.** `TestWhatTwoGroupsSayInASurveyDoesNotGrowWithTheHub` counts the bytes of one group's answers to another, with 32 shards. They were 3,283 for one pair, and are now under 150 for all.
In one run each of the finder's script on 4 cores, the first payment came after 49 s and 134 s of processor time before, and after 13 s and 32 s with the fix.

**Cost.** One field of format 8. A survey that waits for a silent group can take a second longer.

**Wrong turn.** We first kept the round, and dropped only the rival's own answer. But the rival may have handed our slots to a third group since that one answered, and have lost its record of that.
