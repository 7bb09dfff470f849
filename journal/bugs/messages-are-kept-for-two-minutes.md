# Messages are kept for two minutes, where ten are promised, and the list does not say so

**Found by.** an independent test of notes and messages (notes-6).

**How it showed.** Messages are kept for two minutes, where ten are promised, and the list does not say so.

**What it takes.** Long messages come at the stated rates.

**Cause.** A board dropped its oldest posts beyond 320,000 bytes.

**Fix.** Messages that make room stay for the API, up to 1.6 MB more. A larger board was rejected: newcomers are sent theirs from the start at 32 kbit/s, and would have waited five minutes for the present. So they still get the latest 320 kB.

**Test.** `ten_minutes_of_messages_are_kept_at_the_full_rates_of_viewers_and_guides`.
