# stale_export_overwrites_later_export

- **Severity:** wrong answer
- **Promise:** O14 (`_SUCCESS` only with all files of one commit)
- **Trigger:** `spotline export` of job A is suspended. The user deletes the unfinished destination and exports job B to it. The first command resumes. Variant `--delete`: the destination is deleted during a REST export, which cannot be cancelled.
- **Result:** 984 of 1,000 files of B's export hold A's rows, beside B's manifest and `_SUCCESS`. A repeated export of B answers is_complete (equal lengths, as in 1.15). The first command exits with 3, after overwriting. Variant: `_SUCCESS` is written with 970 of 1,000 files.
- **Cause (from reading):** OutputExporter.java:87 checks the claim once. The copies (129) are unconditional, and lines 118-123 check neither the claim nor the files.
- **Runs at 059e595:** Each variant failed in its only run (not repeated); the control passes. With a paused former leader instead of the CLI, 2 runs passed.

Found by an independent tester (a model) of the operator tools. Open: no fix has been tried.
