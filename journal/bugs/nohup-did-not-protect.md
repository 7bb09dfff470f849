# `nohup` did not keep a server running

- **Found by** an independent test of others' bug reports (reports-6).
- **How it showed.** `nohup panorelay serve &` stopped when its terminal closed.
- **Cause.** A handler for SIGHUP replaced the order to ignore it.
- **Fix.** An ignored SIGHUP stays ignored.
- **Test.** `a_relay_under_nohup_outlasts_its_terminal`.
