# The REST server

## Problem

The JDK's server had one platform thread per request, without a limit. More clients in `--wait` than the process may have threads ended the leader. It also answered a
malformed URI with HTML, and made a reverse name lookup for each HTTPS connection, which timed out every client on a network whose DNS server did not reply.

## Options

| Option | Assessment |
| --- | --- |
| The JDK's server on virtual threads | That was 0.3.0. A file operation on a blocked mount keeps its carrier, and one per core stops the whole API. |
| Jetty with one bounded pool, and waits as futures | Not built. Submissions that block on an input's mount would fill the pool, and `/health` with it. |
| Javalin | Not built. It adds Kotlin and the servlet API, and the routes are already a table from which the OpenAPI document is derived. |
| **Jetty's core server on virtual threads, and 32 platform threads per route** | Built. Waiting, forwarding and draining a refused body are blocking code that holds no platform thread. Only handlers, which may call the store, do. |

Jetty refuses an HTTP/1.1 request without `Host`, as the standard demands. Five tests with hand-written requests got that header. One of them had used the reply
`100 Continue` to know that its request had arrived, which Jetty sends only when a handler reads the body.

## A blocked output mount

A publication that blocks throws nothing, so its job stayed `running`. A timeout on the step would mistake a long verification for a stall. Instead the leader looks up the
output once a second while a step runs, and reports a stall while that lookup takes over 3 s.
