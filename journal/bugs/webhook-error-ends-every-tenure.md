# A webhook's typo or odd reply stopped the cluster, and a common receiver got no event

Found by an independent tester (a model) of the operator's tools.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A port above 65535, or a reply with `Content-Length: 2, 2`. The leader restarted hundreds of times a minute. | `HttpClient.send` throws `IllegalArgumentException`, which ended the tenure, and the next tenure posted the same event. | The port is refused at the start. Any exception of a request is a failed delivery, which is repeated. |
| FastAPI on uvicorn with httptools answered 422, which drops the event. | The request asked for an upgrade to HTTP/2, and that parser then passes no body on. | The client uses HTTP/1.1. |

- **Open:** A leader that is elected during a store outage posts no stall until the store is back.
- **Tests:** `MonitoringTest.malformedReplyEndsNoTenure`, `refusesAWebhookPortOutOfRange` and `requestsNoProtocolUpgrade`.
