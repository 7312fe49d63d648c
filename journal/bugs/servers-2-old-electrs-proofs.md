# servers-2: no Merkle proof from electrs up to 0.11.0 was accepted

Found by the model that tested chain servers.

**How it showed.** The phone seemed well while its hub's server proved everything first. When that hid a revoked commitment, the phone went blind and did not punish.

**Cause.** That electrs names the coinbase `tx_id`, where the protocol has `tx_hash`. It also wants the third parameter of `id_from_pos`, which a first start left out.

**Fix.** Either name is read, and the parameter is always sent.

**Test.** `TestTheProofsOfAnOldElectrsAreAccepted`. No real electrs was run. It costs one Merkle branch at the first start.
