# Requests for seats went round between the homes for ever

**Found by.** an independent test of the live path (edge-1, edge-2).

**How it showed.** In a call with `max_viewers`, twenty viewers waited for the camera and left. The homes then went on sending each other about 100 Mbit/s. A new call also told up to 29 of its first 40 viewers that it was full, with a limit of 1,000.

**Cause.** The second home passed such a request to the first. The first, when it could not decide, passed it back. Each hop made a new request with a new age, and each copy that waited was given a seat in the end.

**Fix.** The first home passes on no other relay's request. One that has been forwarded says how old it is, and goes no further. A newcomer's request replaces its earlier one. One of 40 viewers was [still refused](a-request-took-two-places.md) at a limit of exactly 40.

**Test.** `requests_of_those_who_waited_for_the_camera_die_with_them_and_take_no_place`, which counts 28,928 messages in 2 s without the fix, where an idle call has 112. A test of a new call's rush passed without the fix too, and was not kept.
