# The checker's clock steps prevented the reuse of a command

Seed 15603 failed `resumption`: an unchanged first stage ran again. The checker was wrong, and no output was.
That stage has a command, which is reused only if a worker has the variables of all workers that ran it. A run with clock steps loads libfaketime into each process.

| Seeds, with `--faults clock_step` | Result (measured, one run each) |
| --- | --- |
| 15604 | Failed; no stage was reused. Seed 15204, with pauses instead, reused 17. |
| 15604 and 15605, with one relative name for every node's clock file | Both failed. That was the first guess, but libfaketime also exports `FAKETIME_SHARED`, with its process id. |
| 15604 to 15606, with libfaketime only in the coordinators | All passed, and reused 55 stages. But it removed the workers' steps, 40% of all, from a failing test, so a review replaced it. |
| 15604 to 15606, with the relative name and a read-only `/dev/shm` | All passed, and reused 256 stages. Workers got 10 of the 20 steps, and their logs show the shifted times. |
| 15603 and 15607 likewise, with all their faults | Both passed, and reused 33 stages. |

libfaketime 0.9.10 ignores `FAKETIME_DISABLE_SHM`, but exports nothing if it cannot create its semaphore. So seeds from 15500 have a read-only `/dev/shm`,
and each process finds its node's clock file by a link in its working directory. A command has another working directory, so its own clock is not stepped in these seeds.
Exempting these runs from the required reuse was rejected, because no run would then combine a clock step with reused data.

The product behaved as documented: workers whose variables differ do not reuse a command.
