# The network as a budget

0.1.0 priced a copy by its CPU time alone, needed `--copy-cpu` on an overlay network, and had no term for throughput or backlog.
[Fewer bytes](fewer-bytes.md) compares the designs that would need less traffic, and [transport priorities](transport-priorities.md)
has the order in which holders serve it.

## Measuring the network

A worker's own threads show 2 to 5 CPU-seconds per GB. On the test fleet the tunnels run outside the process. A worker that has its
machine to itself now adds the machine's other CPU time. On 100 machines that gave 32 s per GB during the first shuffle, while
connections opened, and 19 to 22 s from then on. The earlier estimate by hand was 15 to 20 s.

## Changes to the policy

- A level of a rebuild costs the time of a divided task, not that of the slowest task. Deep chains became cheaper, so the stages
  that end them get 6 to 8 copies instead of 9 or 10, and are further apart.
- Copies beyond the second count only if they arrive, behind the backlog, before the stage has been read. A repair waits behind
  the backlog too.
- The job's duration is the forecast that users see. The second estimator, which hashed the plan in every evaluation, is gone.
- A burst was 20% of the fleet within 1.5% of the job, and was assumed to take at least half. It is now 15% within 5 minutes, and
  takes the observed share.
- The prior of one burst per job fades while the fleet loses no workers. HashChain without faults copies 25 GB, and takes 1.013
  times as long as under `lineage`.

## Parameters

HashChain on 100 simulated machines, `crash`, seeds 1 to 8. The figures are the overhead and the mean of the copied bytes.

| `exposureFactor` | `repairGainFactor` | Mean | Worst | Copied |
| --- | --- | --- | --- | --- |
| 2 | 0.5 | 1.161 | 1.194 | 164 GB |
| **3** | **0.2** | 1.141 | 1.158 | 159 GB |
| 3 | 1 | 1.149 | 1.178 | 175 GB |
| 4 | 1 | 1.154 | 1.183 | 180 GB |

An earlier sweep still had the [needless pieces](elastic-tasks.md#mistakes). Its worst overhead was 1.245 with (3, 0.2) and 1.261 with
(3, 4). An exposure factor of 1 was worse, and so was pricing a copy at twice its CPU time; that factor is gone.
`maxCopyCount`, `maxDiskFraction`, `bypassWeight`, `minGainFraction` and `totalLossFraction` keep the values of
[the first policy](protection-policy.md), and were not swept again.

## Pacing: removed

I held back a stage's tasks while the queued second copies exceeded one task's output per slot. A copy that lags protects nothing, so
this seemed free. It was worse, because repairs alone kept the queue above the limit, and slots idled while workers went on dying.
The nightly pipeline on 100 simulated machines, worst overhead of 4 seeds:

| Trace | With pacing | Without |
| --- | --- | --- |
| `peak` | 4.14 | 3.37 |
| `crash` | 4.65 | 3.99 |
