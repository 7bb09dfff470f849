# A full relay reported more room than egress

- **Found by** an independent test of live calls (live-10).
- **How it showed.** A relay of 8 Mbit/s that refused newcomers reported room for 37.8.
- **Cause.** What a greedy call would give up counts its trunks at the top level, and was taken from a sum that counts them under the cap.
- **Fix.** The room has the bound that admission has.
- **Test.** `a_call_whose_tiles_do_not_fit_makes_no_relay_report_more_room_than_an_idle_one`.
