# Exporting keys to a second site

A link must not replicate keys: a compromised primary could then create any key at the secondary. But without keys, a disaster leaves agents
and restores with nothing but the secondary's root key. So an operator carries a file.

The file comes from the other site, so the import trusts it only with the linked buckets:

- The peer is the one that the local links name, not a name in the file. Grants on any other bucket are dropped, and the rest are bound to local bucket IDs.
- Keys and accounts record the peer that they came from, and an import replaces only those. That also makes the reverse import harmless: after a failover,
  the former primary keeps its own keys with all their grants.
- A key that the file lacks is disabled, not deleted, because a deleted ID never returns, and the key comes back when its bucket is linked again.
  Within an account, absent keys are deleted, since their user may be gone.

Exporting accounts alone would have widened their rights: a bucket policy that denies a user is not replicated. So the file also has each bucket's policy,
and the import sets it before it gives the bucket to the account.

One command replaces one account, so a gateway never sees a user without its policies. That bounds an account to the 8 MiB of a command, which is half the
limit of its policies. Paging within an account would need a staging area.
