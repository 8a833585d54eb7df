# Streaming slow transfers, and encrypting chunks

The cohort splits that are described below have since been removed: they were fitted to agents that all begin and end their parts together.

## Problem

An upload reserved a whole chunk before its first byte, and a download 1 MiB, for as long as the client took. A gateway thus
served 18 uploads or 80 downloads: of 600 agents at 300 KB/s, 528 got SlowDown, and other customers waited 24 s.

All figures are from a shared machine with a load average of 50 to 150 on 32 cores, with servers and driver on the same 8 cores.
CPU times are therefore inflated, and identical runs differ by 25%. They are single runs unless a range is given.

## Uploads

500 agents start together and send one 8 MiB part each at 400 KB/s, to 2 gateways of 8 storage nodes (4+3), with default buffers. No run had an error.

| | Small chunks | Spool | **Spool, and four chunks in a large cohort** |
|---|---|---|---|
| Share of the offered rate | 98% | 81% | 95% |
| Peak memory of a gateway, MiB | 414 | 500 | 917 |
| CPU-seconds per GiB, all nodes | 15.1 | 15.0 | 21.0 |
| Metadata per further part, bytes (limit 64) | 85 | 48 | 61 in a cohort, else 48 |
| Syncs per stored GiB | 7,900 | 1,030 | 2,950 in a cohort |
| Shards per GiB, computed. Repair and scrubbing visit each. | 28,672 | 896 | 3,584 in a cohort |
| Seeks per restored GiB, computed, at one per MiB or part of it in each data shard | 16,384 | 1,024 | About 2,300 in a cohort |
| Another customer's worst p99, ms | 97 | 19 | 41 |

**Small chunks** ("Size chunks by the client's rate instead of spooling") need no disk and have the best rate. But a restored GiB costs 131 s of
seeks for as long as the image is kept, the metadata is over its limit, and 256 KiB for each of 750 agents already exceeds the pool. A
client that turns slow keeps the 8 MiB that its earlier rate earned. Fast clients were not measured with it.

**The spool alone** stores what a fast client would have stored. The wrong guess was that this suffices. Agents that a schedule starts together also
end together, so the disks idle for 21 s and then get 7 GiB at once. That delay grows with the number of agents, up to the clients' timeouts.

**Chosen:** the spool, with the last 8 MiB divided at 30 to 70%, 70 to 90% and 90 to 97%, only if over 192 MiB of spooled uploads began
within 2 s. Agents drift apart, so in a steady night the chunks stay whole. With 320 agents at 600 KB/s, three chunks (58 bytes) reached 87, 91 and 91% of the
offered rate, and four 93 and 94%. Five would take 64.4 bytes. The peak memory is probably garbage from
buffers of many sizes, below the collector's limit of 1,088 MiB. Spooling was 36% of the gateway's CPU in a profile; it is avoided
while half of the pool is free, which with a `buffer-size` of 4 GiB means up to 144 uploads.

**Stripes streamed to the members** were not built. A member file is append-only, so each piece would be a record and a seek of its own, as with small
chunks; and a member that fails midway needs the earlier bytes, which the gateway no longer has.

A read from the socket can block for 20 s in five layers, so it must not pin the chunk. It goes to a buffer of 16 or 128 KiB, which
costs fast clients one copy, and lets a timer take the chunk's memory meanwhile. With 64 fast clients, 1 to 22 of about 240 chunks were spooled needlessly.

| Other runs: 4 storage nodes, three chunks | Offered rate | Peak MiB | Another customer's worst p99, ms |
|---|---|---|---|
| 250 agents on 1 gateway, 8 MiB at 400 KB/s | 96% | 727 | 33 |
| 40 agents on 1 gateway, 64 MiB at 2 MB/s | 99% | 725 | 13 |
| 750 agents on 1 gateway, 3 MB at 100 KB/s | 97% | 736 | 76 |
| 1,000 agents on 4 gateways, 2 MiB at 200 KB/s (10 s) | 89% | 492 | 415 |

## Downloads

A blocked download drops its bytes, waits for the socket without any, and fetches what the socket then takes. Part records are loaded in
pages, because 10,000 of them take about 2 MB. 1,000 downloads of 8 MiB at 300 KB/s from 4 gateways:

| | Offered rate | CPU-seconds per GiB | Fetched twice | Another customer's p99, ms: listing; worst |
|---|---|---|---|---|
| Send buffers of 4 MiB | 94 to 95% | 3.8 to 4.6 | 7 to 9% | 127 to 144; 271 to 458 |
| **At most 1 MiB unsent** (`TCP_NOTSENT_LOWAT`) | 97% | 3.5 | 13% | 48; 275 |

Over HTTPS, a write timeout ends the TLS stream, and the kernel wakes a writer only after megabytes have drained. The timeout is now below
TLS, and counts acknowledged bytes. Downloads at 1.7, 10, 30 and 60 KB/s, and one that fell to 10 KB/s after 40 MiB, all survived 170 s. A
stalled one was cut and logged.

## Encryption

Blocks of 32 KiB cost 0.05% of space, and at most 64 KiB more per ranged read. Buffer classes got slack, so that a power of two with its
tags stays in its class. The ciphertext has its own buffer, because MD5 reads the plaintext while the chunk is stored. A customer's key
would be one more flag in the part record, and one more input of the part's key.

Three alternating runs of fast clients, before and after both changes:

| | Before | After |
|---|---|---|
| 4 KiB parts, µs of CPU each | 431 to 477 | 449 to 537, with the HMAC |
| The same in `BenchmarkUploadPart`, µs | 12.8 to 17.0 | 19.5 to 20.9 |
| 8 MiB parts, CPU-seconds per GiB | 10.0 to 10.9 | 10.4 to 14.1 |
| The same, MiB/s | 546 to 694 | 546 to 671 |
| 64 clients get one 8 MiB object, CPU-seconds per GiB | 1.1 to 1.2 | 1.6 to 1.9 |
| The same, MiB/s | 4,270 to 5,250 | 3,380 to 3,700 |
| 1 client gets 64 MiB, MiB/s | 1,020 to 1,550 | 1,110 to 1,470 |

Reads that the CPU limits are slower: each client's bytes are decrypted, where concurrent readers of one object used to share everything but the
socket. Deriving the part's key with an HMAC took 5 allocations more than two AES blocks do.

## Copies

A table of running copies in each gateway came first, and missed the retries that a load balancer sends elsewhere. The claim is now in the
memory of the range's leader. The early 200 waits until the copy has a buffer, so that overload is still a 503. [long-copies.md](long-copies.md) has its timing.
