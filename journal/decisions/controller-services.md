# The controller's services

**Problem.** `controller.term` had 146 methods in 28 files, and held the locks of nine unrelated jobs. It was edited by 53 of the last 370 commits, and five planned changes needed it at once.

| Option | Result |
|---|---|
| Several structs in one package | Rejected. Nothing would keep one from reading another's fields, as the status did with the lease and the node states. |
| One package for each service, with interfaces between all of them | Rejected for now. Each interface would have one implementation, and the tests run whole controllers on a simulated clock. |
| One package for each service, concrete dependencies in one order, and an interface to the term | Chosen. The compiler refuses a cycle. |

Three cycles had to be cut. The timeline needs the node list, and the registrar the uptime, so the timeline takes a function. The reconciler calls the timeline and the buckets, and both committed its progress:
it now passes a commit function to one, and commits for the other. The read rounds knew of the lease and the cluster key; they now take a flag and a function.

A script moved the declarations and rewrote the receivers. The largest type has 31 methods. The source grew from 5,654 to 6,651 lines, in imports, options, constructors and comments of exported names.

**One change of behavior.** The status held the lock of the node states for the whole node list, and now holds it for each node's progress.
Four tests replaced a function of the controller during a term, or called a private method. They now use a new term or a new service, with the same assertions.
