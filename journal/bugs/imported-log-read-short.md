# An imported log was read short

- **Found by** an independent test of the operator's tools (operator-2).
- **How it showed.** `fetch` succeeded with 109 of 300 saved frames.
- **Cause.** Outside a rebuild, a record kept only the saved frames that it could locate.
- **Fix.** A scan recovers a take that has no record, and owes a manifest's saved frames for any take without a writer.
- **Test.** `an_imported_log_owes_all_that_its_manifest_calls_saved`.
