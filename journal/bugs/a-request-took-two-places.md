# The last viewer that a limit allows was told that the call is full

**Found by.** The test of [requests that went round between the homes](requests-went-round-between-the-homes.md).

**How it showed.** Of 40 viewers who came to a call with a `max_viewers` of 40, one was refused, and got in some seconds later.

**Cause.** We had blamed viewers who ask at two relays. A trace showed one request instead, which its relay had passed to both homes. The second home passed it on to the first, which had already answered the other copy, and gave it a second seat.

**Fix.** In a call with a limit, a home remembers for 1.5 s what it has answered to a request, and answers a copy with the same.
We first gave a copy the same seat and a new assignment. The home then counted more viewers than seats, took that for a sign of seats that it had missed, and admitted nobody for 400 ms.

**What is left.** By reading, a viewer on a shared link whose answer is over 400 ms late asks again, and then does hold two places for 1.5 s. Nothing in the two requests shows that they are one viewer's.

**Test.** `a_request_that_goes_to_both_homes_takes_one_place`, which was the expected failure.
