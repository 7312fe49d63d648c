# hops-7: a failover refused an unsigned forward at once

Found in 0.6.0 by the model that tested forwards amid settlements, on the real programs.

**How it showed.** The payer got `peer_offline` after 0.2 s, of a hold of 20 s.

**Cause.** An unsigned offer is stored without its onion, and only one with an onion could wait.

**Fix.** It is parked like any other, and its onion is recalled from the shard that has it. An offer that a lost state may have made is still taken into doubt first, and never parked.

**Test.** `TestEveryKindOfPaymentMeetsEachSceneAlike`, in the scene "a failover before it is signed".

**Cost.** Whether it has waited before is not stored, so each failover can add one wait.
