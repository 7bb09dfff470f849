# Speech after a reload passed for copies

Reports: none; found by a tester of the clients.

**How it showed.** A viewer with a named token spoke, reloaded, and spoke again. None of those 198 packets was heard or recorded.

**Cause.** Packets were numbered by the time since the page had loaded. A named viewer is the same participant after a reload, and listeners drop the numbers that they have lately had from it.

**Fix.** Packets are numbered by the calendar, from the last multiple of six hours, so they go on rising across a reload.

**Cost.** A packet's number mostly takes three bytes from the start, where it took two for a page's first five minutes.

**Tests.** `a voice's packets are numbered on after a reload, so that none passes for a copy`.
