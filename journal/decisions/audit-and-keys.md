# Audit records, key use and the read-only credential

## Audit records

A key wrote 3,001 versions and 6,000 delete markers, and no log line named it. Only lock changes and refused deletions were logged,
by a synchronous write to standard error, which `log-level = "warn"` switched off.

| Option | Verdict |
|---|---|
| Store records in the ranges | Not built. They would survive a crash, but each image would cost a second record, kept for years |
| Keep the synchronous write | Not measured. A stalled log collector would stop every locked upload |
| A bounded buffer, written by one goroutine at most every 20 ms | Chosen. Loss is counted and logged |

`BenchmarkAuditRecord` takes 7.1 to 8.2 µs of CPU and 18 allocations for a record (three runs of 200,000, on a machine with a load average
above 100). At 1,500 locked images a second, with two records each, that computes to 2.5% of one core. A hand-written encoder would be
faster, and was not worth it at that cost. UploadPart writes no record. A batch deletion writes one for each entry; its rate was not measured again.

- Refusals are the only records that a stranger can cause, so only they are limited, per key. The claimed key ID is logged only up to 32 bytes,
  because a client with swapped settings sends its secret there.
- The gateway cannot know that a write replaced an object, so the outcome says it. Outcomes are stored with tokens, so this needs cluster version 3.
- The leader's lifecycle scan only predicts what apply does. The records therefore come from the outcome of the command.

## Last use of a key

A write for each request is out of the question, and so is a raised configuration version, which makes every node fetch all keys. A gateway notes
one use of a key in 10 minutes, with an atomic load on the cached signing key and the cluster time that the request already has.
`BenchmarkAuthenticateUploadPart` still allocates nothing. It reports at most 256 keys every 5 s, in a request of its own: a heartbeat must not
wait for a proposal.

## Read-only credential

Every internal connection proves the cluster secret and may then call anything. A second kind of peer would need a check in every handler.
The admin token already guards read-only pages, so a node forwards an allowlist of requests for it over HTTP, and the commands run their usual
code on either transport. `verify` reads object bytes, and still needs the secret.
