# A later take's number named no recording

**Found by.** An independent test of plain use (user-12).

**How it showed.** A shared link was denied if the player named its recording by the second take's number. With a token to read it played, and `recording.played` had that number as its id.

**Cause.** The number was compared with the token, and billed, before the recording had been looked up.

**Fix.** The first message needs only the right to replay. The token is compared with the id once the lookup has given that, and before anything is told or sent. A number that names nothing gets the same denial as another recording's. Going back after a call's end is billed to the id too.

**Test.** `a_link_plays_its_recording_and_no_other_by_the_number_of_a_later_take`.

**Cost.** A wrong link is denied one lookup later.
