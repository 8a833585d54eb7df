# A test of the benchmark needed a second image within 4 s

- **Found by** CI on a loaded machine.
- **Symptom.** `TestWorkloadAgainstCluster/detects_missing_entry` saw no wrong answer.
- **Cause.** Its proxy hid each agent's second image, and no agent had begun one. The two restore cases likewise needed a commit before the run ended.
- **Fix.** The proxy hides one agent's first image, and blocks another agent, which keeps the readers running, until a range has been restored.
