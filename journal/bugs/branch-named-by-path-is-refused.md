# A job whose branches are named by paths could not be submitted

Found by an independent tester (a model) of the core. A `scatter` over names such as `s3://bucket/S1.fastq` or `/data/S1.fastq`, with an output in the branch,
ended with exit code 8 and "the output name and file suffix give the invalid relative path". Release 0.5.0 runs that job.

**Cause.** The estimate of the manifest's size built a path from the unencoded name, and the function that formats a part's path rejects empty, `.` and `..` segments.

**Fix.** The name only adds its length. Encoding it would be more exact, but throws for long names, and the estimate is a lower bound anyway. It costs nothing.

**Test.** `ManifestLimitTest.acceptsBranchesThatAreNamedByPaths`.
