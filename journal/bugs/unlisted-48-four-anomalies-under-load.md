# unlisted-48: four anomalies under load were never traced

**Found by** the project's own large runs. **Given up,** after one attempt to repeat each on four cores of a busy host. None showed, so no cause is known and no test shows them.

| Anomaly | Our run | What happened |
| --- | --- | --- |
| [A rolling upgrade](../rolling-upgrades.md) at 50,000 channels did not drain in 60 s | The same 112 s of `harbor.toml`, with its fee spike in the drain, four restarts on one release and `finalize`, at 4,000 channels | It drained in 15 s |
| [Five channel ends](../peers-in-turns.md) never became idle | All of `million.toml`, at 20,000 channels | It drained in 3 s. We cut its audit short |
| [One machine](../reconnecting-crowd.md) served almost no peers after a mass reconnection | 30 s of `rush.toml`, at 10,000 channels | The machines led 17, 16 and 16 groups, and it drained in 8 s |
| [Payments were late](../faults-at-full-size.md) with no election | The first fault of `slow-disk.toml`, at 2,000 channels | The slowest took 845 ms |

The three audits that ended were exact. The first and third runs were starved, and missed their limits on latency. All but the third were far smaller than the originals, so they rule out little.
