# `secret rotate` took effect after Ctrl-C without saying so

**Found by** an independent check of the operator's tools.

**Symptom.** The command printed only "interrupted". The operator canceled by removing the `.new` files, so the nodes held the only secret in memory.
`safe-to-stop` passed, and after a restart every node exited.

**Cause.** A proposal cannot be withdrawn, and an interruption replaced the command's error. The check that warns of the missing file needs the new secret to be read.

**Fix.** After any unknown outcome, the command says to keep the files. The remedy offers a cancellation only before the command. A node whose secret is in no file logs an error
and fails `safe-to-stop`. Reverting here was rejected: the old secret is retired, and whoever can change a file would bring it back.

**Test.** `TestNodeWithoutAFileOfItsSecretIsNotSafeToStop`.
