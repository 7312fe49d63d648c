# Where the time goes

The question for a machine of its own: in the main job at full size, on 32 cores that run nothing else, what do the typical payment and the slowest 1% wait for, and what are the hub's machines doing meanwhile?
