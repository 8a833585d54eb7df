# Leads that are not reproduced yet


- `recover` just after `upgrade finalize` can return the cluster to version 3. Surviving ranges keep tokens of version 4.
- A clock error that slewing has reduced before `clock confirm` is understated in a rollback.
- A gateway that reaches both a replaced and the current metadata tier may stay with the former.
- A memtable stall that becomes an L0 stall on a nearly full metadata disk may hang instead of exiting.
- Interleaved retries of forked C++ SDK clients with different bodies may apply twice. The Rust SDK may repeat invocation IDs after a fork.
