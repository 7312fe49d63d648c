# ballot-5: a damaged replica kept a returning one out, and the hub stayed stopped

**Found by** the model that tested the hub's Raft and storage in 0.6.0.

**How it showed.** Three machines of four ran. One was too far behind for the log, and asked a damaged one for its rows again and again, though the third was sound.

**Cause.** The restart rule took the member with the best log for the source of the rows too. A follower that was behind asked only its leader.

**Fix.** A report says whether its replica is unsound, from format 10 on. `rejoin.RowsFrom` then picks the best sound member for the rows. If that falls short of the best log, the last entries follow from the unsound one, whose log is sound. The replica takes its new term and joins only when it has them. A follower whose leader has refused it chooses in the same way.

**Test.** `TestADamagedReplicaKeepsNoOtherOut`.

**Cost.** One more round of questions after a copy is refused.
