# export_of_earlier_client_cannot_be_repeated

- **Symptom:** A client of 0.3.0 exports an output of 0.4.0 that has named files. A client of 0.4.0 refuses to repeat that export: "it has the manifest of another commit".
- **Cause:** The earlier client drops the manifest's fields `text` and `tsvValues`, so the two manifests differ.
- **Not changed:** That export does not describe its values, so accepting it would confirm a copy that reads differently. Delete it and export again. The upgrade instructions require 0.4.0 on the clients.
- **Checked:** 0.4.0 repeats the earlier client's export of an output of 0.3.0, and of one with only part files.

Suspected by an independent tester (a model), and reproduced with both releases.
