# Renames, mounts and deletions by others

## Problem

Release 0.4.0 gave wrong results in nine situations in which a person or another program changed files beside a job. Each earlier fix
had added a check for one timing, and testers then found the next one. This file gives one rule for each kind, or the two executions that
no observation separates.

## A directory is renamed or unmounted during a glob

A listing is a sequence of system calls, and an absent directory looks like an empty one.

| Option | Result |
| --- | --- |
| Compare the device and inode of the last listed directory (0.4.0) | Missed a rename after the parent's listing, a bind mount of the same device and a link's target. Needed checks in three places. |
| Refuse when any listed entry vanishes | Refuses every submission beside a short-lived directory. |
| Record each directory's modification time, and compare all at the end | One pass in the usual case. But times have the granularity of a tick, NFS caches them, and a recursive listing does not return its directories. |
| Expand twice, and accept a superset | Wrong: an outage from the start of the first pass to the middle of the second gives an empty result and then half of the files. |
| **Expand until two results agree, and refuse if a matched file vanishes** | Chosen. |

If two consecutive results agree and both lack a file, one outage covers both visits of that file, and so a visit of every other file of its
volume. The result then lacks the whole volume, as if it had been unmounted before the submission. While files are being added no two results agree, so the
fourth is accepted: an outage that hides a file from all four spans the second and third. For a volume that is lost before any of its files has matched, the mount
table at the start is compared with that at the end.

`DirectoryIdentity` and the restarts of a page are deleted. `InterruptedListingTest` tries every pair of store calls as the start and the end of an outage.
The cost is a second listing of local inputs; files are still hashed once. Two separate outages that hide the same file are not covered.

**Undecidable:** a volume that is absent throughout. Its mount point is an empty directory, which a glob may match.

## The output's volume is absent at the submission

| Situation | The other execution, with equal observations | Behavior |
| --- | --- | --- |
| It stays unmounted | The user has named an ordinary empty directory. | The output is written there. |
| It is mounted later | A volume covers the intended directory for a while. | The job stalls, and names the marker to create. |
| It is absent when a job of 0.3.0 is upgraded | [A valid job without parts](bugs/upgraded-job-with-running-sink-publishes-under-bare-mount.md) | As in the first row, unless `/etc/fstab` lists it. |

I designed a fix for the second row: record the depth of the path's mount point, and move the marker only to a deeper one, since an unmount always
uncovers a shallower one. It was not built. In the other execution it publishes the output on a volume that then goes away, which turns a stall into a loss.

## An export beside a consumer or a deletion

The rule: **the first `_SUCCESS` ends the export, whichever process writes it.** After a successful copy the marker is not read back, and a process that finds the
marker and its own claim withdraws nothing. That fixes a marker that was written twice, and markers that a delayed export deleted. One method
(`completeExport`) replaced the two checks after each marker.

**Undecidable:** a file is deleted between the last check and the copy of `_SUCCESS`. The export's requests and replies equal those of an execution
in which a consumer moves the file just after the copy, and there the marker must stay. The same holds for a deletion that lists the destination before the markers exist and
ends after the export has exited. S3 has no write that is conditional on other keys.

## Parts are deleted while the manifest's PUT is in flight

**Undecidable**, so the job [fails by name](bugs/successor-completes-job-without-parts.md). I looked for evidence that survives a move of the output: a second object
outside the output, written after the PUT. The leader can die between the two writes, so that only moves the interval.

## A named text file of 0.3.0

**Undecidable.** `toFile("a").writeText` of the lines U+FEFF + `a` and an empty one, and `writeBytes(".txt", ...)` of a tool's report with a byte order mark and a final
blank line, give the same file and the same manifest entry. The first must be read verbatim, and the second like any foreign file. Refusing both would
stop stored data from opening. Such a file is read as 0.3.0 read it.

## The group of published files

Without POSIX ACLs the attempts directory needs the parent's group, which files inherit. The leader now gives each file the output's group while it stages the output.
The earlier test asserted the group of an attempt, which no mode can provide. It now asserts that of the published file.
