# report_offers_deleted_retained_data

- **Symptom:** After `retained delete`, `report` still offered `--resume`.
- **Cause:** It printed a field of the final report, which never changes.
- **Fix:** The CLI also asks for the list of retained jobs. The page, which can be a saved file, describes the job's end and refers to that list.
- **Cost:** One more request.
- **Test:** `ResumeIT`

Found by an independent tester (a model) of reports. Fixed.
