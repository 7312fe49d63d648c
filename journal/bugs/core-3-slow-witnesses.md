# core-3: a stranger stops a shard with slow witnesses

**Found by** the model that tested the core with a dishonest peer.

**How it showed.** One `tx_signatures` took 20,000 signature checks and 4 s, on every new connection.

**Cause.** A peer's scripts ran inside a Step with no count, on coins that it may have invented.

**Fix.** Checks are counted before any script runs: 3 for each input, which costs the peer a turn, and 20 more. After bad witnesses on a candidate
that we have signed, the next are refused for a minute.

**Tests.** `TestWitnessesThatWouldTakeLongAreRefusedUnrun`, `TestBadWitnessesAreNotCheckedAgainAtOnce`.

**Cost.** A peer cannot splice in several coins with very large multisig scripts.
