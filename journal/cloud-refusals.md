# Refusals by cloud services

## Problem

A job could buy its fleet and only then find that it can never finish. All replies below came from loopback mocks, written after AWS's documentation. Nothing has run on AWS or GKE.

## Archived inputs

`InvalidObjectState` has status 403, and was taken for expired credentials, for which a job waits. It now fails the job.
The listing's storage class is not enough to refuse a submission: a restored object keeps its class, and an object in Intelligent-Tiering is rarely archived.
So the submission reads one byte of each candidate, up to 4,096 per glob.

## Denied outputs

| Option | Outcome |
| --- | --- |
| Evaluate the policies through IAM | Needs more permissions, and exists only on AWS. |
| Write and delete an object | Leaves a version, triggers notifications, and needs the permission to delete. |
| **A PUT with a wrong `Content-MD5`** | Chosen: status 403 if it is denied, otherwise `BadDigest`, and nothing is stored. |

This assumes that S3 authorizes a request before it checks the body. The probe has the coordinator's credentials, and does not need `kms:Decrypt`, which a multipart upload does.

## The EBS quota

EC2 accepts a launch beyond the quota, and then terminates the machine. That counted as a failed boot, whose backoff reached 24 minutes.
It now counts as a refused launch, with its cause in `cluster status`. In the simulator, replacements start 0.1 startup times after quota is free.

## The template's workers

A `crash` night on 800 workers, simulated with seed 1:

| Network | Disk | Seconds |
| --- | --- | ---: |
| 3.1 Gbit/s | 600 GB | 14,093 |
| 10 Gbit/s | 420 GiB | 11,406 |
| 10 Gbit/s | 160 GiB | 11,399 |

The small disk was suspected too, and makes no difference. So the default types are now `m6in` and its relatives, at about 0.56 instead of 0.40 dollars per hour on demand, and the disk is unchanged.

## Open

- One run on AWS would settle the probe's assumption and the template, which only cfn-lint has checked.

## Sources of the notices

| cloud | paths, headers and fields were compared with |
| --- | --- |
| AWS | EC2 User Guide, "Spot Instance interruption notices" and "Use IMDSv2" |
| GCP | Google's Go metadata client (`google-cloud-go`) and its `k8s-node-termination-handler` |
| Azure | "Azure Metadata Service: Scheduled Events for Linux VMs", API version 2020-07-01; it does not cover the request for the machine's name |
