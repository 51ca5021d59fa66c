# A malformed percent escape in a REST path gives an HTML error

- **Found by:** An unconfirmed lead from testing. It repeats with `curl` on a started cluster.
- **Symptom:** `GET /v1/jobs/%zz` gives status 400 with `<h1>400 Bad Request</h1>URISyntaxException thrown`. `%ff` gives the JSON error `not_found`.
- **Cause:** The JDK's `ServerImpl` parses the request's URI, and writes that reply, before it selects a context, a filter or a handler.
- **Fix:** None. The server has no hook for it, so a fix needs another HTTP server or a proxy that parses each request, for one error body.
  The status is right, the request has no effect, and the CLI checks a job id before it sends it.
- **Test:** `RestServerTest.rejectsAMalformedEscapeWithJson` is expected to fail. `rejectsAnEscapeOfInvalidUtf8WithJson` is its control.
