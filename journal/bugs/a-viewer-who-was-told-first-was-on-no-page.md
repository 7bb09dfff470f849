# A viewer who was told first was on no page

**Found by** an independent test of what a back end and its users meet (gate-6).

**How it showed.** A visit began while etcd was out of reach, and an edge reached it over 15 s before the homes. `participants.joined` came before `call.started`, and the visit's page lacked that viewer.

**Cause.** An arrival waited only 15 s for its call's start, and a page read the events after that start.

**Fix.** While any relay is down, an arrival waits for two minutes, as stays do. A page reads from the date at which its visit began, or the end of the one before, so it also has those who were told earlier still.

**Test.** `a_viewer_who_is_reported_long_before_the_homes_can_report_is_on_the_page`.
