# flakes-21: tests of the programs that assumed a quick host

**Found by** looping the tests of `cmd`, `check`, `lab/bench` and `lab/interop` for an hour on 8 cores, mostly with 70 to 280 threads waiting to run. The product was right each time, and was not changed.

Load alone failed only the last two rows. The others came from builds that hold one thing back by a fixed time: a peer's messages, the letters between groups, a group's newest block, a broadcast, a vault's write, the log, a command, or a killed process's exit.
Random sleeps of up to 0.6 s in most of the same places found nothing.

| Test | It failed with | Cause | Fix |
| --- | --- | --- | --- |
| `TestASealedWalletIsRestoredWithItsChannelAndAPendingSplice` | Messages 2 s late | It ran a settlement before the hub had the request. The hub allows 0.3 s for that | It waits for the request |
| `TestChannelsFromOpenToClose`, `TestPaymentsFlowWhileTheMachinesChange` | Exits 1.8 s late | They killed two machines in turn. The first is sidelined after 1 s, and the hub then does not wait as they expect. On the loaded host two such kills were 1.1 s apart | `clitest.Kill` signals both before it waits |
| Two tests of a lone hub that becomes a cluster | Shards 0.9 s late, messages 0.45 s | They asked for a hint once the wallet had the funding's block | They check the books after opening, as do the tests of zones and of a crash |
| `TestPhoneRestoredFromItsSeedGetsItsMoneyBack` | The same | The wallet had the money before the shard had closed the channel | It waits for the close, and mines no more |
| Two tests of force closes on btcd | Shards 0.9 s late | Blocks outran the shard, as in [flakes-13](flakes-13-blocks-outrun-a-shard.md) | `awaitClosed` waits for every group after each batch |
| The walkthrough | Broadcasts 1 s late, among other delays | It mined three blocks, perhaps before Carol's funding was out | It mines until that has confirmed |
| `TestAHubWithOneMachineDeadOutlivesRestarts` | Commands 2 s late, and in 1 of 2 loaded runs under the race detector | A survivor vouches for nobody once it has been alone for 8 s. The test spent that time on commands, and on a slow start | It runs no command in that time, and its machines have a higher priority |
| `TestAProcessThatCrashesWhileAnotherMachineIsGoneNeedsNoOperator` | 2 of 2 loaded runs under the race detector | The same limit. The restart took 9 and 11 s | The restarted machine has a higher priority |

With its fix, each of the first seven passed a run with the delay that caused its failure. The first was run with 0.7 s, since a settlement cannot be signed at 2 s.
Beside 72 spinners on the 8 cores, the test of a dead machine failed 2 of 2 runs without the priority, and passed 2 of 2 with it. The test of a crash passed both ways there, so its gain is inferred.

**A wrong guess.** `TestAFloodOfOnionMessagesWritesNoRecord` seemed to need a round of under 5 s, between two readings of the shards' load. It passed with each command 1.2 s late.

## Given up

- Only root may raise a priority. For another user, those two tests still need a restart within 8 s.
- A splice whose messages are 0.45 s late, or a settlement whose messages are 1.3 s late, runs out of its pause, as it must.
- With letters 0.7 s late and the control group's blocks 0.9 s late, a payment in `TestTwoHubsRouteForEachOther` was refused as `busy`. That test does not repeat a payment, and doing so would be looser.
