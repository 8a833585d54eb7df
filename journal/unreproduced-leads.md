# Leads that are not reproduced yet


- A memtable stall that becomes an L0 stall on a nearly full metadata disk may hang instead of exiting.
- Interleaved retries of forked C++ SDK clients with different bodies may apply twice. The Rust SDK may repeat invocation IDs after a fork.
