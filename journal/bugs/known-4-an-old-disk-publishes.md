# known-4: a phone on an old disk can publish a revoked commitment

**Known** from the journal, and reproduced by the model that tested closes: a claim of 20,000 sat near its expiry, the hub out of reach for 3 blocks, and 520,000 sat forfeited.

**Cause.** An old disk looks like a current one, and the node waited only 2 blocks.

**Narrowed.** `store.Directory.Imprint` is the inode and the time of change of the label. A copy changes the first, and an overwrite in place the second, which no program can set. With that sign, or with
claims of under an eighth of the balance, the node waits until 6 blocks are left. With the sign, a burst of blocks no longer ends the wait of a force-close before 60 s have passed.
[review-5](review-5-a-cluster-trusts-its-disk-after-an-override.md) weighs this against enforcing.

A tool that skips unchanged files, such as rsync, leaves the label alone, whether it replaces the others or writes over them. But it gives the log its old date, where the node's own writes leave the
times of change and of modification the same. A start that finds them apart touches the label: `TestTheImprintTellsALogThatWasPutBackBesideItsLabel`, which fails without that. A tool that skips by checksum and keeps no dates still leaves no sign, like a snapshot.

**Tests.** `TestAnOldDiskGivesItsPeerUntilTheLastCall`, `TestABurstOfBlocksDoesNotUseUpTheWaitOfACopy`, `TestTheImprintTellsACopyFromARestart`.

**Cost.** Those claims have 6 blocks to be mined, and not 16. An upgrade rewrites the label, so it counts as a sign until the channel's next payment.

**Narrowed again.** A snapshot leaves no sign in its files, but a node with several channels soon gets one: once any of them has [proved the disk old](operator-4-restored-payer-says-failed.md), the others wait as a copy's do.
`TestOneChannelsProofOfASnapshotIsASignForTheOthers` fails without that.

## Given up

No fix is possible from the disk and the peer alone:

- The peer is out of reach during the claim's last 6 blocks, or for 2 of its last 18 after a snapshot with a large claim. A node that was only moved has the same files and the same silence, and must publish.
- A dishonest peer echoes the old numbers. Its word is the only witness, and it holds the secret of every revoked commitment. Refusing to believe it gains nothing: it can stay silent until we publish.

A counter outside the disk, such as in a phone's key store, would settle both. That is a new interface for apps.

**A second reading** tried to refute that, and found no way. Never publishing with a sign would rob every phone that was moved, upgraded or had its files relabelled. The peer's backup has no commitment number,
and comes only from the peer, which is absent or lying here. The chain shows nothing of a revocation. `TestOpenBugASnapshotOfAWholeHostPublishesInAClaimsLastBlocks` shows the first case.

**A third reading** found the sign above, and nothing for the rest. Never publishing once another channel has given proof would be wrong too: this one may not have changed since the copy, and a silent peer would then keep its claim.
Keeping a commitment unrevoked until its claims have expired would make publishing it harmless, but BOLT 2 allows no further payment until that revocation.

**A fourth reading,** by another model, looked for a witness outside the disk that needs no new interface. The note in memory that a cluster's machines keep ends with a reboot, and a phone has no place for it. Where it lasted, it would say only that the disk
is old, which is the sign that a copy already gives, and not whether this channel has changed. Commitment numbers in the backups would come from the very peer that is absent or lying.

## The witness is now a choice

The vault became that witness, for a wallet's state and for a hub's marks, but a hub had none unless its operator found the page. `init` on mainnet now needs `--vault` or `--no-vault` for a hub too.
An older node that has not chosen logs a warning at each start and sets `spliced_services_unchosen`, which has an alert. Refusing to start was rejected, since a node that is down watches no channel.
`TestInitForMainnet` shows the refusal. The same covers host-snapshot, unlisted-19, heirs-2 and unlisted-24's revived token. With no vault, or a snapshot from a cluster's last second, all of them stand.
