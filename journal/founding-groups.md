# Founding groups on running machines, and routing by the map

[Moves](../docs/growing.md) need an empty group to move slots to, and machines that find a slot's owner afterwards.

## An empty disk: new, or lost?

The [restart rule](restart-rule.md) tells a new cluster from lost disks by a label that `init` writes. An added group has no such moment. Its founders have nothing of it, and neither
do three machines that have lost their disks. If those founded it again, it would answer for slots without their channels.

| Option | Result |
| --- | --- |
| Use the directory's founder label | Wrong. Founders that were formatted again founded the group a second time: `TestFoundersThatLostTheirDisksDoNotFoundAGroupAgain` fails this way. Added machines could never found one |
| Pass round a flag that says "founding", and store it | Rejected on paper. A stale disk, or a machine that was cut off, has the flag for ever |
| Each founder asks the control group, and keeps the answer only in memory | Chosen |

Control sends a group no rows until it has heard from it, and from then on no longer lists it as founding. So if control tells a process that the group is founding, that process has
been running since before the group held anything, and has forgotten nothing. The call costs one commit for each founder.

The *catalog* of added groups is still passed round and stored, so that a machine starts its replicas while control has no leader. It grants nothing.
A group that has never begun is left out of the cluster's status, or one failed founding would keep the hub unsettled for good.

A process remembers for its whole life that it started on a copied or stale disk. Three such founders would take their new group for restored, and a restored target refuses slots.
So no hub could have split after being moved to new hosts, until it was restarted. A founder's empty replica therefore counts as sound.

## The map on a machine

The design had machines store the map, and keep the highest version. But a restore takes groups back to an older map. One machine with the newer one would then have sent peers to
the wrong group for ever, and taught the others to. So a machine reports only the maps of the groups that it leads, goes by the newest that is being reported, and stores nothing.
A wrong view costs a redirect, since each shard checks what it is asked. A peer's link keeps the shard that it began with, so a change of view cannot drop messages from the middle of a live link.

## Listings, exports and cursors

The design had each answer name the slots that it covers. We turned that round: the request names the slots that the caller expects, and any other shard answers `WrongGroup`.
That is one envelope, and no answer's type changed. It first lacked the version of the map. After a split and a merge back, the founding map then fitted every owner, and a machine that had just started left the emptied shard out of an export.

An export streams for as long as it likes, so it cannot begin again. It keeps the map of its snapshot, and reads each of those shards' rows from whoever has the slots by then.
The snapshot itself is refused while a shard holds or relays letters, which its count of the money between shards does not cover. A merge during an export fails it, since the rows of two shards can no longer be told apart without the slot of each.

Events stay where they were logged. A group notes at which of its event numbers it adopted slots, and from which number of which group. A batch of events ends at such a point, and the next
names what must be delivered first. Our first version kept one origin for each group, which merges broke.
