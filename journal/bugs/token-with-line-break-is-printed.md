# token-with-line-break-is-printed

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** A client printed an API token of two lines in its error.
- **Cause:** The JDK's HTTP client quotes an invalid header value.
- **Fix:** `Credentials` refuses a token that is not one line of printable ASCII, and names only the file.
- **Cost:** None.
- **Test:** `CredentialsTest.refusesTokenOfSeveralLinesWithoutQuotingIt`.
