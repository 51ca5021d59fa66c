# Outdated disks, or a late mount of the store, left a group `joining`

**Found by** independent testers (models) of the core and of the operator's tools, and by a reviewer.

**Symptoms.** Coordinators recovered once without their volumes. With the volumes back, they logged that another machine had taken over, for ever. A power loss that emptied `disk-id` did the same. A coordinator that started before its store was mounted created a group under the bare mount point, and its peers waited for it.

**Cause.** A *superseded* disk never fenced, even if nothing else ran. One coordinator could create a first group alone.

**Fix.** `is_superseded`, `disk-id` and `former-identity` are gone. A live lease prevents a fence. Without an identity on its disk, a member also needs the store's own URI and credentials. Every automatic fence first replays the decision log.

A group is created only once a majority reports that it has found none. Counting every running peer would not do: it replies before it has read its store. No group is created under a bare mount point of `/etc/fstab`.

**Cost.** Two live groups with the same addresses, credentials and store, in separate networks, now swap whenever the leading one pauses for 20 s. That loses nothing. A first start waits for a majority, in steps of 0.2 s.

**Open.** If a majority has empty disks and sees a bare mount point that `/etc/fstab` does not list, nothing tells that from a first start.

**Tests.** In `AutomaticRecoveryTest`: `recoversFromDisksThatPredateARecovery`, `createsNoGroupAloneBeforeTheStoreIsMounted`, `createsNoGroupUnderABareMountPoint` and the two `neverFences` tests. Those replace `neverFencesTheGroupThatHasFencedIt`, which required the hang.
