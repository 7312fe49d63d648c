# Journal

One file for each design decision: the problem, what was tried, the numbers, and what we got wrong. It is history, and is
not kept current; docs/ is. Start with [main-job.md](main-job.md). [baseline.md](baseline.md) names the commit that later
versions are measured against.
