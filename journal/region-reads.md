# Region reads

## Problem

A job over one gene should not read whole files. An index that belongs to an earlier version of its file makes samtools and htsjdk return
too few records, at most with a warning.

## Detecting a stale index

| Option | Outcome |
| --- | --- |
| Compare modification times, as htslib does | On S3 they are upload times, so an index is often older than its file. They cannot justify a refusal, but [select a scan](bugs/region-reads-miss-records.md). |
| Verify the whole index | Reads the whole file. |
| **Compare the offsets in use with the file** | Chosen. |

For BAM and VCF, the index's first record must follow the header, no record with a position may follow its last, and each offset in use must start a record of the expected contig.
For CRAM, the index's entries are compared with the containers. A file of up to 256 KiB has so few offsets that they could agree by chance, so it is scanned and filtered.
The index is pinned with its file, so replacing either also prevents the reuse of earlier results.

Regions of less than 5 million positions are read by one task per file, because most splits would have no record.

## Wrong guesses

- The index alone saved no transfer: a worker prefetched each split before its task ran, and each task requested a whole file to read its header.
  Hence `InputFormat.readsSparsely` and bounded header requests. The second change reduced the bytes for one contig from 597 to 112 MB for a BAM file of 125 MB, and from 310 to 41 MB for its CRAM.
- A fixed limit on a line broke the region read of a VCF file with 490,000 samples. The limit now grows with the header's samples.

## Times

100 kb of 2 million reads, as BAM or CRAM: 0.2–0.3 CPU-seconds for the job, and 0.03–0.06 for samtools (measured, load 100 to 170 on 32 vCPUs).

## Open

- An edit that keeps the checked offsets can go unnoticed if the index is no older than the file, and no reader of a region can notice it. An index holds no checksum of its file.
  Two files that differ only in a block that the index excludes give the same bytes for every request, and the edit may have moved a record of that block into the region.
  Reading every block is the scan that the index avoids. The guarantees state the assumption.
- A file in an output's manifest is read whole once, because its checksum covers the whole file.
