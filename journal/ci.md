# A CI that runs side by side

`.ci/run` took 1,170 s, with every stage in series. The plain suite needs about 3,700 s of CPU, so 32 cores were mostly idle.

It now compiles everything first, and then runs six stages at once. The tests that keep to the real clock run at normal priority. All other
stages run at the lowest, since they have virtual clocks and only take longer when starved. The real-clock tests run
under the race detector last, and alone: beside the rest, on a host that others had loaded too, eight of them missed their times.

The race detector makes the state machines about seven times slower, and they run on one goroutine. Under it, `replica/core` alone took 843 s on
a busy host. Seven such packages now run every eighth test under the race detector, which still exercises the pools that their parallel tests share.
All their tests run without it, every other package runs whole with it, and `.ci/run thorough` runs everything.

We did not move `peer`, `mesh`, `chain` and `replica` to virtual time. They are not the longest stage: `check` and `cmd/spliced` are, and those run real processes.

With an empty build cache, and other tests running on the same 32 cores, a whole run took 648 s. That misses the aim of ten minutes.
