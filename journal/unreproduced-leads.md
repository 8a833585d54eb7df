# Leads that are not reproduced yet

- One run of `TestManifest` in 20, on contended cores, had no write for 2.5 s while the leader was isolated.
- A rollback audits each batch, but not each new lock. A restart within the process reuses the secret from its start.
- A read error on one witness file makes a node abstain although the other is intact.
