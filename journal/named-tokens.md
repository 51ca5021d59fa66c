# Named tokens

One token gave everyone every right, and a client's credentials included the node key.

| Decision | Alternative, and why not |
| --- | --- |
| Tokens are replicated records | Signed tokens need no state, but their revocation does. A file on each coordinator would not survive `recover`. |
| The client chooses the token | The server could not repeat a lost reply without storing the token. |
| A revoked token's hash stays until its name is reused | A delayed repetition of the creation would otherwise undo the revocation. |
| The leader confirms its quorum for each request with a named token | A deposed leader would serve ended jobs and results to a revoked token. The bundle's token costs no such round. |
| Only the leader refuses a named token | A replica that is empty after `recover` would answer 401, which clients take as final. |
| A cache's owner is a record of its own | Its first job is evicted after 1,000 others. |

Roles are no security boundary above `read`, because workers hold the bundle and run the jobs' code.
