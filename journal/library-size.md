# The size of the phone's library

`libspliced.so` was 53 MB stripped, and the aim was 25. **That was missed.** It is 42 MB on amd64 and 43 on ARM64, or 14.6 MB gzipped.

The first guess was that it linked a server's packages. It linked none of the CLI, the daemon, the status page or PostgreSQL, and a test now holds that. The hub's own parts are small: settlements and moves are 0.2 MB of 18 MB of code.
Go's tables for stack traces and types make each byte of code cost about 2.3.

| Change, on amd64 | Size | Kept |
| --- | --- | --- |
| At the start | 53.4 MB | |
| No reflection on methods | 46.6 MB | Yes |
| `-Wl,-z,pack-relative-relocs,--gc-sections` | 42.0 MB | In the manual's command. It needs glibc 2.36, and Debian 12's linker has it only for x86 |
| No inlining, `-gcflags=all=-l` | 39.4 MB | No. It slows every call for 6% |

One reachable `Value.MethodByName` with a variable name makes the linker keep every exported method of every type that is put in an interface. There were two: the bindings' dispatch, and `text/template`, which wrote the settings.
Removing all but one path gained nothing, and that last was a restore from the vault. `-ldflags=-dumpdep` marks such a function `<ReflectMethod>`, and `.ci/bindings` fails on one.

## What is left

| Part | Code | How it could go |
| --- | --- | --- |
| Pebble, with gogo's protobuf, Prometheus and zstd, which it imports unconditionally | About 3 MB | Another store for phones, and a migration of every wallet |
| Connect, which is instantiated for each of 77 methods, with 1.8 MB of names | 1.6 MB | A generator of our own that shares one instantiation, or calls that skip HTTP. That is an estimated 6 MB in all |
| The standard library's `crypto` and `net` | 1.6 MB | Electrum and LNURL need them |
| `slices`, for each type that is sorted | 1.0 MB | |

By these estimates, 25 MB needs the first two and no inlining. Neither was built. A second store would leave phones on code that the hub's tests no longer run.

## ARM64

The C example ran whole under `qemu-aarch64` in 7 s: it was paid, paid, restarted with a tower and was restored from its vault. The cross build took 133 s on four loaded cores, so `.ci/bindings` leaves it out.
