# backups-6, replicas-5: a look at a copy made the original stale

Found by the models that tested backups and replicas.

An export, a status page or a webhook's own calls on a copy took the freshness mark, and the original then froze its channels. `op.IsRoutine` lacked those reads, and could not name the requests of other packages.

It now has them, and other packages mark theirs with `op.Routine`. `recover` on a node that needs none no longer takes the mark. A request that says nothing still takes it, since the opposite slip would hide a restore.
`TestNoReadTakesTheMark` calls every reading method of the API's descriptor on a real process, so it covers methods that are added later. The fix cost nothing.
