# Running the tests in parallel

`bin/test` took 33 minutes on 32 cores, because every step, module and test ran in sequence. No fault timer was to be shortened.

## Options

| Option | Result |
| --- | --- |
| One `mvn --threads verify` | Not measured. Maven starts a module after the tests of its dependencies, so the system tests would wait for all others. |
| One Maven process for each module | Not built. Maven 3.8 resolves a sibling module only within one reactor, or after `install`. |
| A second build directory for the system tests | Not built. It compiles everything twice, also on 2 cores. |
| One build, then concurrent Maven processes whose compile phase has no effect | Chosen. |

The modules' tests run one class for each JVM, so they need not be thread-safe. The system tests mostly wait for other processes, so
their methods run on threads of one JVM, and a long class spreads over all threads.

## Times

Measured, one run each, on 32 cores that other builds and tests shared. The suite grew between the runs.

| Load average | Build | Cache | Modules' tests | System tests | Promise checker | Total |
| --- | --- | --- | --- | --- | --- | --- |
| 5 to 81 | 18 s, without static checks | 43 s | 118 s, without `cli` | 107 s | 82 s | 168 s |
| 40 to 110 | 47 s | 64 s | 168 s | 109 s | failed early | 220 s |
| 32 to 190 | 123 s | 105 s | 265 s | 174 s | 144 s | 414 s |

The critical path is the build, the training run of the cache, and the system tests.

## Ports

`FreePorts` probed a range and released it, so the range looked free until its servers had started, and whenever one restarted. Two
tests had their own variants. Retrying a failed start would not protect a restart, and a network namespace for each test needs
privileges. It now binds the UDP ports of the same numbers until the process exits, which needs no lock directory and no cleanup.
`cluster up` exits while its cluster runs, so tests that stop such a cluster reserve its ports themselves and pass `--port`.
