# The page hid a store outage

Found by a tester (a model) in Chromium. The test is `WebPageIT.showsStoreOutageAlsoInASelectionAndAfterAReload`, and `JobTemplateIT` for the label.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The cluster view kept "reachable" and "running", or was empty after a reload. | `/v1/retained` answers 503 in an outage, and the view discarded the other replies. | It shows them, and says why the retained data is missing. |
| A selected state never changed. | Text in which a selection ended was not updated. | It is. A selection survives in unchanged text only. |
| `run --time-scale --html` had no label. | Only `demo` passed one. | Both do. |
| `checkpoint-all` "made no decisions". | It recorded none. | It records one per checkpoint. |

**Cost:** one decision per stage in the history of a `checkpoint-all` job.

An independent tester (a model) of the operator's tools found it again on an idle cluster, where the list of jobs needs the store too. That list is now
optional as well (`WebPageIT.showsStoreOutageOfAnIdleCluster`).
