# A damaged leader waited for a snapshot that no follower needed

- **Found by** a longer run of `TestModelCheckWithDamagedReplicas`, at seed 207.
- **Symptom.** A range with one damaged replica never accepted a write again. That replica led, and never passed its log on.
- **Cause.** A follower answers a message of an earlier term with an acknowledgment of index 0. If the sender leads the new term too, and is still probing that follower, Raft takes this for a match
  at index 0 and asks for a snapshot. An intact leader's offer is answered at once with the follower's position, but a damaged leader makes none.
- **Fix.** A leader ignores such an acknowledgment in its own term.
- **Test.** `TestDamagedLeaderIgnoresAResponseToItsPreviousTerm`.
- **Cost.** None.
