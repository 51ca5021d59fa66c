# The Python client returns another query's rows, or part of a result

Found by an independent tester (a model) of the clients, in 0.5.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| In a `multiprocessing.Pool`, `SELECT $value` with 41 returned 40. | Children shared the inherited keep-alive socket. | Each process has its own connections. | `test_forked_child_opens_its_own_connection` |
| Found by reading: a child could delete its parent's result, or wait forever for its download threads. | It inherited the tracked jobs and the readers. | Each process tracks its own jobs, and an inherited reader raises. | `test_forked_child_ends_only_its_own_jobs` |
| After one error, `to_batches()` ended normally at 50 of 100 rows. | A generator that has raised is exhausted. | Each further read raises. A file's length is checked too. | `test_reader_repeats_its_failure` |
| A reply that was cut inside its headers raised `JSONDecodeError`, and its job committed. | `http.client` takes it for a reply with an empty body. | A reply with neither a length nor a body is repeated. | `test_repeats_request_whose_reply_ends_in_its_headers` |

Clearing the inherited pool in the child was rejected, because another thread can hold its lock at the fork. Requiring `Content-Length` was rejected, because a proxy may omit it.

Cost: a child opens a new connection.
