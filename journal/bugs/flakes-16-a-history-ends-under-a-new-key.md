# flakes-16: a history ends between the command line's two calls

**Found by** CI, once, in `TestALoneHubThatBecomesAClusterOnAStaleDiskHalts`. A halted hub refused `invoice create` for its history, and did not say that it was halted.

**Cause.** For a key that it makes, the command line reads the history and then sends the request. Just after a restore or an override, each shard's letter and each peer's proof ends the history again.
If one came between the two calls, a request that had never been sent was called `outcome_unknown`.

**The first fix paid twice, and was undone.** In 3692a354 the command took a new key if a key's very first call was refused for its history, reasoning that no record could have that call. But sent once is not delivered once.
A tester put a proxy in front that repeats a call whose answer is lost, and restored the hub in between. One `keysend` then paid twice, in 2 of 2 runs (tkey-1). That is the very case for which the field exists.

**Fix.** The refusal stays, and on a halted node it now names the halt and `spliced recover`. `TestAKeyWithItsHistoryBeginsNothingAfterARestore` requires that.

## What is left, and why no safe fix exists

A command that a restore or an override overtakes is told `outcome_unknown` although it did nothing. It is listed.

Take two runs. In both, the command reads history H and sends one request, the node goes back to a disk from before that request, and the request then arrives.
In the first, the network only delayed it. In the second, a proxy had delivered it once already, the node had paid, and the answer was lost.
The command has sent and received the same bytes in both, and the node has the same disk and the same request. So neither can act differently in the two, and to carry the request out in the first is to pay twice in the second.
To say "nothing was done" is false in the second. `outcome_unknown` is the only answer that is true in both.

The case that CI met is narrower: the loss came before H was read, and only the news of it came later. We looked for a way to tell that case apart.

| Option | Why not |
| --- | --- |
| A new key, or the old key with the new history | It is the second run above. This was built, and paid twice |
| A peer's proof spares a history that this process has drawn | A process is no witness of itself. A machine can be rolled back with its memory, and then has drawn H, served the request and forgotten it. The proof is the only sign of that |
| A shard's letter spares a history that is younger than its override | The two groups share no order of events. A clock would have to decide, and a wrong one pays twice |
| The history lists each group's epoch, or `GetInfo` waits for every shard's letters | This is safe, and would end the case of the override alone. But reading a history would then need every shard. With one down, callers would get none, and lose the protection while faults are likeliest |
| The command waits until the history has stood for a while | A peer can bring its proof days later, so it only moves the gap, and it slows each command |

The last three were reasoned about, and not built.

**Tests.** `TestOpenBugACommandThatARestoreOvertakesIsCarriedOut` holds a request in a proxy while the node is recovered. `TestACommandSendsNothingMoreOnceItsHistoryHasEnded` fails if the first fix returns.

Any test that gives a command after a restore could meet this by chance. A test knows that nothing delivers its calls twice, so `clitest` gives such a command again, and the test judges that answer.
It does so only for this refusal, of a key that the command made, on a node that has logged a restore or an override. A history that ends for no reason still fails the test.
