# The Python client, and the webhook

Every submission needed a JDK, and analysts and Airflow use Python. Nothing here was chosen by speed; the measurements are at the end.

## Frames as named tables

| Option | Result |
| --- | --- |
| Wrap each frame's text in `WITH` or `CREATE VIEW` | Not built. Two frames can use one `$name` or table name, so Python would need a second tokenizer to rename them. An unclosed quote or comment in one text would change the next, and errors would have the positions of the composed text. |
| Send each text with its own parameters and tables, and bind them on the cluster | Chosen. The binder already kept a scope for each view; it now keeps the script too. Errors say `table scores, line 2, column 3`. |

The views are a list with indexes, not nested messages: a frame that is joined with itself in a loop would double the request each time, and protobuf limits the depth to 100.
Parameters were quoted literals, so `SELECT $n` returned text and `None` could not be sent. They now carry a type. An integer gets the type of its literal, as in the query's text.

## Leaving nothing behind

- `cluster up` with `cluster down` in a `finally` block leaves a cluster after SIGKILL or a notebook's restart. `cluster temporary` waits for the end of its standard input instead, and has the reaper of `run`.
  It has its own process group, because a terminal sends Ctrl-C to the whole group, and that should end only the query.
- Ctrl-C during a submission leaves a job whose id the client has not read. Repeating the request with its key returns the id.
- A result is deleted in a generator's `finally` block. That does not run in a generator that has never started, so the generator yields the schema first.

## Failover

The Java client sends a health probe beside each request, to tell a paused leader from a slow one. That needs a second thread. Python has a read timeout of 5 s, which doubles for a
coordinator that exceeds it. The cost: it leaves a paused leader after 5 s, and after 30 s during a submission, instead of 3 s.

## Airflow's retries

One key for each run never starts a second job, but every retry of a failed job returns that failure. One key for each try starts a second job while the first still runs.
The task therefore walks the keys from the first, up to its try number, and stops at a job that has not failed.

## The webhook

A URL for each job would let any submission make a coordinator send requests, and would put the URL's secret in the decision log. The operator sets one for the cluster instead.
Repeating all ends that are not yet cleaned after a failover would repeat up to 72 hours of them, so the leader replicates the sequence of the last delivered end.
The metrics by name come from the retained reports. A summary of their own would outlive 1,000 further jobs, but needs a bound on the names; `max_over_time` in the rule does the same.

## Measured

A temporary cluster with `--cores=4`, on a machine at a load average of 80; three runs.

| Step | Seconds |
| --- | --- |
| `connect()` | 3.4 to 3.7 |
| The first `SELECT $i` to Arrow | 1.8 to 2.0 |
| The median of the next ten | 0.32 to 0.37 |
| Reading 5 million rows: 91 MB of Parquet in 1,024 files, 221 MB as Arrow | 3.5 to 3.6 the first time, and 1.9 to 2.2 again |

The download alone takes 1.1 s, one request for each file; the rest is the opening and decoding of small files. Decoding without threads or prefetching read that result again in 1.5 to 1.8 s.
It is not used, because it would decode a large file on one core (not measured). Fewer, larger files would help both parts.

pyarrow's `to_pandas` selects nullable types by column name, and failed on `SELECT 1 AS a, 'x' AS a`; the columns are renamed for the conversion.
