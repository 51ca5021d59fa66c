# Accepting a command's output

## Problem

A command on a revoked machine can stop early and still leave well-formed output. Exit status alone does
not reveal it: a script that traps SIGTERM exits with 0. And a command that the shutdown kills must not use
up the task's retries. These designs were compared by reasoning, not measured.

## Output

| Option | Assessment |
| --- | --- |
| Pipes in both directions, with a reader thread | Needs a bounded queue back to the task's thread, and later operators fail on a cut-off line before the exit status is known. |
| Files in both directions | Simple, but the command cannot overlap with earlier operators, and it runs to the end of its batch after the worker has died. |
| **A pipe for input, a file for output** | No deadlock and no queue. Nothing is parsed before the status is known. Costs disk space for one batch. |

## Signals

Treating statuses 137 and 143 as revocations would retry forever a command that always runs out of memory,
and would miss status 0. A new session would shield the command from a process group's signal, but not
from a service manager's. Instead, an idle `cat` runs beside each command. If it has died, the signal was
not aimed at the command alone: the output is discarded and the failure is transient.

A command that is signalled alone and exits with 0 after reading all its input cannot be told from a
success. The same holds if it exits before the signal to all processes has reached `cat`.

## Side files

A download per worker would read a 5 GB index 800 times: 4 TB from the store. As a broadcast dataset the
files are read once and inherit pinning, checksums, peer transfer and recovery. The price is a second copy
on each worker, beside the broadcast data.
