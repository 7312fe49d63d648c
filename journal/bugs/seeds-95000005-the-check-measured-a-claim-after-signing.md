# seeds-95000005: the simulator measured a claim after it was signed

**Found by** a sweep of the simulator, in seed 95000005 of the corner `arrivals`. A hub paid 7,704 sat for a penalty, where four times the market was 7,680.

**Cause.** The check is wrong. The penalty began at the market's 1,926 sat, and doubled after each of two blocks that lay on top of the revoked commitment and lacked it. That is exactly the four times that the check means to allow.
But the hub must choose a fee before it signs, and so allows 73 bytes for a signature. The check weighed the signed transaction, which was 2 units lighter.

**Fix.** The check counts each signature at its greatest length too. Its margin is unchanged.

**Shown by** the seed, which failed before the change and passed after it.
