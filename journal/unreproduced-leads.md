# Leads that are not reproduced yet

- A read error on one witness file makes a node abstain although the other is intact.
