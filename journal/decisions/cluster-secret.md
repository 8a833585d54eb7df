# Guessable cluster secrets

## Problem

Any 16 bytes were accepted, and one unsalted HKDF call turned them into the key that wraps the cluster key. Every storage disk has the wrapped key,
so one stolen disk allowed an offline search at the speed of SHA-256.

## Recognizing a weak secret

| Option | Result |
|---|---|
| A minimum length | Passes any sentence, and `0123456789abcdef` twice |
| zxcvbn (`trustelem/zxcvbn` 1.0.1) | Rated that repetition at 15 bits and four words at 68. But its dictionaries cost every process 26 ms and 11 MB at startup |
| Require a generated format | Certain, but refuses good secrets from a secret manager, and cannot rate an existing one |
| 26 bytes and a 72-bit estimate that discounts words, sequences and repetitions | Chosen. It accepted 20,000 of 20,000 random secrets in each of hexadecimal, base 32, base 64 and binary |

The estimate has no dictionary. A long sentence, words in capitals and the hash of a password pass.

`init` refuses before it bootstraps a store, so the remedy is only a new file and a restart. Nodes never refuse, because an existing cluster must start, and
its secret cannot be changed. It gets the warning `secret_weak`.

## Salt

A new cluster wraps its key under PBKDF2-SHA-256 with a 16-byte salt and 2^17 iterations, which adds about 17 bits to a secret that passed wrongly. One unwrapping took
31 ms on a loaded machine. Each controller failover pays that, which is why the count is not higher. Nodes used to unwrap with every configuration, and now do so once.
The controller raises a new cluster to version 3 before it creates the key. An existing key is not wrapped again: old copies stay on discarded disks, and in logs.

The TLS key still derives from the secret without a salt, since nodes need it before they share anything else. Whoever reaches an internal port can therefore test
guesses against its public key. Only a random secret prevents that.

## Write IDs

A write ID selects the key of its chunks, so it needs a generator that promises cryptographic strength. Per ID: the top-level functions of `math/rand/v2` 15 ns, `crypto/rand` 65 ns
with the vDSO of Linux 6.11 and a system call without, and the chosen pool of ChaCha8 generators, seeded by `crypto/rand`, 36 ns.
