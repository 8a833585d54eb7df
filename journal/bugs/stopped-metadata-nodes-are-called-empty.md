# Commands called stopped metadata nodes empty

- **Found by** an independent tester, in the output of `secret rotate` during a power loss of the metadata tier.
- **Symptom.** If the last metadata node stopped while a command waited for the controller, the command said that "the metadata nodes that answer are empty". Every disk was intact. `status` did so too.
- **Cause.** The diagnosis assumed that the node which had answered before the wait still did. Without any answer, no node counts as initialized.
- **Fix.** The diagnosis and `confirm-disk` first check whether any node answers.
- **Cost.** None.
- **Test.** `TestSilentNodesAreNotCalledEmpty`.
