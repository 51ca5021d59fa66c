# The S3 client's HTTP layer and retries

## Problem

With `url-connection-client`, the first PUT to a bucket in another region was reported as an outage: `HttpURLConnection` cannot
return the redirect of a streamed request. That client also needed a hand-written connection wrapper for large writes, with a
separate path for proxies. An expired token on HEAD was not retried, because that reply has no body and so no error code.

## Apache 5: adopted

It replaces the wrapper and the proxy path (about 150 lines), and lets the SDK follow the redirect. Closing one of its responses
downloads the rest, so a stream that ends early aborts it. Its pool is unbounded, because an open stream holds a connection.

Measured on loopback against the stand-in store, two streams of 50 MB objects, three alternating runs, 32 cores with a load
average of 24 from other work:

| | `url-connection-client` | Apache 5 |
| --- | --- | --- |
| GET, MB/s | 1,243, 1,479, 1,062 | 1,133, 1,159, 982 |
| GET, client CPU-s per GB | 1.27, 1.11, 1.60 | 1.20, 1.67, 2.02 |
| PUT, MB/s | 819, 1,012, 844 | 826, 914, 664 |
| PUT, client CPU-s per GB | 1.70, 1.58, 1.83 | 2.00, 1.99, 2.65 |
| first PUT and GET without the AOT cache, s | 2.18, 1.53, 1.33 | 2.74, 2.18, 2.05 |

With the AOT cache, five alternating runs while the load average rose to 100, so only a large change would show:

| s | `url-connection-client` | Apache 5 |
| --- | --- | --- |
| `cluster up --workers=1` | 7.0, 10.2, 7.9, 4.8, 4.3 | 9.6, 7.0, 5.2, 4.5, 4.2 |
| wall time of a fresh worker's first job, with S3 output | 0.7, 0.5, 0.4, 0.4, 0.3 | 0.9, 0.7, 0.5, 0.4, 0.3 |

A stream loses about a tenth of its throughput, and stays several times above the 100 MB/s or so of one S3 connection. A worker
loads the SDK in the background after it has registered, so its start does not include that.

## The SDK's retries: rejected

With the standard strategy (10 attempts) in place of the loop in `S3Requests`, 12 of the 35 fault tests failed:

| Not retried by the SDK | Tests |
| --- | --- |
| Status 200 with an empty, truncated or partly failed body | 9 |
| A failing credentials provider; an expired token on HEAD | 2 |
| 409 on a conditional PUT | 1 |

Some of these could be added as predicates, but checks of a parsed reply and resumed downloads happen outside the SDK's loop. The
outer loop would stay, and two nested loops multiply their timeouts. Apache's blocking socket has no write timeout either, so the
watchdog on a virtual thread stays too (output-commit.md).

## Credentials

Once the chain has selected a provider, the SDK passes that provider's exceptions through, and a 503 from STS looks like one from
S3. Each attempt therefore resolves the credentials itself first; the SDK then finds them cached.

## Versioned buckets

`GetBucketVersioning` or an unconditional `ListObjectVersions` would need permissions that most users have not granted. A bucket
counts as versioned once a reply shows a version id or a delete marker. A leader's first log entry does that for the cluster's store.

## Sources

The client's rules were compared with AWS's descriptions:

| source | checked |
| --- | --- |
| The S3 API model in botocore 1.43.107 | paging of objects and uploads; 412 and 409 on a conditional PUT; `If-Match` on a ranged GET and on DELETE; errors inside a status 200; 1,000 keys per deletion; aborting uploads |
| The AWS SDKs' references of CopyObject and UploadPartCopy | 5 GB per copy request; errors inside a status 200; inclusive ranges; conditions on the source's ETag |
| S3 User Guide, "Amazon S3 multipart upload limits" | 10,000 parts of 5 MiB to 5 GiB |
| S3 User Guide, "Amazon S3 error best practices" | retrying `InternalError`; a lower request rate after `SlowDown` |
