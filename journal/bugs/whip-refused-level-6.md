# WHIP refused H.264 of level 6

**Found by.** an independent test of WHIP (whip-1).

**How it showed.** A sphere of 5760x2880 got 422 for its profile, which was the baseline. So did offers with further constraint flags, and one of VP8 beside a profile that is not taken.

**Cause.** str0m's levels end at 5.2, and its table of profiles is short. What it cannot parse matches nothing.

**Fix.** Each stated profile is put as the known one that covers it before str0m reads the offer. Its first version answered `42c0` with the plain baseline, which a test of that change found (spools-4). Every spelling of the constrained baseline now gets that. VP8 is agreed on unless one of them is known.

**Test.** `h264_is_taken_at_any_level_and_with_any_constraints_and_vp8_beside_another_profile`.
