# lead: one broadcast that fails at the HTTP level holds all later ones

**Found** by reading, by the model that tested apps. It has no script. A proxy that answers 413 or 403 to one transaction shows it: nothing after it leaves, a penalty included,
while the node is not blind and tries no fallback.

**Cause.** `send` took any failed exchange for a server that is away, and tried the same batch again for ever.

**Fix.** After a failed batch, one small call tells whether the server is away. If it is not, each transaction goes alone, and then to the other servers. One that still has no verdict
is set aside and tried again whenever nothing else waits. A child that is refused meanwhile waits with it.

**Not chosen.** Reporting the failure as a refusal. Its owner would try again only after the next block, so a passing 502 would cost a penalty a block.

**Cost.** One more call for each failed turn, and a request for each poll while anything is aside.

**The rest.** A request that hung, where others did not, still held later ones for 30 s at each try. It is now given up after 4 s if another transaction waits, and never otherwise, so that a large one
still gets through a slow link. A child is recognised by any of its inputs. On a server that needs over 4 s for a batch, transactions go singly.

**Tests.** `TestABroadcastThatAProxyRefusesHoldsUpOnlyItsChild`, `TestABroadcastThatAProxyRefusesGoesToAFallback`, `TestABroadcastThatHangsHoldsUpOnlyItsChild`.
