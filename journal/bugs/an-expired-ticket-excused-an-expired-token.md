# An expired ticket excused a token that had just expired

**Found by.** an independent test of access (doors-11).

**How it showed.** A ticket that had expired hours ago let its token into a later visit, for ten minutes after that had expired too. All clocks were right.

**Cause.** Any ticket excused a token that had only just expired, in case a slow relay had dated the ticket early.

**Fix.** The excuse is gone. A ticket that is past its date still holds while its own take is live, which is what a viewer of a slow relay needs. The test that asked for the excuse called its newcomer admitted, but that had only waited. It is now two tests, one for a viewer who was admitted and one for such a newcomer, who is refused once its token has expired.

**Test.** `a_ticket_that_is_past_its_date_lets_no_token_into_a_later_take_however_lately_that_expired`, `whoever_only_waited_at_such_a_relay_needs_a_good_token_at_the_others`.
