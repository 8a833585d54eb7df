# Leads that are not reproduced yet

- A rollback audits each batch, but not each new lock. A restart within the process reuses the secret from its start.
- A read error on one witness file makes a node abstain although the other is intact.
