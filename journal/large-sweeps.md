# Large sweeps

Each row is fresh seeds on one commit, with every fault on. [Dwelling on corners](dwelling-on-corners.md) has the sweeps before these.

| Commit | Plain seeds | Failed | Seeds in corners | Failed |
| --- | --- | --- | --- | --- |
| 11f5bfe | 6,000 | 0 | 2,000 | 0 |
| 9718c56 | 8,000 | 1 | 1,000 | 0 |
| 2b6b0fd | 200 | 0 | 1,500 | 0 |
| 4887f2f, and just before it | 12,200 | 0 | 3,000 | 0 |
| d0fa5ea | | | 2,000 | 0 |
| f7df627 | 2,000 | 0 | 2,000 | 0 |
| 3f185a5 | 20,000 | 0 | | |
| 186f83f | 100,880 | 2 | | |
| a03f677 | 22,800 | 1 | | |
| 90ed8e5, with a fix for 51030717 | 21,400 | 2 | | |
| f212c0f | 22,000 | 0 | | |

Two sweeps of 20,000 were clean, and that is partly luck: about one plain seed in 32,000 has failed, so such a sweep passes about half of the time. The last was the only one of its commit.

| Seed, commit | Cause | State |
| --- | --- | --- |
| 50040083, 9718c56; 61260822, 186f83f | The rule. The count of coins did not allow a small forward at the hub's cost once its payer had had an old disk | [Replaced](test-changes.md#since-bc540c6) |
| 60530629, 186f83f | The node. An acceptor's 2,016 blocks began before it had signed for the funding | Mended in b669380 |
| 51030717, a03f677 | The node. A shard that had led for 0.3 s answered a muster before a phone had redialled, so that request waited for the next settlement | Mended in 97afb0f, which holds the answer until 2 s after the shard's start |
| 52060191, 90ed8e5 | The node, by its trace. A shard held a phone's input for 7 s while it could not read the chain, and then dated it from when it handled it. So it took the phone for awake, and signed a payment to it 4 s after its suspension | Mended in 4f5fd07. Only input that was held is dated by the link: doing that always would make an overloaded shard probe for ever |
| 52360931, 90ed8e5 | The rule, by its trace. A leader that had been replaced sent an unsigned forward of the first try, and the rule dated it from the third. It allows for that only at the payer | [Replaced](test-changes.md#the-outside-check) in f212c0f |

## After the rule for sound nodes

These were small sweeps of fresh seeds, on a busy host and on successive commits. Half the nodes first started late, and all peers reconnected after the last close.

| Seeds | Corner | Failed |
| --- | --- | --- |
| 120 from 7000000, 380 from 91000000, 400 from 92000000 | `any` | None |
| 40 from 93000000 | `splits` | None |
| 60 from 94000000 | `any`, with `--light` | 94000001, which is the open [seeds-138280883](bugs/seeds-138280883-our-close-of-a-younger-channel-with-no-peer-storage.md) |
| 12 each from 95000000 | Seven others | 95000005 of `arrivals`, by [a fault of the check](bugs/seeds-95000005-the-check-measured-a-claim-after-signing.md) |
| 200 from 96000000 | `any` | 96000103 and 96000153. A standard peer got an abort with no code, and took a passing obstacle for a refusal. Both pass now that every peer gets the code |
| 200 from 97000000 | `any` | None |
