# Region reads missed records, and CRAM accepted a wrong reference

Found by independent testers (models) of input formats, of the known issues and of the connectors.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A file that was truncated and then indexed was accepted | The file was compared only with its index. | The first split checks the end marker. |
| An edit that kept the checked offsets hid a record | Modification times were not used. | A file that is a second or more newer than its index is scanned, also on S3. |
| An index of `tabix -s1 -b2 -e2` hid deletions | The index's preset was ignored. | The file is scanned. |
| `chr7` for `7`, or `7:5000`, gave no records | A header without contigs was not checked, and any text was a contig's name. | The index's names are used. A known contig with an invalid range always fails. |
| A BED interval of length 0 selected nothing | `Regions` dropped it. | It selects what spans it, as in samtools. |
| A masked reference gave wrong bases | Without a checksum in the slice or the header, only the length was compared. | The job fails, and names `samtools view -C -T`. It first named `samtools reheader`, whose version 1.16 corrupts a file of htsjdk 5. |

Valid input was refused too: the empty gzip blocks of htsjdk 5, indexes that the glob's text does not predict, lists in GTF attributes, and `sample.sam.bam` in SQL.
A GTF value was cut at a quote before `#`.

- **Rejected:** Comparing times exactly. `samtools --write-index` saves the index before it closes the file, so each such file would be scanned. An option that skips the check of a reference, since a header with `M5` states the same.
- **Cost:** One request of 28 bytes per BGZF file, and a second parse of a VCF file's index. A file that was copied after its index is read whole. Uploading a pinned file again prevents reuse, even with equal content.
- **Open:** An edit that keeps the checked offsets, if the index is no older than the file.
- **Tests:** `RegionReadsTest`, `CramTest`, `FeatureFormatsTest` and `IndexedTablesTest`.
