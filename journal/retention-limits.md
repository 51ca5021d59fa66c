# Limits on retained data

## Problem

Every snapshot holds the digests of all retained stages, so their number needs a bound. Release 0.4.0 kept the latest 100 jobs. So 100 small failed jobs
deleted a night's checkpoints, whose report had promised them for three days.

## Options

| Option | Verdict |
| --- | --- |
| Evict the cheapest data instead of the oldest | Still breaks a reported expiry. |
| Refuse the submission at the limit | A full catalog would stop the night, although retention only saves time. |
| Let the leader release the newest job's data after its end | The final report would first promise an expiry, and final reports never change. |
| The state machine decides at the job's end | Chosen. The final report has either an expiry or `retention_refusal`, and a replay keeps that verdict. |

With refusal, the small jobs would instead cost the next large job its retention. So the count is raised to 1,000, as for the reports of ended jobs. The
limit of 128 MiB is unchanged, and the only retaining job can exceed it.

Jobs of earlier plan versions are exempt: a replay of their Raft entries must accept the same records as the release that wrote them.

Open: a client that fails 1,000 jobs within three days still fills the catalog, until someone runs `retained delete`.
