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

One command replaces one account, so a gateway never sees a user without its policies. A command holds 8 MiB, which is half the
limit of an account's policies. A larger account is stored suspended, gets its other policies through the commands of IAM, and is then resumed.

## Accounts and bucket policies change together

Neither order is safe. With the keys first, a new user lacks its `Deny`. With the policies first, a deleted user loses it.

| Option | Result |
|---|---|
| One command with an account and its buckets' policies | Rejected. 1,000 policies of 20 KiB do not fit, keys with grants span accounts, and it would help only after `upgrade finalize` |
| An intermediate policy with the denials of both | Rejected. It can exceed 20 KiB, and one ARN can have two user IDs |
| Suspend, wait for the gateways, set the policies, replace the account | Chosen. It needs no new command, and a failure leaves the account refused. The account is unavailable meanwhile, so this happens only if both it and a policy change |

At a primary, the file is not the only author of a policy, and no common ancestor is stored. The import keeps the bucket's own `Deny` statements there: a surplus one is visible and can be removed, and a lost one is neither.
From cluster version 6 a bucket records whether a client or an import has set its policy. An older policy has an unknown origin, which is not the same as an imported one.
