# A relay panicked as it stopped

- **Found by** an independent test of the operator's tools, under its load script.
- **How it showed.** A relay that got SIGTERM while its API listed recordings logged a panic, and once took 15 s longer to stop.
- **Cause.** Shutting the runtime down waited for the listing, which then used a timer that was gone.
- **Fix.** A process that is about to end leaves its runtime running. An export used to be killed by that shutdown, and now ends when its standard input closes, which also covers a crash.
- **Test.** `a_relay_that_is_stopped_while_it_lists_recordings_does_not_panic`.
