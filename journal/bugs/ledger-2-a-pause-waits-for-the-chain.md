# ledger-2: a standard splice waits for the chain server inside its pause

**Found by** the model that checked the books. With a look-up of 15 s, every payment in those 15 s was `paused`. It came with the fix of [core-4](core-4-a-peers-splice-holds-up-the-close.md), and was never released.

**Cause.** The candidate was stored while it waited. The pause's end only reset the channel, and an unfinished candidate pauses each new connection at once.

**Fix.** We have signed nothing for it, so we abort it 0.5 s before the pause ends, or at the next connection, for a reason that may pass. The chain client remembers the answer for the next try.

**Wrong first.** Aborting at the pause's end: the peer's reset came first, it never heard why, and its request failed after three tries.

**Test.** `TestASlowChainServerHoldsNoChannelPaused`. **Cost.** The look-up has 0.5 s less in its first pause.
