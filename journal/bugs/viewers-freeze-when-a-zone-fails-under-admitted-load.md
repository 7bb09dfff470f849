# Viewers freeze for up to 2.2 s, in every valid run on many machines

**Found by.** an independent test of the live path (edge-4). It is open.

**How it showed.** Viewers freeze for up to 2.2 s, in every valid run on many machines.

**What it takes.** A zone fails or returns while relays are 70% busy or more, under load that they admitted.

**Cause.** The test read the code of a322ce73, and points to `crates/recorder/src/params.rs:44`, `cpu.rs:277`.

**Fix.** None has been tried.

**Test.** None in `make test`.
