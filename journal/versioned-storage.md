# Versioned storage and messages

**Problem.** Rows and messages were CBOR keyed by Go field names, and the decoder ignored unknown ones, so a rename lost data silently. Message numbers were positions in
lists. About 70 key prefixes were spread over 26 files. Nine English strings drove the peer protocol. The channel and the shard could not be restructured on that.

## The encoding

| Option | Verdict |
| --- | --- |
| Protobuf, with a stored type beside each live one | Not built. About 200 structs would each need two copying functions, which drift as `flight.Walk` had |
| Our own reflective codec | Not built. It could number btcd's types too, but replaces a fuzzed library |
| **Integer keys in the CBOR library that we have** | One scripted sweep. A channel's main row went from 1,320 to 958 bytes, and all rows of the pinned hub from 82 to 69 kB. A forward's flat rows are unchanged |

So stored and live types are still often one struct. What separates them is that only numbered fields are stored, and that the schema pins those.

The schema learns a flat layout by changing each field of a full value and watching the bytes. That needs no hook in the hot path. It found `flight.Retry`, which now
shares a byte of flags that was already there. It sees only the branches that a full value takes.

## The migration

Reading old rows lazily would keep every old reader in live code for good. Rewriting each directory offline would make replicas differ from their logs. So the leader rewrites
through the log, and the group waits. Three groups with 110,000 events and 11,000 channels each (220 MB) took 14 s on three machines that shared four busy cores and had their
disks in memory, with no change of leader. Batches began at 256 kB, which was 32 ms of work, and are now 64 kB.

The old forms are one generated line for each struct. Comparing the three releases' descriptions showed that format 6's covers 4 and 5, apart from dropped fields and format 4's channel.

**Two mistakes got past the pinned directories,** which opened and finished their work on the first run. `onchain.Found` was an array, because the library inherits that from an
embedded struct, and the table of forks was missing from the list. Either would have stopped a node. Both were found by rows that the released code encoded with every field set.

**Digests** of keyed requests cannot be migrated. A numbered digest would have needed the old one beside it for good, so there is one, with the old names frozen as labels.

## The peer protocol

Version 1 is what 3576d47a offers, and acts on words. Version 2 sends a code. One table translates at the edge, so the channel compares only codes. The six feature bits are still sent, since
version 1 looks for them, and the channel still has a flag for some, since tests clear them to play a hostile peer.

## Libraries

The best of five to seven runs, on a busy host with AVX-512. Neither library adds an allocation.

| | Ours, ns | x/crypto, ns | For a payment of 760 us, estimated |
| --- | --- | --- | --- |
| Seal and open a frame of 6, 99, 200, 400 bytes | 930, 1,003, 847, 1,235 | 1,239, 1,245, 1,286, 1,883 | At most 20 frames, each sealed or opened: 4 us |
| RIPEMD-160 | 165 | 303 | It was 0.3% of the hub: 2 us |

Both are under 1%, so both hand-written versions went. That was not confirmed on a whole hub, where it is below the noise.
