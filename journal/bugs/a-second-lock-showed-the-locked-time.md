# A second lock showed a newcomer the locked time, and an unlocking hid it from those who were there

**Found by.** Independent tests of who is let in (doors-2) and of the pages (screens-22).

**How it showed.** A guide unlocked for Eve and locked again. After a reload she was sent frames from before the unlocking, and a snapshot gave her three seconds of them. In the other direction, a viewer who had stayed through a lock and an unlocking lost all earlier messages and notes at a reload.

**Cause.** Each connection inferred when its seat had been let in, from the decision that stood. A second lock took that away, and an unlocking applied to everyone.

**Fix.** The ticket [records the seat's admission](../a-seat-has-one-admission.md), and the last unlocking is kept for as long as its run.

**Tests.** The first two in `relay/tests/cluster/admissions.rs`, and `admission_trials.rs`.
