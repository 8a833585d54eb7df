// Package gateway implements the S3 operations on top of the metadata ranges and the volumes. It
// keeps no durable state and does not depend on HTTP or XML.
//
// Invariants:
//
//  1. Package upload stores and commits every part, and has the invariants of writes.
//  2. The gateway never deletes a chunk.
//  3. Every rejection of a mutation that depends on object state comes from apply. An unknown
//     outcome is ServiceUnavailable.
//  4. Object bytes are held only under a reservation from a fixed budget, apart from 16 KiB per transfer. While memory
//     is scarce, a transfer that waits for its client holds none.
//  5. A read delivers every selected byte or fails.
//  6. A request never reaches a bucket through a grant on an earlier bucket of its name; see WithNamedGrant.
//  7. Object bytes leave for a disk only encrypted, and return only if they are authentic or of format 1.
//
// Errors are *object.Error values, except that an error of a Body's reader is returned unchanged.
//
// # Encryption
//
// The gateway encrypts each 32 KiB of a chunk with AES-256-GCM, and stores a 16-byte tag after it. The nonce is the chunk's
// index, the chunk's size and the block's index, 4 big-endian bytes each. The key is the write ID, encrypted under each of two
// AES-256 keys that HKDF-SHA-256 derives from the data key that the part names.
// A block that fails authentication fails its read. Repair and
// scrubbing need no key. This ciphertext travels outside TLS: in writes over 8 KiB, with a GMAC that travels inside, and in
// reads of large chunks, which decryption authenticates. From cluster version 3 the same key also encrypts the object key in
// shard headers; see clusterkey.SealOwner.
//
// With SSE-C, the key of the blocks is an HMAC-SHA-256 of the write ID, under a root that needs both the client's key and the
// cluster key. Commands hold only other MACs under that root: a salted verifier, an ETag in place of the MD5, and a mask over each
// checksum. The range therefore cannot combine part checksums, and the gateway does.
package gateway
