# proxy-breaks-local-cluster

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** With `http_proxy`, `cluster up` failed after 180 s.
- **Cause:** Requests for the cluster's own store on loopback went to the proxy.
- **Fix:** `ProxyVariables` never proxies a loopback endpoint, in servers and clients alike.
- **Cost:** None.
- **Test:** `ProxyVariablesTest.bypassesProxyForLoopbackEndpoint`.
