# `status` was healthy before a replica's replacement had ended

- **Found by** the damage matrix on an overloaded machine, in 3 cells. The cluster was healthy, one metadata node was killed, and up to 2 ranges had no quorum.
- **Cause.** Only the incoming voters of a joint configuration counted toward full replication. The outgoing ones need a quorum too, and included the lost store.
- **Fix.** Such a range is under-replicated until it has left the joint configuration.
- **Test.** `TestJointConfigurationWithALostVoterIsUnderReplicated`.
