# Journal

One file for each design decision: the problem, what was tried, the numbers, and what we got wrong. It is history, and is
not kept current; [the manual](../README.md#manual) is.

The work between 0.5.0 (fe792340) and 08fd08e5 is one commit in this repository. Entries from that span name the commits as they were when measured, and those cannot be checked out.

| Topic | Files |
| --- | --- |
| Start here | [What we measure](main-job.md), [the baseline commit](baseline.md), [what found the bugs](what-found-the-bugs.md), [what the fixes cost](cost-of-the-fixes.md) and [those of 0.6.0's bugs](cost-of-the-fixes-0.7.md), [comparing releases](release-comparisons.md), [checking 0.6.0](release-0.6.md), [earlier figures](earlier-figures.md) |
| Bugs | [One file for each](bugs/README.md), [reading every method](reading-every-method.md), [the brief's promises](promises.md), [those that 0.6.0 weakened](weakened-promises.md) |
| Protocol | [Settlements](settlement-protocol.md), [a channel's state](channel-state.md), [forwarding](forwarding.md), [a change of fees](policy-changes.md), [public channels](public-channels.md), [gossip](gossip.md), [blinded forwards and issuing offers](issuing-offers.md), [the route search](route-search.md), [the chain and the wallet](chain.md), [closing](onchain.md), [caveats that were wrong answers](caveats.md), [paying anyone](trampoline.md), [paying offers](paying-offers.md) and [its flooder](onion-flood.go.txt), [sharing the rates of onion messages](sharing-onion-messages.md), [one idea of waiting](one-idea-of-waiting.md) |
| Money on chain | [Agreeing after a close](agreeing.md), [a phone with no coin](no-coin.md), [only the seed](only-the-seed.md), [seeing the chain](seeing-the-chain.md), [signet and mainnet](networks.md), [deadlines after a gap](deadlines-after-a-gap.md), [nonces](nonces.md), [the wallet's coins](coins.md), [the coin of a claim that was given up](coins-of-given-up-claims.md), [recalling coins from pinned closes](recalling-coins.md), [spending scarce coins](scarce-coins.md), [planning a phone's coins](planning-coins.md), [covering strangers' closes](covering-closes.md), [when one shard goes back](one-shard-goes-back.md), [the claim window](claim-window.md), [one limit for strangers](stranger-limit.md), [one model of fee risk](fee-risk.md), [bidding on credit](bidding-on-credit.md), [what a funding proves](what-a-funding-proves.md), [bounding strays](bounding-strays.md), [limits on bumps](limits-on-bumps.md) |
| Phones | [The vault](vault.md), [open duties](open-duties.md), [evidence for fees](evidence-for-fees.md), [connected is not awake](awake.md), [members that sleep](sleeping-members.md), [which splices to accept](splice-admission.md), [updates that cross](crossing-updates.md), [a first payment](first-payment.md), [its price](prices.md), [resizing on arrival](resize-on-arrival.md), [many payouts in one splice](payouts.md), [deposits](deposits.md), [starting offline](starting-offline.md), [the light phone](light-phone.md), [the watchtower](tower.md), [a vault's quota](a-vaults-quota.md), [guarded by evidence](guarded-by-evidence.md), [unconfirmed states](unconfirmed-states.md), [sending less to a slow hub](quieter-phones.md), [kept connections to a keeper](kept-connections.md) |
| The channel's code | [What it stores](what-a-channel-stores.md), [a splice as one value](splice-value.md), [words and types](words-and-types.md), [one onion for a forward](one-onion.md), [what is kept to punish](penalty-history.md), [the shard's table and services](shard-table.md), [offline channels on disk](offline-channels.md), [evicting early](early-eviction.md), [a channel's parts and phases](channel-parts.md) |
| Cluster | [Storage](storage.md), [its versions](versioned-storage.md), [restarting on an old disk](restart-rule.md), [the freshness mark](freshness-mark.md), [the vault's service](vault-service.md), [recovery from a stale disk](recovery.md), [lost payouts](lost-payouts.md), [attempt tokens](attempt-tokens.md), [changing machines](membership.md), [the front door](front-door.md), [silent machines](silent-machines.md), [busy workers](busy-workers.md), [overload](overload.md), [one down and another restarts](one-down-another-restarts.md), [more replicas and zones](replicas-and-the-fence.md), [hung disks](hung-disks.md), [missing data](missing-data.md), [scrubbing](scrubbing.md), [backfilling the penalty history](backfilling-history.md), [containing a panic](containing-panics.md), [punishing without a leader](punishing-without-a-leader.md), [upgrades](upgrades.md), [rolling upgrades](rolling-upgrades.md), [backups](backups.md), [our own Raft](own-raft.md), [quick failover](quick-failover.md), [slow machines](slow-machines.md), [faults at full size](faults-at-full-size.md), [rationing](rationing.md), [admission control](admission.md), [a limit by Little's law](littles-law.md), [planned handovers](planned-handovers.md), [many shards](many-shards.md), [founding groups and routing](founding-groups.md), [when to split](when-to-split.md), [what a slot owns](slots.md), [moving slots](moving-slots.md), [full disks and memory](full-disks.md), [a full network](a-full-network.md) and [a failed try at regaining room in one](regaining-room.patch), [guarding the keepers' stores](guarding-the-keepers-stores.md), [sharing a keeper fairly](fair-keepers.md), [the cliff just past capacity](the-cliff.md), [moving work off a machine with a queue](moving-the-work.md) |
| Speed | [Overview](speed.md), [the gain of 0.7.0](speed-0.7.md), [the curve](curve.md) and [its AVX2 lanes](curve-avx2.md), [when to sign](when-to-sign.md), [onions](onions.md), [real traffic](real-traffic.md), [following a fee spike](fee-storm.md), [a crowd that reconnects](reconnecting-crowd.md), [sockets](sockets.md), [an idle node](idle.md), [a quiet hub](quiet-hub.md), [letters](letters.md), [hashing and garbage](hashing-and-garbage.md), [pings](pings.md), [copies](copies.md), [overwriting the log](overwriting-the-log.md), [no blocking calls](no-blocking-calls.md), [costs below the shard](below-the-shard.md), [absent keys](absent-keys.md), [staying](staying.md), [busy keys](busy-keys.md) and [their combs](combs.md), [cache misses](cache-misses.md), [peers' connections](sessions.md), [background work](background-work.md), [filling the cores](filling-the-cores.md), [a node's own payments](own-payments.md), [the number on six cores](six-cores.md), [fixed keys](fixed-keys.md), [fewer HTLC signatures](htlc-signatures.md), [reviews of a small reserve and delayed refunds](reviews-of-reserve-and-refunds.md), [the hub near its limit](near-the-limit.md), [what the features cost](cost-of-the-features.md), [fewer checkpoints and evictions](squashing.md), [resting by need](resting-by-need.md), [early preimages](early-preimages.md), [full links](full-links.md), [toward twice the number](toward-twice.md), [the final figures of 0.6.0](final-figures-0.6.md), [cheaper durability](cheap-durability.md), [short shares](short-shares.md), [the transport's floor](transport-floor.md), [busy in both directions](busy-both-ways.md), [cheaper peers in the lab](cheaper-peers.md), [cheaper signatures](cheaper-signatures.md), [a visit to a channel](a-visit-to-a-channel.md), [one load for a visit](one-load-for-a-visit.md), [delayed refunds](delayed-refunds.md), [sieving writes](sieving-writes.md), [bundles](bundles.md), [where the time goes](where-the-time-goes.md), [collecting when it is calm](collecting-when-calm.md), [recycled records](recycled-records.md), [the payment path](the-payment-path.md), [the peers' data path](peers-data-path.md) |
| Scale | [Fewer packets](gathering.md), [hot channels](hot-channels.md), [the large runs](large-runs.md), [a lab for a million channels](peers-in-turns.md), [five machines](five-machines.md), [loading beside the turns](loading-beside-the-turns.md), [outside payments](outside-traffic.md), [a million through a failure](a-million-through-a-failure.md), [the collapse at full size](the-collapse-at-full-size.md) |
| Interfaces | [The API](api.md), [the history id](history-id.md), [what its callers hold](api-bounds.md), [operators and wallets](operators.md), [alerts](alerts.md), [keys, lists and pruning](integrators.md), [support and treasury](support.md), [the seed at rest and named tokens](keys-and-tokens.md), [bindings](bindings.md), [a wallet that is ready when it opens](ready-when-it-opens.md), [Lightning addresses and webhooks](addresses-and-webhooks.md) |
| Checks | [The hazards](hazards.md), [the simulator](simulator.md), [its deadlines](simulating-deadlines.md), [its thefts](simulated-thefts.md), [the lab](lab.md), [its many hosts](many-hosts.md), [its hub as shipped](lab-as-it-ships.md), [its suspended phones](suspending-phones.md), [the outside check](independent-check.md) and [its new promises](outside-the-new-promises.md), [the last record of 0.6.0](final-record-0.6.md), [other implementations](interop.md), [the sources](sources.md), [the simulator's corners](dwelling-on-corners.md) and [large sweeps](large-sweeps.md) |
| Sales | [Deciding a sale when the payment comes](deciding-at-arrival.md), [receiving under a standing policy](a-standing-policy.md), [its default limit on the hub's share](default-share-limit.md), [one idea of room](one-idea-of-room.md), [a Lightning address for a sleeping phone](a-code-that-lasts.md) |
| Wallets' apps | [One history](one-history.md), [one ledger for the history, the total and the export](one-ledger.md), [the library's size](library-size.md) |
| Layout | [One folder for each layer](layers.md), [splitting the switch](splitting-the-switch.md) |
| Accounts and fees | [One ledger](ledger.md), [raising a fee](fee-bumps.md) |
| Checks of the checks | [CI side by side](ci.md), [Can the tests fail?](breaking-it.md), [flaky tests](flaky-tests.md), [reviews of changed tests](test-changes.md), [the scripts of earlier bugs](bug-scripts.md), [amendments to those scripts](amendments), [scenes that the entries play](scenes), [the tests that changed after 0.6.0](test-changes-0.7.md) |
| Patches that were tried and not kept | [a-third-clock](a-third-clock.patch), [admission-mean](admission-mean.patch), [bundles](bundles.patch), [combs-affine](combs-affine.patch), [encrypted-token](encrypted-token.patch), [free-riders](free-riders.patch), [funding-handles](funding-handles.patch), [handshakes-by-cpu](handshakes-by-cpu.patch), [htlc-signatures](htlc-signatures.patch), [keeping-a-place](keeping-a-place.patch), [later-eviction](later-eviction.patch), [limit-by-wait](limit-by-wait.patch), [loss-as-a-wait](loss-as-a-wait.patch), [payments-before-the-crowd](payments-before-the-crowd.patch), [planner-variants](planner-variants.patch), [poller-slack](poller-slack.patch), [regaining-room](regaining-room.patch), [retrying-at-learned-bounds](retrying-at-learned-bounds.patch), [shared-iterator](shared-iterator.patch), [sieve](sieve.patch), [spare-followers](spare-followers.patch), [wire-counts](wire-counts.patch), [wire-options](wire-options.patch), [wire-unnested](wire-unnested.patch), [writing-off-listed-dust](writing-off-listed-dust.patch) |
