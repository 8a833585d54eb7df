# What a key may do: retention bounds and the lifetime of grants

## Retention bounds

An `upload-only` key could store a 2 s GOVERNANCE lock under a 7-year COMPLIANCE default, or lock a version for 7,000 years.

The gateway knows the key, and only the range knows the configuration at the commit. So the command carries one bit,
`is_retention_bounded`, and apply does the rest. The bit is outside the token's fingerprint, because a grant may change between two attempts.
Log entries of format 1 lack it, and so apply as before.

| Question | Decision | Rejected |
|---|---|---|
| A lock below the default | Raised | Refusal: an agent that asks for "now + 7 years" is always short by the duration of its upload. |
| GOVERNANCE for 9 years under a default of 7 | COMPLIANCE for 9 | COMPLIANCE for 7 would shorten what the client was promised. |
| Start of the default in PutObjectRetention | The version's creation | The request: extending a 6-year-old version by a day would add 6 years. |
| Removal of a lock under the default | 403 | Raising it would answer 200 to the opposite of the request. |
| Whose grant counts in a multipart upload | Both keys must be exempt | The creator chooses the lock, and the completer the content. Format 1 did not record the creator, so there the completer decides. |

The first version of the property test passed with the bounds of PutObjectRetention removed: its workload rarely changed the retention of an
existing version. `TestRetentionChangesMatchModel` does little else.

## Grants end with their bucket

DeleteBucket removes the grants in the command that publishes it. That is not enough, because a gateway may use its copy of a key for 4.5 s,
and a request in flight follows a name to its new bucket.

| Option | Verdict |
|---|---|
| A bucket ID in each grant | Needs a migration, and a second rule for grants that precede their bucket. |
| CreateBucket waits until every copy has expired | 5 s for each reused name, and a slow upload still crosses over. |
| **The new bucket records the configuration version that ended the grants** | Chosen. A request that relies on a named grant carries the version of its copy, and each lookup of the name compares the two. |

No stored grant changes, and a name that was never reused costs one comparison with 0. With the comparison removed,
`TestGrantEndsWithItsBucket` fails on a development cluster, so the window is real.

- Format 1 kept the grants of deleted buckets, and they cannot be told from grants made in advance. They end when the name next gets a bucket or a
  grant. If format 1 had already reused the name, they stay.
- Ending grants broke two retries: DeleteBucket itself, and a copy whose source bucket was deleted. Both now look for their outcome before they
  report the denial.
- A key with a grant on `*` and a further one on the name can get a 403 in the new bucket until its gateway's next heartbeat.

## A grant names a bucket ID

The rule above left two ways into the next customer's bucket, both with default settings: a key with `create-bucket` kept its grants when
another key reused the name, and a grant on a misspelled name covered whichever bucket got that name later. CreateBucket also answered 200 for
any existing bucket, so a provisioning script could hand a former customer's bucket to a new one.

A grant now stores the ID of its bucket, and a bucket its creator. A grant covers a bucket if the IDs are equal or its key is the creator.

| Option | Verdict |
|---|---|
| CreateBucket rewrites the creator's grants with the new ID | The creator's first PUT reaches a gateway with the old copy, so each creation would wait for the distribution of all keys. Replays and repeated creations would need rules not to bind. |
| **Compare the creator at each lookup** | Chosen. Both fields of the bucket are immutable, so no copy is too old, and a creation changes no key. |
| Bind all stored grants at `upgrade finalize` | Planned first, and unnecessary. A grant without an ID covers only a bucket without a creator, and no such bucket is created after finalize. That also handles a creation that is pending at finalize. |
| Delete other keys' grants at each creation | The loser of a race between two creators would get 403 instead of 409. Used only before finalize. |

- A new grant first drops the key's inactive grants on that name. Merging would have bound their actions to the new customer's bucket.
- A gateway refuses only after a fresh lookup, because a grant can be newer than its cached bucket.
- An inactive grant can last for years, so it must not deny what a grant on `*` allows. Optional actions (`write-bucket-config` during a PUT,
  `delete-version` during a DELETE) of a key with both kinds cost a lookup.
- Before finalize no field can be stored. The controller refuses grants on unused names itself, and before a creation revokes other keys' grants
  on the name with the existing command and waits 5 s. A review found that a failover skipped that wait, so a new controller waits too. An upload that was authorized earlier can still land in the new bucket, and a controller
  or gateway of the previous release applies the previous rule.
- A grant whose name was reused before the upgrade cannot be told from a legitimate one, and stays.

The tenant is cached with the bucket's ID. `bucket set --tenant` raises the configuration version, and one request for each bucket and gateway
reads the tenant again at each version. A time limit would have cost lookups while nothing changes. Lookups, and requests that reach no bucket,
are charged to the access key, so an inactive grant cannot use up the next customer's share.

## Null versions

A delete marker in a suspended bucket replaces the null version, so that now needs `delete-version`. A write replaces it too. That stays allowed:
overwriting is what suspension is for, and a refusal would stop every `upload-only` agent at its second upload.

## Cluster version 3: only a commit raises a lock

Raising PutObjectRetention was wrong twice. Extending a 3-day GOVERNANCE lock by a day stored 7 years of COMPLIANCE, which nobody can undo. And an agent
that had asked for 7 days and got 30 was refused when it asked for 8, as a shortening.

Answering 200 to every shorter date would fix the second, but would also confirm real shortenings that did not happen. So a raised lock
stores the request, and only a request that weakens neither its mode nor its date is accepted. Other locks store nothing more.

Commands below cluster version 3 keep their effect. Until then a gateway checks the maximum itself and sends the change as an unbounded one, without
its bypass if the date is within the default. A lock that was raised before has no stored request, so it cannot be extended to an earlier date.

Below cluster version 3 the gateway checks the bounds of a retention change itself, and may drop its bypass. At first it did so before it
computed the token's fingerprint, so a retry after `upgrade finalize` got `IdempotentParameterMismatch`, and one after a lowered maximum got
403 for a change that had succeeded. The token now comes first, and the gateway's refusal is proposed, as that of a copy is.
