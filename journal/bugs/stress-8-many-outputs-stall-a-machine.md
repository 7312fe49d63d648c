# stress-8: a block of small outputs stalls a machine for seconds

**Found** by the model that tested under stress: 27,000 outputs to one address took 2 to 4 s and 2.3 GB.

**Cause.** For each output the wallet asked whether its transaction was stored, and the store copied the whole of it each time.

**Fix.** It is written once for each block, and never read there.

**Cost.** None.

**Tests.** `TestAStrangersDustHindersNothing` counts the bytes read.
