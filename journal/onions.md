# What to store of an onion

## The problem

The hub stored each 1,366-byte onion three times: with the incoming HTLC, in the letter to the other shard, and with the outgoing
HTLC. That is 4.1 kB per payment per replica, and the target for everything is 4 kB. Each copy is needed only if a leader dies within
about one round trip, to forward the onion or to send it again.

## Options

`saturate.toml` cut to 26 s, scale 0.004. Bytes are for three replicas. One run each; the first had no vector back end, so CPU is not
compared.

| Option | Commit | Bytes per payment | |
| --- | --- | --- | --- |
| Whole, three times | 014ce6b | 17,041 | |
| Only the onion's key, 34 bytes | 2abfed9 | 5,178 | Removed |
| An onion of 266 bytes between our own nodes | 635ab03 | 7,262 | Kept |
| Once, and the outgoing shard asks for it again | | | Not built: `channel_reestablish` would wait for another shard |

Storing only the key won on bytes, was 30 lines, and needed no change to the protocol. A commitment's signature does not cover the
onion, so after a failover the hub can repeat the HTLC with a broken one, and the key is enough to fail it as temporary. The router's,
channel's and shard's tests all passed with it, which says that none of them demands that a payment *succeed* across a crash.

It lost on what it does to others. A standard payee answers a broken onion with `invalid_onion_hmac`, which is permanent, and every
payment in flight at a failover has to be made again. Short onions lose nothing in a fault, and also save the sockets, the mesh and the
stream cipher, at both ends.

They have two costs. The hub learns that the route ends at its next peer, which for a phone it knew already. And payments from or to
other implementations still cost the full 4.1 kB.

## Local onions

A short onion still cost the hub an ECDH and a point multiplication, to hide from it what it could see anyway. A [local onion](../docs/internals/protocol.md#local-onions) gives it its payload in the clear.

| | Short | Local |
| --- | --- | --- |
| Forwarding one, outside a batch (`BenchmarkOnion`) | 47 us | 0.06 us |
| Building one | 53 us | 26 us |
| Hub CPU per payment on `saturate.toml`, cut to 11 s, `--scale 0.006 --hub-cores 4`, AVX2, alternating | 302, 274, 301 us | 270, 247, 256 us |
| The peers' CPU in those runs | 499, 446, 468 us | 505, 448, 472 us |

So the hub saves 15%. The payer's saving is lost in the noise.

The first prototype forwarded whatever it found inside the payee's form. The packet that came out had a length that no message can carry, so any phone could have jammed any channel. That form now never forwards,
and a channel also refuses an onion of any other length. The payee's form is padded to 266 bytes, so that no new message or stored length was needed.
