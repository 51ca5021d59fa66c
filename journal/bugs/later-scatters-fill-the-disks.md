# Later scatters filled the disks that an earlier one needed

Found by an independent tester (a model) of the core. Three scatters each gathered two thirds of the fleet's disks, and the job took 5 s without `--cache`.
With it, the job stalled on full disks in two ways. The first ended after 273 s, when the worker startup time had passed and the later stages were evicted; the second was watched for 70 s.

| Night | Cause |
| --- | --- |
| The first, with a store of 20 MB/s | A gather waits for its branches' checkpoints. Meanwhile each later scatter ran one branch after another, because a scatter without a running branch always started one. A slow last branch has the same effect without a cache. |
| One changed branch per scatter | The hits of all scatters were restored at once, and left no room for the changed branches, for which every gather waited. |

**Fix.** A scatter *will free the disks* while it has a branch that can run, a gather with all its inputs, or an unsaved branch. Until then, the hits of later scatters are not restored,
and their branches start only if they fit. The rule ends once the job runs one stage at a time, because that order can put a later scatter first.

**Wrong guess.** The first version only required that a gather's other inputs had completed. But a table can come from a later scatter, and its rebuild after a failover then waited for ever for that scatter's hits.

**Option.** Hits could be restored early if they fit. The size of the earlier scatter's result is unknown until its branches have run, so that would keep the stall.

**Cost.** The restores of a later scatter no longer overlap the earlier one's branches and gather. Jobs with one scatter are unaffected.

**Test.** `ScatterAdmissionTest`.
