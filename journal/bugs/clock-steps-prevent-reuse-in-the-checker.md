# The checker's clock steps prevented the reuse of a command

Seed 15603 failed `resumption`: an unchanged first stage ran again. The checker was wrong, and no output was.
That stage has a command, which is reused only if a worker has the variables of all workers that ran it. A run with clock steps loads libfaketime into each process.

| Seeds, with `--faults clock_step` | Result (measured, one run each) |
| --- | --- |
| 15604 | Failed; no stage was reused. Seed 15204, with pauses instead, reused 17. |
| 15604 and 15605, with one relative name for every node's clock file | Both failed. That was the first guess, but libfaketime also exports `FAKETIME_SHARED`, with its process id. |
| 15604 to 15606, with libfaketime only in the coordinators | All passed, and reused 55 stages. |

So seeds from 15500 now step only the coordinators' clocks, which decide an expiry. Other ranges still step those of workers.
Exempting these runs from the required reuse would have kept the workers' steps, but no run would then combine a clock step with reused data.
