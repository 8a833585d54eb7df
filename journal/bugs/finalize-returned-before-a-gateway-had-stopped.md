# `upgrade finalize` returned while a gateway still wrote with the previous version

- **Found by** an independent check of dates. A gateway and a range's leader were cut from the controller around the command. An overwrite through them afterwards left a 304 for changed content.
- **Cause.** The command waited 1.5 s for the nodes, but a gateway uses its configuration for 4.5 s.
- **Fix.** It waits until each node has the new version, or has been silent for 5 s. The first fix returned success if the term ended during the wait, as a second check showed. The next controller now repeats the wait.
- **Cost.** Up to 3.5 s more, only while a node is unreachable. A request that began earlier can still follow the previous rules on such a leader.
- **Test.** `TestFinalizationOutlastsTheConfigurationOfAnUnreachableGateway`, `TestFinalizationContinuesItsWaitInTheNextTerm`.
  The check's script now ends without a verdict, because the overwrite through the unreachable gateway fails.
