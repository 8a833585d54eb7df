# An operator's manual with one task a page

## Problem

A review found the manual to be a compressed specification. The operations page had 3,400 words on a dozen topics, and the steps for replacing a disk were table cells.
The health checks were one table on the controller's design page, with a meaning for each code and no steps. The README had about 900 words, many of them limits in the design's own terms.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The unit of a page | One task, in numbered steps, with the reasons after the steps | One topic. An operator arrives with a task, and had to assemble it from three topics |
| Where the runbooks go | One page, with the check's code as the anchor | A file for each code. One fault fails several checks, so a reader needs several runbooks at once |
| Who writes them | Prose beside the code, kept complete by a test | Generating them from the remedies in the source. Those are one or two sentences for a terminal, without causes or risks |
| How the test finds the codes | A pattern over the source in `internal/` | A registry. Four packages define codes, and `admin` reports some without a controller, so it meant a change of product code for a documentation test |

The test compares both ways, so it also fails for a runbook whose check is gone. If the pattern stops matching an existing definition, that failure shows it.
It would miss a new code that is built at run time, or that has no underscore. It does not compare severities.

The pages are longer than before. That was accepted, because the former brevity came from omitting subjects and definitions.

## What running the pages showed

A script compared the flags of over 200 command lines with the binary's help, and found no mismatch. Running the procedures found what that could not:

- A drained disk stays `drained` in `disk list` after a lazy unmount. The first draft expected `failed`.
- A repeated `init` prints the root key again. The draft told the reader to create another.
- A stopped gateway can be decommissioned, which ends `nodes_dead` at once. The draft said to wait an hour.
- `--admin-url` is refused while `--dir` or `--secret-file` is set, and the manual's own variables set them.

One error came from reading the defaults. The draft mounted the metadata SSD at the service user's home, which also holds the default `state-dir`.
On hosts with both roles, the loss of the metadata disks would then have taken the witnesses that `recover` needs. The page now mounts it elsewhere.

[A new user's trial](new-user-trial.md) followed. The commands that need systemd, `apt` or real drives have not been run.
