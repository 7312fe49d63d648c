# suspects-5: an override on one machine alone outlasted a restart

Found by the model that tested the suspected losses.

An operator overrode on the only machine that ran. Nothing was served, but when the two others came back with every record, the hub doubted or froze all its channels.
`decide` had flushed the leapt term, and the others adopted it.

`hindrance` now holds an override until a majority of the voters has reported, and says so. The group could not have served without one, so this costs nothing.
`TestAnOverrideWithoutAMajorityLeavesNoTrace` shows it.
