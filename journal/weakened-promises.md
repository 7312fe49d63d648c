# The promises that 0.6.0 weakened

A review of 0.6.0 listed 18 promises that had more conditions than in 0.5.0, and a second list added four. Each is to be whole again, or to have its exception and the reason on the page that makes it.
A model gave these verdicts by reading the code, the changelog and the bugs' files. Nothing was run for them.

Two are whole again, seven are narrowed, and the other thirteen stand as they were.

| Promise | Whole? | The fix, and what is left | The page |
| --- | --- | --- | --- |
| B1. A stored commitment pays the right balance | No | A payment that buys room is trusted until it confirms, and an open state lags. The policy now decides on that trust when the payment comes | [guarantees](../docs/guarantees.md#the-five-promises) |
| P3. A payment ends soon after a close | Narrowed | [roll-9](bugs/roll-9-a-phone-with-no-vault-cannot-refund.md): only a phone with a vault still waits 867 blocks | [payments](../docs/payments.md#unknown-outcomes) |
| P7. An open invoice can be cancelled, and a paid one stays so | No | It is bound for 105 s while room is bought, and is `unknown` if the funding is never mined | [payments](../docs/payments.md#receiving) |
| F3. Any server forwards | No | One that is no hub must ask to, and needs coins and must stay on | [payments](../docs/payments.md#who-forwards) |
| F4. Former terms hold for 7 days | No | A former delta holds down to half of the present one | [payments](../docs/payments.md#when-a-hub-changes-its-fees) |
| J3. An ordered channel is usable at once | No | Until it confirms, it receives only on invoices that consent to the trust | [liquidity](../docs/liquidity.md#what-the-wallet-trusts) |
| J5. A payment with no room arrives promptly | Narrowed | [report-7](bugs/report-7-a-burst-of-payments-arrives-one-at-a-time.md): all that wait arrive by one splice, and a slow splice is replaced. They still wait for the one before | [liquidity](../docs/liquidity.md#a-payment-that-is-too-large-for-the-channel) |
| K6. A cheat loses everything, within 2,016 blocks | No | A phone that has had a tower has 1,511. A cheat can keep an HTLC that [cannot pay for its penalty](bugs/trefund-1-tiny-htlcs-dilute-a-shared-penalty.md) (roll-10) | [chain](../docs/chain.md#deadlines), [closing](../docs/closing.md#payments-in-flight) |
| W2. A refund takes about 149 blocks, from any backup | Narrowed | roll-9: it is whole for a phone with no vault. One with a vault waits, and has the record there | [closing](../docs/closing.md#the-claim-window) |
| X2. Strangers can pay up to their limit | No | The wallet must cover their closes, and now those of named peers too | [exposure](../docs/exposure.md#the-wallet-must-cover-the-closes) |
| D2. An empty disk catches up before it votes | Narrowed | [roll-3](bugs/roll-3-a-survivor-that-lacks-old-history-never-serves.md): a last survivor can go on without the history. A disk still votes before it has that | [guarantees](../docs/guarantees.md#the-cluster) |
| Z3. Payments resume after a zone is lost | Narrowed | [The collapse](the-collapse-at-full-size.md) did not recur. A large hub still fails some payments | [zones](../docs/zones.md#when-a-zone-is-lost) |
| A2. A key takes effect at most once | Narrowed | [roll-1](bugs/roll-1-a-retry-under-another-token-pays-twice.md): one key and request pay once under any token. A different request is new, and calls from before `finalize` are not covered | [api](../docs/api.md#whose-key-it-is) |
| I4. A secret's file is closed to all but its owner | No | Its group may read it, so that it can be mounted | [configuration](../docs/configuration.md) |
| Q1. The `invoice` token costs the wallet nothing | No | Its invoices buy room under the admin's policy, which now has a default limit on the hub's share | [security](../docs/security.md#tokens) |
| O5. Any two releases work together | No | A peer of 0.3.0 is refused | [upgrading](../docs/upgrading.md#peers-that-have-not-upgraded) |
| Y5. A rolling upgrade restarts each machine once | Whole for this upgrade | It needs no second round (toffer-5), because formats 9 and 10 both have offers. No mechanism was built, so a link from before `finalize` lacks joined pushes until it reconnects. The last upgrade must still be finalized first | [upgrading](../docs/upgrading.md#a-rolling-upgrade) |
| G2. The restart storm converges in 7.8 s | No | It took 12.3 s, against 13.6 s, each on another host. Several workloads still fail their limits | [performance](../docs/performance.md#measured-at-full-size) |
| Small payments are bonded | No | Not against a reserve of 354 sat, which lets a user spend nearly everything | [liquidity](../docs/liquidity.md#a-first-payment) |
| Only a phone with no coin closes early | No | Any phone with no reserve may. The cure lost money (seeds-11) | [exposure](../docs/exposure.md#after-a-rise-in-fees) |
| A period that is over keeps its rows | Whole | [roll-8](bugs/roll-8-a-slow-clock-adds-a-row-to-an-exported-period.md), for a period that has been exported | [export](../docs/export.md) |
| Each open bug has an expected failure | Narrowed | Those that have none are untraced, or are a speed that only a large run shows. [The list](#open-bugs-that-no-test-shows) is below | [known issues](../docs/known-issues.md) |

The second list's other rows repeat A2, W2, K6, D2 and Y5.

## Open bugs that no test shows

A test may assert no speed, and must fail for its bug alone. So these have only the run that showed them. The workloads are in `workloads/benchmark` and `workloads/speed`, and are played by `splicelab bench`.

| Bug | Why it has no test | What shows it |
| --- | --- | --- |
| surge-1 | The model of admission meets its targets, so only real runs miss them | `surge.toml` and `peak-loss.toml` |
| gray-1 | It is a latency at full size | `benchmark/gray.toml --hub-cores 6` |
| slow-disk | It is a shortage of CPU while every peer comes back | `slow-disk.toml --hub-cores 6` |
| handshakes-1 | It is the CPU time of 30,000 handshakes | The end of `rush.toml --hub-cores 3` |
| unlisted-23 | It is a latency that depends on the host's spare CPU | `restart-storm.toml --hub-cores 6` on a busy host |
| million-failover | It takes five machines, and eighteen for the peers | `million.toml` |
| zone-collapse | It takes six machines, and the peers' hosts | `million-zones.toml --load 0.4` |
| known-10, unlisted-48 | They are untraced, and no attempt has repeated them | Nothing. Their files list the runs that were tried |
| known-26 | It happened once, and is untraced | Nothing |
| flakes-2, flakes-3, flakes-9 | They are tests that miss a real time limit on a starved host | The lab's tests, or Core Lightning's, at a load of 200 to 440 on 32 cores |
