# Nondeterministic commands, memory and environments

## Nondeterministic output

The stage completes only when its files are in the store, by the ordinary checkpoint transfer. Until then no consumer has read them, so a lost result is simply
replaced. The price is a barrier and one upload. Release per partition would need a second, replicated record of what is saved.

Seed 1819 of the simulation found that a worker can keep the file of an attempt that was never accepted. A worker now drops a file whose digest differs from the requested one.

The early warning repeats one partition two seconds later, so that a date in seconds differs. It misses a tool that writes only the day.

## Memory

A task that is killed for memory is retried with twice its peak, and then with half the concurrency, up to the largest worker. The tests send SIGKILL; none provokes the kernel's OOM killer.

## Environments

Bubblewrap needs no daemon and no root, starts in milliseconds, and leaves the command in the worker's session, where the tracer and the memory monitor see it.

A conda environment is also mounted, and not only put on the `PATH`: its prefix is compiled into its programs and appears in their output, so it must be the same on all workers.
The tracer records no file inside an environment, because the archive is a pinned input.

Checked by hand with the output of `conda-pack` (Python 3.12, jq, file) and with a two-layer image of `umoci`. No archive of Docker or Podman has been run.
