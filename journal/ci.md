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

Later the plain real-clock tests got the machine to themselves too. At the lowest priority the other stages still shared the disk and the memory bus with them, the load average reached 290,
and about one run in three lost some real-clock test. That costs a few minutes.

## Two tiers

The whole suite took over 38 minutes on 2 cores, so a newcomer never saw it pass. `go test -short ./...` now leaves out some 630 tests that took over 3 to 5 s in a run on a loaded host.

One file names them, `internal/lab/tier/long.txt`, and each package's `TestMain` passes it to `-skip`. A call of `t.Skip` in each would be plainer, but meant editing hundreds of files that were being moved.
Skipping whole packages would have left the README's command with no test of a channel. A name that goes out of date drops nothing: that test just becomes a quick one.

`.ci/run` runs the README's command, and then the listed tests of the packages that keep to the real clock. The other packages run whole, so their quick tests run twice. Some of those have fewer seeds under `-short`,
and an exact split would silently lose the other seeds. `TestMain` also limits a package to 1.5 GB for each core.

In a lone clone, with most of the build cached, the README's command passed 3,344 tests in 735 s of CPU. That was 200 s on 4 cores of a busy host, and would be about six minutes on 2. Nine more tests were then listed.
On two threads, the largest of the four heaviest packages held 2 GB. We did not time an empty build cache.
