# A node died when its log reader exited

**Found by** an independent design review, on separate processes whose standard error was a socket.

**Symptom.** After the reader closed the socket, one DELETE killed its gateway through the audit record, and one node failure killed all other nodes with signal 13.

**Cause.** The Go runtime raises SIGPIPE after `EPIPE` on descriptors 1 and 2, even if the process inherited it as ignored. systemd counts that signal as a clean exit.

**Fix.** Node commands ignore SIGPIPE. The unit also restarts after it, for the case that an older binary is installed again.

**Test.** `TestNodeDoesNotDependOnItsLogReader`. The unit was not run under systemd.
