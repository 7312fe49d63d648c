# A million channels on five machines

## The questions

One host of 32 cores carries `million.toml` only at `load` 0.15, where the lab's peers already use 16 cores. So it cannot answer these:

1. Do five hub machines of 8 cores carry a million channels at 20,000 payments a second, when one of them loses power at that peak?
   The peers need about 2 ms of CPU for each payment and a third of a millisecond a second for each online phone, so the smallest cluster is five hub machines, twelve for the peers and one for the chain.
2. What does one machine of 8 cores carry on `saturate.toml`, in a hub of four? The aim is 40,000 payments a second. On one host the peers run out of cores first.
